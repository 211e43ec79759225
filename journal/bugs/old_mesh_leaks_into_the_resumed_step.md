# A resume on another mesh traced the step with the old mesh's globals

**How it showed.** An independent review set a global from the mesh in `build`. After `--allow-change mesh`, the step still
had the old value, and the run exited with 0.

**Cause.** The job was built for the run's own mesh, to compare it, after it was built for the new one and before it was
traced.

**Fix.** After the comparison, JAX's caches are cleared and `build` runs once more for the new mesh.

**Test.** `test_a_resume_on_another_mesh_sees_nothing_that_was_built_for_the_old_one`.

**Cost.** A third `build` when the mesh changes, and a caller's jitted functions are then compiled again. Not measured.
