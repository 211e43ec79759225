# A growing cache fails a queued job, and a new configuration file is trained (partly open)

**Found by.** An independent test of the fixes.

**How it showed.** `stats.json` beside the job gained an entry, and the job was refused. An optional `configs/a.json` that was created while the job was queued was trained.

**Cause.** [The comparison of configuration](submitted_job_trains_an_edit_of_a_file_run_by_path.md) judged a file by its name, and only if the trial had read it.

**Fix.** A small file that the trial has read must stay as it is (`job/configuration.py`). One that is called a cache may gain entries, unless the job's source names them (`job/caches.py`).
A new file is refused if the job that is built is different: its program, or the plain values that its functions can reach (`job/held_values.py`). A file among data may be a growing index, so it counts only if the program differs.

**What failed.**

- Exempting files that are called a cache let an edit of `kv_cache.json` through.
- Accepting any edit that leaves the built job the same let `stats.json` grow, but [trained edited settings](queued_job_trains_an_edit_that_the_walk_misses.md). It was undone.
- The built job alone is no test, since a job may rightly build another program on a compute node.
- Wrapping `os.stat`, so that a file which the job tests for counts as read, refused `2 if exists("double") else 1`. It also refused a job that only notes whether a marker of ready data has appeared, and missed `os.access`.
- Allowing any added key would let `settings.get("new", 1)` change.

**Still open.** A cache under another name is refused when another job adds to it. [The job's own additions](job_fails_on_a_file_that_it_wrote_itself.md) are accepted. Letting every JSON file gain entries that the source does not name was tried again, with the program compared too. It trained a key that was added to settings which go to a library as `**options`. A file of which the job only asks whether it exists is missed, since Python has no audit event for that. So is a new file whose values the walk does not find.
No rule can tell settings among data that change only batches from an index: `{"a.bin": 1}` that becomes `{"a.bin": 1, "b.bin": 1}` is the same file, read by the same code, whether it lists shards or weighs a mixture. Data may grow until the job starts.

**Test.** `tests/runtime/test_served_source.py`, with expected failures for what is open.

**Cost.** One walk of the job at `submit` and at each start, of 1 to 7 ms for the examples. Nothing in a step.
