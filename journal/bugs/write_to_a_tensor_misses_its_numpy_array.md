# A write to a tensor missed its NumPy array

**Found by** an independent test of the PyTorch fixes.

**How it showed.** After `torch.from_numpy(array).add_(1)` the array was as before. `batch` could also read or write the array behind a buffer unnoticed.

**Cause.** A traced tensor has no memory.

**Fix.** Known elements are written through. After any other write, each variable that holds the array gets a tripwire, local ones too (`shared_memory.py`). Filling it with NaN lost, since a comparison hides that. Refusing the write lost, since most such arrays are never read again.

**Test.** The jobs under "NumPy's memory" in `tests/torch/sharing_jobs.py`.

**Cost.** None for a step.
