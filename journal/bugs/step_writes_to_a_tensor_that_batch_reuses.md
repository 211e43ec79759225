# A step's write to a slice of the data was lost

**Found by** an independent test of the PyTorch fixes.

**How it showed.** Eager PyTorch's second pass saw `x.mul_(0.5)` of the first, and the run's did not.

**Cause.** Workers get copies.

**Fix.** If a step writes to or keeps a tensor of its batch, `batch` is called again to see whether that memory is new, refilled or reused (`batch_memory.py`). A write to reused memory is refused, unless each batch shows that repeating it changes nothing. A second test showed that this is not enough, so the write may depend on no position and no fresh leaf either, and a buffer must be refilled whole. Waiting for the second pass lost: a resumed loader does not know what was handed out before.

**Test.** The jobs under "The batch's memory" in `tests/torch/sharing_jobs.py`.

**Cost.** A job that would have ended within its first pass is refused too.
