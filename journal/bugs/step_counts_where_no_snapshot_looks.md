# State in a package's registry or in C was frozen

**Found by** an independent test of the PyTorch fixes.

**How it showed.** A step that counted by `cache_info()`, `tell()` or a generator's seed, or that read a registry which `batch` changed, exited with 0 and other weights.

**Cause.** Snapshots stopped at installed packages, and at objects in C.

**Fix.** Each function that runs in a recording adds the plain data that it names in a package (`registries.py`). An object in C is compared by its pickle, and is refused when used if it has none (`objects_in_c.py`). The three methods are refused, by a profile hook that runs only in functions which name them.
Following all of a package's globals lost: `print` and `wandb.config` lead to objects that other threads change. So a registry with a lock in it, and a compiled library's own variables, are [only watched](step_freezes_a_tokenizer_a_shared_registry_or_a_compiled_library.md).

**Test.** The jobs under "Objects in C" and "Installed packages" in `tests/torch/sharing_jobs.py`.

**Cost.** See [the wall's figures](../pytorch-wall.md#what-it-costs).
