# On the jax engine, a peer that was 30 s late for its first collective aborted the step

**How it showed.** In an independent review, one worker computed for long before the first collective of its first call. After 30 s the other failed with "Gloo context initialization failed: DEADLINE_EXCEEDED". A slow restore, or a slow load, is as late again in every attempt. And a thread that blocked in that wait was found only once its peer had run out of work.

**Cause.** XLA connects each group of devices in that group's first collective. It waits for the peers' addresses for 30 s, which cannot be set, and does not wake meanwhile.

**Fix.** Each function is built with a *greeting*: a tiny function with one sum for each group that it uses (`backends/jax/greeting.py`). The workers run those right after they have met, before they load or restore anything. So no call ever connects. A deadline on connecting inside a call would have aborted still more honest steps.

**Test.** `test_gloo_has_connected_every_group_before_the_first_call`, and the case `connecting` of `test_a_thread_that_blocks_while_it_waits_for_a_busy_peer_is_found`.

**Cost.** One more tiny compilation for each function on Gloo, not measured, and a new field of the bundle. A group that only a rare branch or `evaluate` uses is connected from the start. The step itself is unchanged.
