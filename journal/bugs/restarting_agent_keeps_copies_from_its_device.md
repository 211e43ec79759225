# An agent that kept restarting kept the copies from its device

**How it showed.** In one of 870 random schedules of the simulator. A run on one device was joined by three agents on a second, of which one died whenever it worked. Each of three
[moves](late_host_gets_no_copies.md) went to that one and was [taken back](faulty_late_host_stops_the_run.md), so every commit was on one device although a sound agent was there.

**Cause.** A failed move rests the whole device, and the next picked that device's preferred agent. An agent that failed but stayed was put behind the others. One that died was forgotten,
and came back as a new agent with a clean record, so its name won again.

**Fix.** The leader notes by the machine's name when each last lost its ranks for a fault or in a move. A move picks, on each device, a spare that has never failed, or else the one that failed longest ago.
So a sound agent that died once gets another turn too. Nothing but the start of a move reads that record.

**Test.** `test_a_faulty_agent_does_not_keep_the_copies_from_a_sound_one_on_its_device` in `tests/simulation/test_kept_commits.py`, and the one after it.
The case that lost every commit with real processes [now holds](../promise-checks.md#a-review-of-the-two-fixes-for-hosts).

**Cost.** A spare that died in one move, and is passed over in the next, then counts as blamed, as one that failed and stayed does. A sound agent that died in its turn now waits for the turn of a faulty one, which took one more rest in 2 of 300 random schedules. No format or protocol changes.

**What remains.** The device still rests after each faulty agent's turn, and until a move succeeds all copies are on one device, which is a [known issue](../../docs/limits.md#open-bugs).
`test_a_sound_agent_gets_copies_soon_after_a_move_to_another_on_its_device_has_failed` shows that, and is expected to fail. No fix was tried: without the rest, a fault of the whole device could cost a stall limit for each of its agents in a row.
The record is in the leader's memory, so a new leader starts the turns again. An agent that comes back under another name is another machine.

**What failed.** Nothing. Handing the blame to every new agent of that name was not tried, because it would also change who gets ranks in runs that never move.

**Since then** [declared failure domains](../failure-domains.md) have replaced the code described here, and its tests that were expected to fail.
