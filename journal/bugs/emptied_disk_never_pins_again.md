# A disk that was emptied under its agent never pinned a commit again

**How it showed.** `emptied_disk_never_pins_again.py`: a slow export had its commit collected, and called it damaged.

**Cause.** `DIR/lock` was made only when the agent started, and a pin without it holds nothing.

**Fix.** A pin makes the file if it is missing. `DIR/address` is likewise put back with the next save.

**Test.** `test_an_export_pins_its_commit_on_every_machine_even_one_whose_disk_was_emptied`.

**Cost.** One small read with each save. Not measured.
