# A blocked standard error stopped all supervision

**How it showed.** With standard error a full pipe, a killed coordinator was never restarted. Script:
`blocked_output_stops_supervision`.

**Cause.** The thread that supervises also prints.

**Fix.** `train`, `agent`, `etcd`, `serve`, the coordinator and the agent write through streams that drop what cannot be written
(`system/streams.py`). Standard error waits a second for room, and then drops lines until there is some.

**Test.** `tests/runtime/test_output.py`: `test_a_reader_that_stops_reading_holds_up_nothing`.

**Cost.** A reader that stalls for over a second loses progress lines. `events.jsonl` keeps everything.

**What failed.** A log file on a hung mount still blocks, since a file always claims to have room. So can a Python caller's own
`sys.stderr`.
