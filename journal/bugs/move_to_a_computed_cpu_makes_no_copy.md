# A move to a computed "cpu" made no copy

**Found by** an independent test of the PyTorch fixes.

**How it showed.** Weights that were kept with `.to(config["device"])`, `as_tensor` or `.type(FloatTensor)` followed the trained ones.

**Cause.** A tensor on the mesh also calls its device "cpu", and only literals were told from that.

**Fix.** A text that the job holds before it runs is the host's. Any other gives a copy that is entangled with its original: once one is written, a use of the other is refused.

**Test.** The jobs under "Moves" in `tests/torch/sharing_jobs.py`.

**Cost.** None for a step.
