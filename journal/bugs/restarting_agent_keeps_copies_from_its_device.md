# An agent that keeps restarting keeps the copies from its device (open)

**How it showed.** In one of 870 random schedules of the simulator. A run on one device was joined by three agents on a second, of which one died whenever it worked. Each of three
[moves](late_host_gets_no_copies.md) went to that one and was [taken back](faulty_late_host_stops_the_run.md), so every commit was on one device although a sound agent was there.

**Cause.** A failed move rests the whole device, and the next picks that device's preferred agent. An agent that fails but stays is put behind the others. One that dies is forgotten,
and comes back as a new agent with a clean record, so its name wins again.

**Fix.** None was tried: it was found too late to test one. Keeping the blame by the machine's name, as `_last_suspect` does, is the thing to try.

**Test.** `test_a_faulty_agent_does_not_keep_the_copies_from_a_sound_one_on_its_device` in `tests/simulation/test_kept_commits.py`. With an agent that dies it is expected to fail. With one that has no data it passes.

**Cost.** None.
