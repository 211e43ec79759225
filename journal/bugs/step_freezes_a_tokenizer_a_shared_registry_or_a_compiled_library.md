# A step froze a tokenizer's settings, a shared registry and a compiled library's variables (partly open)

**Found by** a review of the known limits.

**How it showed.** `batch` set a tokenizer's padding, an item in a package's registry that has a lock, or a variable in C. The step went on with the old value, and the run exited with 0.

**Cause.** What could not be undone or hold a tripwire was left out of the snapshots, and so taken for unchanged.

**Fix.** Such a thing is a *clue* (`clues.py`). When it changes, the loader records the step again as things are, and ends the run if the graph differs. A compiled function shows nothing, so it counts as changed at each batch.

| Tried or weighed | Why it lost |
|---|---|
| Refusing any use | A diffusion step tokenizes its empty prompt, and Transformers sets the padding at each call. A progress bar has a registry with a lock. |
| Putting them under the rules for variables | Undoing a recording would undo what other threads have written. |
| Calling each compiled function again with its recorded arguments | Those may be addresses of memory that has been freed. |
| A trial at every change, without a limit | A step that calls a compiled function would take seconds. |

So each clue's trials get 10 s, and then 5% of the time. **What remains:** a clue that has used that up is looked at late, and never if the run ends first. A registry is watched up to 100,000 parts, and not inside its functions' closures.

**Test.** The jobs from `batch_changes_a_registry_with_a_lock` to `step_calls_a_compiled_function` in `tests/torch/sharing_jobs.py`. `test_a_compiled_variable_is_watched_at_every_step` is expected to fail.

**Cost.** About 0.1 ms a batch in the loader, and no trial, for a Llama with LoRA. One trial if the step also tokenizes a prompt. The workers' step is unchanged.
