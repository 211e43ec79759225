# An event could reach another run's history

**How it showed.** `test_a_leader_whose_directory_is_swapped_leaves_the_other_run_alone` once found an `abort` line in the other
run's `events.jsonl`.

**Cause.** `append_lines` opened the file and then checked the path. If the link was pointed back in between, the check passed for
a file of the other run. The new test swaps it at that moment, and shows the line there every time.

**Fix.** The directory is opened once, and the check, the lock and the file all go through that descriptor. So do reading the
history and erasing its damage.

**Test.** `test_no_swap_of_the_directory_sends_a_line_to_another_run`.

**Cost.** One more `open` for each append.
