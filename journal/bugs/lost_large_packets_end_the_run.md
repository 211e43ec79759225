# A link that lost only large packets ended the run, and the job was blamed

**How it showed.** `lost_large_packets_end_the_run`: ten "hangs" with no suspect, beside a free spare. The review also suspected
that the loss is found late while a worker computes. That was true: the abort came only after that worker's long kernel.

**Cause.** Keepalives passed, so the link was never silent. Only the rule for deadlocks noticed, and it waits until every worker does.

**Fix.** Each link also notes when it last delivered a byte, and for how long its data has had no acknowledgement at all (`Traffic`).
Such a link explains a deadlock. It is a fault by itself if it has gone unanswered for 6.5 s in which no link of the mesh carried
data. An overloaded link can starve one connection for longer than that, but only while others deliver.

**Test.** `test_lost_data_aborts_in_time_…` in tests/simulation/test_outages.py, `test_data_that_is_lost_goes_unanswered_…` in
tests/rpc/test_links.py, and the checker's `lost-large-packets` on both engines.

**Cost.** Heartbeats and statuses have two more fields. No system call was added. Speed was not measured.

**What failed.** Any delivery on another link put the abort off. [Now only a congested one does](pause_hides_lost_large_packets.md).
