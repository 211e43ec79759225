# A number of the wrong type makes a run unresumable

**Found by** an independent test of clients.

**How it showed.** One call of `meshcut.train` with `settings={"lr": 2}` or `commit_every=2.0` wrote a record that no reader could decode. So did a job file with `memory_per_device=32e9`. After that the run could only be forked. With `steps=1e1` the call hung, and ignored SIGTERM.

**Cause.** msgspec encodes whatever it is given, and checks types only as it decodes. Nothing checked them at the call. A supervised child decoded its setup in a task whose error nobody saw, while its heartbeats went on.

**Fix.** A run's record is decoded before it is written, so none that is unreadable can replace a good one. The fields of `Training`, `Cluster` and the plan's options are converted by their annotations, so whole floats and NumPy's numbers work. A child that cannot decode its setup exits.

A setting that is not a string is refused. Calling `str` on it would turn `False` into a string that is true.

A record of format 1 or 2 is converted as it is read, so a run that an earlier release has left in that state resumes.

**Tests.** `tests/api/test_argument_types.py`.

**Cost.** One decoding of the record for each command.
