# A leader that died during a move left no word of why the workers had stopped

**How it showed.** The checker's `0-move-1` (`slow-machine`, then `kill-coordinator`), on a busy machine. The history had a `resume` with neither an `abort` nor a `moved` before it, which the judge called a missed abort.

**Cause.** The system was wrong, and the judge is unchanged. Workers leave for a move without an `abort`. The leader told them at once, while `moved` waited for the thread that writes events, and was killed in between.

**Fix.** The coordinator's service holds back its messages to agents until `moved` is written, for 1 s at most. A leader that dies sooner has told nobody, so the workers abort.

**Test.** `test_no_agent_hears_of_a_move_before_it_is_recorded_unless_the_disk_is_stuck`.

**Cost.** A move waits for one append; not measured. If that append is stuck for over 1 s and the leader then dies, the event is lost as before, since a report must never hold up the run.
