# An exported adapter loses its seeded indices

**Found by** an independent test of fine-tuning.

**How it showed.** FourierFT's loss was 0.61 in the run, and 3.66 in its export.

**Cause.** PEFT saves a seed and draws again, and `make` had drawn JAX's bits.

**Fix.** What `make` draws from a generator of its own has PyTorch's bits. Beyond 67 MB it has JAX's, and an export that lacks those is refused.

**Test.** `test_an_adapter_that_saves_only_its_seed_trains_with_pytorchs_own_draws` in `tests/torch/test_whole_exports.py`.

**Cost.** Those draws are constants of `init`, which each worker holds whole.
