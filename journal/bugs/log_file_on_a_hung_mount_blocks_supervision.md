# A log file on a mount that hung kept a command from restarting its processes

**How it showed.** An expected failure in `tests/known_issues`. The thread that prints is the one that supervises.

**Cause.** Standard error waited for room with `poll`, which always finds room in a file. `meshcut etcd` prints to standard output, which had the same fault.

**Fix.** A file is written by a thread, for which the caller waits one second at most. Up to 10,000 lines wait behind one that is stuck.

**Test.** `test_a_log_file_on_a_hung_mount_holds_up_nothing_and_gets_its_lines_later`.

**Cost.** A short-lived thread for each line, if the stream is a file; not measured. The command's exit still waits for the mount.
