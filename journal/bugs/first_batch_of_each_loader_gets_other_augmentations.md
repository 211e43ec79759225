# The first batch of each loader gets other augmentations

**Found by** an independent test of the places in the data.

**How it showed.** A `batch` that seeds NumPy with its number gave other values in the first step of each command.

**Cause.** A source's first call read more examples to identify its dataset, and they drew random numbers.

**Fix.** That reading seeds the global generators and puts them back.

**Test.** tests/test_own_numbering.py, test_telling_a_dataset_from_others_draws_none_of_the_jobs_random_numbers.

**Cost.** None on the step's path.
