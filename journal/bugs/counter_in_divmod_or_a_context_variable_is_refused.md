# A counter in `divmod` or in a context variable was refused (partly open)

**Found by** an independent test of PyTorch jobs that keep Python state.

**How it showed.** Each job was refused with its line. So were `np.interp(counter, ...)`, `numpy_table[counter]`, numbers kept in a NumPy array, and an assignment to the `data` of a global tensor that requires a gradient.

**Cause.** The stand-in for a counter had no `__divmod__`. Snapshots cannot put one into a `ContextVar` or an array.

**Fix.** `divmod` works. No fix has been tried for the others.

**Test.** `test_a_counter_may_go_into_divmod` in `tests/torch/test_batch_edges.py`. `test_a_counter_may_be_kept_or_used_outside_python` is expected to fail.

**Cost.** None.
