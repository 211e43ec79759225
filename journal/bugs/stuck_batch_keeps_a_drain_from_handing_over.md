# A stuck batch kept a drain from handing over its copies

**Found by** a review of the code, and then shown in the simulator.

**How it showed.** On local disks, a run whose batch was stuck was stopped, and one of its machines was drained. That machine said that its disk must be kept, although two healthy disks stayed. Nothing was lost.

**Cause.** No machine that reported anything as stuck could be an heir, even if that was only its loader.

**Fix.** A slowdown says whether it is a wait for a batch. Only a disk call that is stuck, or saves that keep failing, rule an heir out.

**Test.** `test_machines_whose_batch_is_stuck_still_take_copies` in `tests/simulation/test_drains.py`.

**Cost.** One more field in the status of a machine that is slow. If its batch has been stuck for longer than its saves have failed, it may now be named an heir. The copying then fails, and the disk must be kept, as before.
