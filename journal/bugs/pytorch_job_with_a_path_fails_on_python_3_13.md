# A PyTorch job that holds a `Path` failed on Python 3.13

**Found by** the first run of the PyTorch tests on the newest JAX and Python.

**How it showed.** `AttributeError: property '_raw_path' of 'PosixPath' object has no setter`, if `make` was the first to use the path. Also, `chalf` crashed in XLA.

**Cause.** A subclass hid its base's slot with a property, and a path fills its slots on first use. The newest JAX has a name for complex32, but XLA cannot convert to it.

**Fix.** Hidden slots are left out, and a path counts as a value. complex32 is refused on every JAX.

**Test.** `make_is_the_first_to_use_a_path` in `tests/torch/sharing_jobs.py`, and `make test-torch-on-newest`.

**Cost.** None.
