# A step could not write to a global tensor

**Found by** a second independent test of the PyTorch fixes.

**How it showed.** A memory bank was refused, although it breaks no rule. And `batch` missed the training of a parameter that was a slice of its data.

**Cause.** Only the model's own real tensors were adopted, and nothing guarded their memory afterwards.

**Fix.** The recording starts again with the written tensor in the state. Whatever else shares the memory of an adopted tensor gets a tripwire.

**Test.** The jobs under "Tensors from outside `make`" in `tests/torch/sharing_jobs.py`.

**Cost.** One more call of `make` for each such tensor.
