# A tripwire stayed in a dict that both sides fill

**Found by** an independent test of the clients.

**How it showed.** `batch` and the step each kept their own items in one dict. `batch` failed with "'str' object has no attribute 'sum'".

**Cause.** A place was on trial twice, once through a snapshot that is blind to it. The second tripwire stood for the blank, and was never taken away.

**Fix.** A blank gets no tripwire. Its place has one already.

**Test.** `both_sides_fill_one_dict_with_their_own_items` in `tests/torch/sharing_jobs.py`.

**Cost.** None.
