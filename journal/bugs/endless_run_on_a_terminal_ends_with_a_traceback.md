# An endless run on a terminal ended with a traceback

**Found by** an independent test of stress and hangs.

**How it showed.** With `--steps` of `sys.maxsize`, Ctrl-C committed and then exited with 1.

**Cause.** The time left overflowed a `timedelta`, and a view's error reached the exit code.

**Fix.** Any error ends only its view, and a time of over a century is not shown.

**Test.** `test_the_dashboard_keeps_few_prints_waiting_and_shows_an_endless_run`.

**Cost.** None.
