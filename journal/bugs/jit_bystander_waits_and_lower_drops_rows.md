# `meshcut.jit` kept a bystander waiting, and dropped rows through `lower`

**How it showed.** In an independent review with three processes, one with no device in the mesh waited out the agreement's
timeout, where `jax.jit` returns. With `lower(rows)` or under `jax.grad`, each process used a part of its own NumPy rows,
which `jax.jit` refuses.

**Cause.** The first process answers only the mesh's own. Only a direct call checked for NumPy arguments.

**Fix.** A process outside the mesh takes no part. `lower`, and a transformation with no `jit` around it, make the check too.
An argument that is itself being differentiated is a tracer, and is not checked.

**Test.** `test_a_process_with_no_device_in_the_mesh_may_make_the_call_too`, and new cases in
`test_processes_that_would_run_different_programs_all_say_so_before_any_collective`.

**Cost.** None.
