# An outage of the corpus's store ended the run within ten minutes

**Found by.** An independent test of clients and connectors.

**How it showed.** `train` exited with 1 after 346 s: "This machine cannot build the job".

**Cause.** The stalled loader was replaced. The new one built the job as the command does, which gives up on a store within seconds.

**Fix.** Loaders and auditors build the job again for ten minutes while the error comes from an outage.

**Test.** `tests/runtime/test_building_in_an_outage.py`.

**Cost.** A machine that cannot reach the store at all is reported as slow for ten minutes before its agent exits.
