# An evaluation got lists of tokens transposed

**Found by** an independent test.

**How it showed.** Its loss was 9.0, and that of the step 0.004.

**Cause.** `Examples` with a batch size took a list for a tree, and a feed took it for a row.

**Fix.** A list of numbers is always a row.

**Test.** `test_a_list_of_numbers_is_a_row_in_training_and_in_an_evaluation` in `tests/data/test_stacking.py`.

**Cost.** An example such as `[x, y]` of two numbers must be a tuple to stay two fields.
