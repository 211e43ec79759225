# A healthy jax worker was replaced after an abort

**How it showed.** Once in a full run of the tests, rank 0 did not outlive an abort, and nothing said why.

**The wrong guess.** `leave` took one sample of the threads, and a thread that had lacked a core can look blocked in one. That race is real, and a pause must now last. But it was not the cause.

**How it was found.** A worker now logs why it asks to be replaced. 70 kills on a busy machine gave nothing. With Gloo's own thread starved of its core, one kill in about 20 gave "its clients did not close in 60 s", and the stack was inside the step.

**Cause.** When a message's header arrives, Gloo takes its buffer off the list of pending receives. When a connection closes, Gloo wakes whoever waits for a buffer on that list. So the wait for a message that is half there ends only at the timeout, which Meshcut sets to decades.
Small messages arrive whole, which is why it was rare. A job that gathers 16 MB from each peer replaced 8 survivors in 20 kills, each after a second's wait.

**Fix.** Those waits were already cut into short ones (`native/gloo/waits.h`). After an abort, one that runs out throws, as Gloo's own timeout would. The same job then replaced none in 20 kills.

**Test.** `test_workers_outlive_an_abort_in_the_middle_of_a_message` in `tests/runtime/test_jax_engine.py`.
