# A forged log entry created files outside the run

**How it showed.** `log_entry_creates_files_outside_the_run`: a `run_id` with `../` in it.

**Cause.** The identifier becomes part of the label's name, and was believed.

**Fix.** An entry whose `run_id` is not hexadecimal is damaged. Of the other fields, saves are integers, addresses are dialled only with the secret, and exports already check leaves' names. The only other path is the remembered `--init-from`, by which a forger could have had a private file read into the run. It now counts only if the weights have the recorded checksums. A TPU's two names, which go to libtpu, must be plain words.

**Test.** `test_an_entry_whose_run_id_is_a_path_is_damaged` in `tests/commits/test_hostile_input.py`, and `test_the_log_cannot_name_a_private_file_as_the_weights` in `tests/runtime/test_refusals.py`.

**Cost.** If the weights change before a run's first commit, its resume must repeat `--init-from`.
