# An edit reaches a running job through its loader's spawned workers

**Found by.** An independent test of the operator's tools.

**How it showed.** A DataLoader with `spawn`, or Grain's `mp_prefetch`, imported an edited module at the next epoch. The run exited with 0, and summed 180060 for 240.

**Cause.** The frozen text was given only to Python's usual import, by a module's name, and only in the batch loader's own process.

**Fix.** `job/served.py` also serves it by path: to every `SourceFileLoader`, to `linecache`, and to the children of `multiprocessing`. Cached bytecode is neither read nor written for those files.
Refusing such readers was rejected, since a harmless edit would then end a run at its loader's next start. Another program that the job starts still reads the disk.

**Test.** `tests/runtime/test_served_source.py`.

**Cost.** Each spawned process is sent the job's source, and imports one small module. Nothing on the step's path.
