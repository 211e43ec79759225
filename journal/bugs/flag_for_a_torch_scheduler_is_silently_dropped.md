# A caller's flag for a PyTorch scheduler was dropped

**Found by** an independent test of the fixes to the data feed.

**How it showed.** `--warmup=100` was neither used nor refused, and the run had ten times the rate.

**Cause.** Only the first batch was compared, where a warm-up's rate is 0 either way.

**Fix.** Three batches are compared. So are the numbers that the user's functions, objects and schedulers hold. Those of a library's other objects are not, since they count calls. A late batch that asks the library itself is still missed, as is a string that only it uses, and two settings that trade values. Only making that batch would show it, and the caller cannot make all of a run's batches before it starts. Comparing the libraries' own state [failed](k09_job_file_misses_gin_bindings.md), since that differs between any two processes. We did not compare constants in order, since a job that iterates over a set would then be refused by chance.

**Test.** `test_a_setting_that_shows_only_in_the_second_batch_…` in `tests/api/test_library_settings.py`.

**Cost.** Two more batches in each of two processes.
