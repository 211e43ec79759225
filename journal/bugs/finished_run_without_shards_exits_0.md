# A finished run whose shards were gone ended with 0

**How it showed.** `finished_run_without_shards_exits_0.py`: the repeated command printed the digest, and only a note said that
nothing was verified.

**Cause.** The coordinator gave up waiting for the agents after 20 s, and that was no error.

**Fix.** The command then reads the commit from its own disk, and ends with 1 unless it is whole there.

**Test.** `test_a_finished_run_whose_machines_stay_away_is_not_called_done_and_its_addresses_stay_true`. The simulator's test of
this case now reads `Outcome.unverified` in place of the note.

**Cost.** Repeating a finished, healthy run without its agents now ends with 1 too, unless one disk holds every shard. So does a
standby that is started after the run has ended.
