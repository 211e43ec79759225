# One function's freed temporaries stayed beside another's scratch

**How it showed.** `pooled_temporaries_stay_beside_scratch.py`: 830 MB against 578, with an `evaluate` that sorts.

**Cause.** The pool kept freed blocks up to the peak of any function, but the bound takes one function at a time.

**Fix.** The pool is emptied whenever another function is called. OpenBLAS's packing buffer also outlasts its call, so it now counts beside
every function.

**Test.** `test_freed_temporaries_do_not_stay_beside_another_functions_scratch`.

**Cost.** An evaluation, and the step after it, fault their temporaries in again; not measured.
