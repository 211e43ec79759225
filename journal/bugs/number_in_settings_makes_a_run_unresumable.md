# A number of the wrong type makes a run unresumable

**Found by** an independent test of clients.

**How it showed.** One call of `meshcut.train` with `settings={"lr": 2}` or `commit_every=2.0` wrote a record that no reader could decode. So did a job file with `memory_per_device=32e9`. After that the run could only be forked. With `steps=1e1` the call hung, and ignored SIGTERM.

**Cause.** msgspec encodes whatever it is given, and checks types only as it decodes. Nothing checked them at the call. A supervised child decoded its setup in a task whose error nobody saw, while its heartbeats went on.

**Fix.** A run's record is decoded before it is written, so none that is unreadable can replace a good one. The fields of `Training`, `Cluster` and the plan's options are converted by their annotations, so whole floats and NumPy's numbers work. A child that cannot decode its setup exits.

Every other entry of the log is decoded before it is appended too, since `from_step=2.0` had damaged the log itself. The same conversion serves the steps of `export`, `evaluate`, `replay`, `check` and `trace_steps`, `devices`, `processes`, and the sizes of `Examples`, `TokenFiles` and `Rows`, where a NumPy integer had crashed the compiler's cache. The seed of `TokenFiles` is left as it is, since its text decides the order of existing runs.

A setting that is not a string is refused. Calling `str` on it would turn `False` into a string that is true.

A record of format 1 or 2 is converted as it is read, so a run that an earlier release has left in that state resumes.

**Tests.** `tests/api/test_argument_types.py`.

**Cost.** One decoding of the record for each command, and of each entry: 6 µs for a commit of 8 workers, 21 µs for 1,024, and 0.24 ms for 16,384.
