# A growing cache fails a queued job, and a new configuration file is trained

**Found by.** An independent test of the fixes.

**How it showed.** `stats.json` beside the job gained an entry, and the job was refused. An optional `configs/a.json` that was created while the job was queued was trained.

**Cause.** [The comparison of configuration](submitted_job_trains_an_edit_of_a_file_run_by_path.md) judged a file by its name, and only if the trial had read it.

**Fix.** A start is refused if a small file is different, gone or new, and the job that is built is different too (`job/configuration.py`). The job is its program, its first batch, and the plain values that its functions can reach (`job/held_values.py`).
YAML and its like must still stay as they are, since a library such as Gin keeps their values where no walk finds them.
A file among data may be a growing index, so it counts only if the program differs. A second test had found settings that passed for data, because they lay beside a folder or had another suffix.

**What failed.**

- Exempting files that are called a cache missed `stats.json`, and let an edit of `kv_cache.json` through.
- The built job alone is no test, since a job may rightly build another program on a compute node.
- The program and first batch alone miss a scheduler's last step. Making far batches would be slow, and would only sample them.
- Allowing any added key would let `settings.get("new", 1)` change. So a new key counts if the job has its name.

**Still not seen.** A file of which the job only asks whether it exists. And a JSON value that changes only late batches, if it is kept in a library's own variables, or is a new top-level key that the job finds by iterating.

**Test.** The last four in `tests/runtime/test_served_source.py`.

**Cost.** One walk of the job at `submit` and at each start, of 1 to 7 ms for the examples. Nothing in a step.
