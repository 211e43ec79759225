# A thread that was late to drop a view ended the run for memory

**How it showed.** Found by an independent test. On busy cores the step after a save was refused a leaf's worth of memory, with "Meshcut has miscounted". It ended the run on 512 workers with the true state.

**Cause.** A thread of the pool that copies the state keeps its arguments for a moment after its future is done. They were views of a leaf, and XLA copies a donated leaf that is still viewed.

**Fix.** The threads get only addresses. Every view of the state is lent through `worker/views.py`, which asserts before each step that none is alive. A step that is refused memory is tried once more in a fresh worker.

**Test.** `test_no_thread_that_copies_a_leaf_is_given_a_view_of_it` in `tests/runtime/test_snapshot.py`, and `test_a_step_that_is_refused_memory_once_is_tried_again` in the simulator.

**Cost.** A weak reference for each leaf in a save or a slot. A true miscount now ends the run one replay later.
