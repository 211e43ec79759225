# A second call of `make` skipped a new token's row

**Found by** an independent test of the clients.

**How it showed.** The loss was 50.9, and eager PyTorch's 100.

**Cause.** `make` runs again when a counter is found, and the tokenizer had kept the token.

**Fix.** Objects in C get their state back. A second `make` that makes other calls than the first is refused (`rewinding.py`).

**Test.** `test_make_is_called_again_as_if_for_the_first_time`.

**Cost.** A tokenizer that `make` can reach is serialised once.
