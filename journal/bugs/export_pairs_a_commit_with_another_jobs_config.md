# An export paired a commit with another command's config

**Found by** an independent test of saved state.

**How it showed.** An adapter that was trained with `lora_alpha=8` was exported with 64, after a command with that value had failed.

**Cause.** Every command replaced the run's one `model.msgpack`.

**Fix.** Format 3. A description is named for its hash, and the run's record holds that name. Each commit already pointed to its record, and
`run_of_commit` now gives that to `export`, `eval`, forks and `--from-step`. A plain resume is still compared with the latest record, or else a restart
before the next commit would need `--allow-change` again. Putting the description into the record lost: a tokenizer has megabytes, and each resize writes a record.

A commit of format 1 or 2 uses the old file only if the last command of those formats ran the same program. Otherwise the refusal names a fork that trains nothing.

**Test.** `test_a_commit_keeps_its_own_config_and_is_gone_back_to_with_its_own_job` and `test_the_one_description_of_a_released_run_serves_only_its_own_program`, in `tests/runtime/test_commits_record.py`.

**Cost.** A new format. Each distinct description stays for good.

**The script's adapter has a random base,** and for a while such an export was refused. It now holds the base in `base/` (`test_an_adapter_on_a_base_that_no_file_has_is_exported_with_it`).
Putting the base at the top lost, since Transformers would then add the adapter to it, and PEFT would add it again. PiSSA's and OLoRA's initialisers are taken out of the config, or loading would change the base a second time.
