# A queued job trained edited settings that were called data or a cache

**Found by** an independent test of the earlier fixes.

**How it showed.** An edit of `configs/data/mix.json` was trained. So was a key that was added to `configs/kv_cache.json`, although it changed the program.

**Cause.** [An earlier fix](queued_job_trains_an_edit_that_the_walk_misses.md) exempted both by their names alone.

**Fix.** A folder that is only called `data` must hold more than settings, and lie in no folder of settings. A cache that has grown counts if the program differs. A file that is named like `config`, or lies in such a folder, is no cache.

**Test.** `test_settings_in_a_folder_that_is_only_called_data_are_compared` and `test_settings_that_are_called_a_cache_may_not_grow`.

**Cost.** A changed index that lies alone in `data/` fails the job.
