# `batch` was called before `make`

**Found by** an independent test of the clients.

**How it showed.** A corpus that was tokenized on first use kept the padding from before `make`.

**Cause.** The first batch was made before the recording began. A map-style dataset was also read when the job was built, and again, without what `make` had set, for the hash of its corpus.

**Fix.** The first batch is made after `make`. Nothing touches a dataset before that, not even for its length or an evaluation's sampler. The hash of a corpus is read behind the wall, as a batch is (`Job.read_data`).

| Tried or weighed | Why it lost |
|---|---|
| Undoing the early reads by snapshot | It would also undo a cache whose iterator stays used up. |
| Making them in a fork | It misses a cache on disk, and the shapes would still be those from before `make`. |
| Having `meshcut.data.Examples` read its first example late too | That example may draw from a global generator, and stored runs hold its hash. A job that builds one reads it before `make` in the eager loop too. |

**Test.** `batch_caches_what_make_has_set`, and `test_a_dataset_caches_only_what_it_has_made_after_make` and `test_the_examples_that_identify_a_dataset_are_made_as_a_batch_would` in `tests/torch/test_python_state.py`.

**Cost.** None for a step. A dataset whose examples depend on `make` has another hash, so its stored run needs `--allow-change data` once. Others keep theirs.
