# A tensor that was moved to the CPU was not a copy

**Found by** an independent test of assumptions about PyTorch.

**How it showed.** The first weights, kept by `p.detach().cpu()`, followed the trained ones.

**Cause.** Every device was the CPU, so no move copied.

**Fix.** A storage remembers whether it is on an accelerator, and results inherit that (frontend/torch/state/placement.py). Copying at every `.cpu()` would have been wrong for a job that names no device.

**Test.** `test_a_move_copies_just_if_it_changes_the_device`.

**Cost.** Recording looks at each call's storages, once a job has named an accelerator.

**What an independent test of the fix found.** `x.to(y.device.type)` counted as a move to the CPU, so a write through it was lost. `torch.device` cannot be subclassed, so its text cannot carry the mark.
Now only a "cpu" that the code spells out names the host. One that is read from a file moves nothing, as before the fix.
