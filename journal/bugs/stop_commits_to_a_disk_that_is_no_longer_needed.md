# A stop committed to a disk that was "no longer needed"

**Found by** an independent test of the core.

**How it showed.** On local disks, a whole cluster got SIGTERM. A spare said at once that its disk was no longer needed. A working machine then failed, the stop replayed on that spare, and the last commit landed there. With that disk and one more gone, the commit could not be exported. In a milder form, an agent that had been let go got ranks again, and aborted the replay until it was given up.

**Cause.** A stop keeps the agents that are leaving for its replay, and did so even with those that had handed over.

**Fix.** An agent's status says whether it has been let go or has begun to hand over, and such an agent is never kept. So that the spares are still there for a replay, a stop that is running names no heirs until it has its last commit. In 880 random stops in the simulator, 6 had put a commit on such a disk, and now none does. One other stop now lacks the machines for its replay, and says so.

**Test.** `test_a_stop_commits_nothing_to_a_disk_that_is_no_longer_needed` and `test_a_replay_gives_no_ranks_to_an_agent_that_has_been_let_go` in `tests/simulation/test_stops.py`.

**Cost.** In a stop, a spare hands over after the last commit, and no longer beside it. If that commit hangs, the spare says that its disk must be kept.
