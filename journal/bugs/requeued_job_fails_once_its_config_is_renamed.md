# A requeued job fails once its settings file is renamed, or its plan is overwritten

**Found by** an independent test.

**How it showed.** After a `git checkout` of another branch, or the next experiment's `plan --save`, the job ended as `FAILED` at its next requeue.

**Cause.** A missing settings file was refused although the copy had its text, since a job may look for the file and take its defaults. The files of `--plan`, `--links` and `--target` were read from the disk at each start.

**Fix.** `os.stat`, `os.lstat` and `os.access` now show such a file (`project/missing.py`). What cannot show it is still refused: a listing of its folder, and a folder that is gone. Compiled code that looks for the file does not see it, and then only the comparison of the program and the batches notices.
The trial hands the flags' files to each start. On Kubernetes they stay behind if they would take half of the room for the project.

**Test.** tests/project/test_later_starts.py.

**Cost.** A submission is larger by its compressed plan.
