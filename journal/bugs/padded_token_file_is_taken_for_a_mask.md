# A padded token file was taken for a mask

**Found by** an independent test of the fixes to the data feed, before they were released.

**How it showed.** Rows that are padded on the left were refused beside other tokens.

**Cause.** The first 4 kB held only padding, and equal neighbours counted as rising.

**Fix.** A file that looks like no text is judged by its first megabyte, and only real rises count.

**Test.** `test_rows_that_are_padded_on_the_left_…` in `tests/test_token_formats.py`.

**Cost.** One more read of such a file.
