# An emptied disk vouched for its copy of the log

**Found by** an independent test.

**How it showed.** It was a lead, which the simulator confirmed. An agent enrolled an emptied disk again, and a restoration then counted it as heard.

**Cause.** An empty copy could not tell "I have confirmed nothing" from "I have forgotten".

**Fix.** A new or cleared copy vouches only once it has caught up. Spares now get the log, so that they can.

**Test.** "an emptied disk vouches" among the mistakes of tests/simulation/test_log_copies.py.

**Cost.** Spares store the log too.
