# A resume that added a PyTorch evaluation was refused

**Found by** an independent test of the clients.

**How it showed.** With a new `Evaluation(f, dataset, batch_size=4)`, the resume exited with 2: "the corpus has other values".

**Cause.** The evaluation's dataset was in the one hash of the run's corpora, because stored runs have it there.

**Fix.** It is left out of what a commit records, and only the machines of one command compare it. Accepting the old hash in the command alone failed, since the leader compares it too. Now `find_change` does. A commit whose hash counts it is still accepted, and the next commit has the new hash. So a run of an earlier release needs one resume before such a dataset can change.

**Test.** `test_a_resume_may_add_an_evaluation_of_a_dataset` in `tests/torch/test_python_state.py`.

**Cost.** None.
