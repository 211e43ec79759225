# Allowing another mesh hid a changed step

**How it showed.** An independent test changed a step only for a later shape, and resumed with `--allow-change mesh`. It trained on.

**Cause.** That flag dropped the records of later shapes unread, even if the mesh stayed.

**Fix.** They stay with the mesh. On another mesh, each is first compared with the job as it is built for the run's own.

**Test.** `test_a_resume_refuses_a_step_that_has_changed_only` in tests/runtime/test_new_shapes.py.

**Cost.** A change of mesh traces the step once for each recorded shape.

**A second try.** An independent test of the fix found that `--allow-change state` dropped the records in the same way, and that a change of mesh which was killed before its first commit then compared the old mesh's records with the new one. Only `program` drops them now, and they count only if their commit has one of the run's meshes.
