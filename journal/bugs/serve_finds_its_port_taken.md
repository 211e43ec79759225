# `meshcut serve` exited at its start, and worked on a second try

**How it showed.** Once, in an independent review, after a run on local disks. Its message was not kept.

**Cause.** We infer that its port was taken. Twenty plain starts all worked, and we found two ways to make one fail that pass by
themselves. The agent may not have exited yet. Or another program's connection may have drawn the port, which comes from the kernel's
ephemeral range, and Linux keeps it for a minute after that has closed. Both gave exit code 2 and the advice to choose another port,
at which `export` would not have looked.

**Fix.** Without `--listen`, `serve` says that the port is in use, and waits up to 70 s for it.

**Test.** `test_serve_waits_for_the_port_…` in tests/commits/test_commands.py.

**Cost.** A `serve` beside a running agent, or beside another `serve`, is refused 70 s later.
