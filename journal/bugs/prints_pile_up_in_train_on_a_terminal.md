# Prints piled up in `train` on a terminal

**Found by** an independent test of stress and hangs.

**How it showed.** The command grew by 1 MB a second, and still ran 40 s after Ctrl-C.

**Cause.** The display kept every line, and was redrawn for each.

**Fix.** It prints what waits in one call. Beyond 2,000 waiting prints it only counts them, and says so.

**Test.** `test_the_dashboard_keeps_few_prints_waiting_and_shows_an_endless_run`.

**Cost.** Such prints are only in events.jsonl.
