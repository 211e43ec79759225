# A corpus of over a thousand files could not be trained on

**How it showed.** `thousand_token_files_cannot_train.py`: too many open files, or with a higher limit a crash in `select`.

**Cause.** `TokenFiles` kept every file mapped, and `select` takes no descriptor over 1,023.

**Fix.** It keeps the last 64 open. The supervisor and the fork server use `poll`, as the rest of Meshcut did.

**Test.** `test_token_files_keep_few_files_open` and `test_a_command_that_holds_thousands_of_files_can_train`.

**Cost.** With more files than that, most sequences open their file. Not measured.
