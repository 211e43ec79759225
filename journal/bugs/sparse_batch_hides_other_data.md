# Sparse batches hid a change of data

**How it showed.** `sparse_batch_hides_other_data.py`: a resume on wholly other one-hot rows was accepted.

**Cause.** The sample forgave 2% of its values, and nearly all were zero.

**Fix.** A resume compares exact hashes: see [data that changes later](data_changed_after_the_first_batch.md).

**Test.** `test_a_resume_on_another_mesh_notices_one_value_that_changed_after_the_first_batch`, whose batches are zeros, and `test_hashing.py`.

**Cost.** None beyond that fix's.
