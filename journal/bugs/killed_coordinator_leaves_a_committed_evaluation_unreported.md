# A killed coordinator leaves committed steps and evaluations out of the history

**Found by** an independent test, by chance on an ordinary disk, and then at every kill with appends of 0.3 s.

**How it showed.** Steps were committed whose `step` and `eval` events were in no history.

**Cause.** The events waited in the coordinator's memory for the disk, while the agents kept the step and the successor committed it.

**Fix.** Each event is first put in a memory file of the command's, and the next coordinator appends what is left there (`history/backlog.py`). That holds however long the disk is stuck.
In case the command is killed too, a commit waits for the events before it, until the oldest has waited for a second. `status` counts a step that comes late, but does not take it for the latest.

Holding back the agents until the append would have made steps wait for a disk. Having the agents keep the metrics would cover only `step` and `eval`, and they die with the command too.

**Test.** tests/runtime/test_killed_writer.py.

**Cost.** A write to memory for each event. A commit waits for up to two appends, and not at all for a disk that has been stuck for a second.
