# A pod trains the image's job

**Found by.** An independent test of the launchers.

**How it showed.** With `--volume` and a relative path, the pod trained the image's older `job.py`. A tag that is pushed again could change a replaced pod's code in the same way.

**Cause.** The pod had the image's working directory, and only files on volumes were in the Secret.

**Fix.** [What was submitted is what runs](edit_during_planning_is_trained.md). The working directory is the user's if it is on a volume. The Secret has the image's files too, and each module's hash is checked wherever the pod finds it.
For installed packages, the first pod records a hash of their `RECORD` files, and later pods must match. Pinning the digest would need the registry's credentials, or a pod that is scheduled before the Job. Files that are neither, such as data or system libraries, are not compared.

**Test.** `test_a_pod_trains_the_submitted_text_or_nothing` in `tests/deploy/test_submitted_code.py`. `test_a_pod_whose_image_was_pushed_again_is_refused` in `tests/deploy/test_submitted_code.py`.

**Cost.** Each pod reads one more small file as it starts.
