# Allowing another mesh let a changed step through

**How it showed.** A resume on another mesh forgot `--set rate=0.001`. The refusal named only `mesh`, and following its advice
trained at 1,000 times the rate and retired the good commits. Script: `mesh_change_hides_a_changed_step`.

**Cause.** A job may trace differently on another mesh, so `mesh` excused `program` and `data`, and `program` excused `data`.

**Fix.** Neither excuses them now. On another mesh the job is also built and traced for the run's own mesh, and that one is
compared with the run. So exactly what follows from the mesh is excused.

**Test.** `tests/runtime/test_refusals.py`: `test_another_mesh_excuses_no_other_change`, and the two after it.

**Cost.** A resume on another mesh calls `build` twice and traces twice. A job that cannot be built for the old mesh, or a `Job`
object that closes over the new one, needs `program` as well. Another program with other batches needs `data` as well.

**What failed.** Comparing the settings and the source, as the trial did, misses an environment variable or a configuration file,
and refuses an edited comment.
