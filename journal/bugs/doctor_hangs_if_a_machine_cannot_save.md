# `doctor` hangs if a machine cannot save

**Found by.** An independent test of backup, restore and Slurm.

**How it showed.** With one read-only mount it still waited after 15 minutes.

**Cause.** It held back the last batch until a commit.

**Fix.** A failed save releases that batch too, and is a finding.

**Test.** `test_it_names_a_save_that_fails_and_minds_no_64_bit_types` in `tests/runtime/test_doctor.py`.

**Cost.** None.
