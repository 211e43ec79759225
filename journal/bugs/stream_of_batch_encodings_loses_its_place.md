# A Stream of `BatchEncoding`s lost its place

**Found by.** An independent test of clients and data.

**How it showed.** Examples 20 to 39 were skipped.

**Cause.** It found no rows in what is no pytree, and took the batch size for 1.

**Fix.** It opens mappings and dataclasses. If it still finds no array, a change is refused.

**Test.** `tests/test_places.py`: `test_a_stream_finds_the_rows_in_any_container`, and the test after it.

**Cost.** None.
