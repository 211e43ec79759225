# A name that is not UTF-8 ends in a traceback

**Found by** an independent test of clients.

**How it showed.** A job's file, a run directory, a setting or a file of tokens whose name has a byte of Latin-1 ended `train` with a UnicodeEncodeError. `check` blamed the step for JAX's `std::bad_cast`.

**Cause.** Python gives such bytes as surrogates, which neither msgpack's strings nor JAX's source locations can hold.

**Fix.** `train`, `open` and `check` refuse such a job's file, run directory or setting before they start. The commands name any other such string, with no traceback; for those, the Python API still raises the UnicodeEncodeError. Carrying the bytes would need another format of the records.

**Tests.** `test_a_name_that_is_not_utf8_is_refused` in `tests/api/test_argument_types.py`.

**Cost.** None.
