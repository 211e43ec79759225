# A spare's old error failed the job at the next lost node

**How it showed.** One node lacked a mount, another was lost later, and the job was FAILED. Script:
`one_bad_node_turns_a_later_loss_into_failure`.

**Cause.** Any step's exit code of 1 to 3, however old, was taken for the job's diagnosis. So were srun's own.

**Fix.** Each node reports how its command ended. The job fails only for the error of the last coordinator to end, if that
ended the run and no signal had come.

**Test.** `tests/runtime/test_slurm_faults.py`: `a_node_is_lost_after_a_spare_has_failed`.

**Cost.** An error that only agents report ends the job after five allocations, and not after one.
