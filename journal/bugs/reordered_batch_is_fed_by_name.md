# A batch with its leaves in another order was fed by name

**How it showed.** `reordered_batch_is_fed_by_name.py`: an `OrderedDict` whose order changed gave -3960 for -1980.

**Cause.** The two traces were compared by position, and the loader feeds by name.

**Fix.** A batch whose leaves come in another order than those of `batch(0)` is refused, after the steps before it are committed.

**Test.** `test_a_batch_may_not_bring_its_leaves_in_another_order`.

**Cost.** A step that reads such a batch by name is refused too, as it mostly was before. A plain dict always works.
