# An unfinished download left layers random

**How it showed.** `unfinished_download_starts_from_random_layers`. The note named only three of the optimizer's leaves.

**Cause.** The directory's index was ignored.

**Fix.** A directory must have every file and array that its index lists, and the index must parse. Without an index, names such
as `-of-00004` are counted. The note lists the largest subtrees in which nothing is loaded, those of partly loaded parts first.

**Test.** `test_an_unfinished_download_is_refused` and `test_the_note_names_each_part_of_the_model_that_is_left_to_init`.

**Cost.** To load part of a model on purpose, name one file, or a directory without the index and with plain names.
