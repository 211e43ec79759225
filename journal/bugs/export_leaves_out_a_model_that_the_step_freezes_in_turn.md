# An export leaves out a model that the step freezes in turn

**Found by** an independent test of the PyTorch front end.

**How it showed.** A GAN's folder lacked its generator.

**Cause.** What is trained was taken from `requires_grad`.

**Fix.** The recorded steps say which leaves they write, and which random ones they read. A folder that would lack one is refused.
That first refused Marian, whose positions train after `from_pretrained` although `save_pretrained` leaves them out. They are now exported.

**Test.** `test_a_part_that_the_step_leaves_frozen_is_exported_if_it_trains` in `tests/torch/test_whole_exports.py`.

**Cost.** None.
