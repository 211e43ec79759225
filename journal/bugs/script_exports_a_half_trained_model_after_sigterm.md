# A script exported a half-trained model after SIGTERM

**How it showed.** Found by an independent test. The manual's own lines went on after a pre-emption, exported an early step, and exited with 0.

**Cause.** `meshcut.train` returned normally, with the signal in a field that nobody had to read.

**Fix.** It raises `meshcut.StoppedEarly` after the commit. That is a `SystemExit`, so a sweep's `except Exception` does not start its next trial, and the scheduler sees 143.

**Test.** `test_a_signal_to_the_caller_reaches_the_run_and_leaves_no_process` in `tests/api/test_job_files.py`.

**Cost.** A program that read `stopped_by` has to catch the exception. The changelog says so.
