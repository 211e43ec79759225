# A trainer whose dataset kept a connection open was refused

**Found by** an independent test of the loops, before their release.

**How it showed.** It was told not to use JAX. 0.3.0 trained on it.

**Cause.** A fork finds its parent's connections closed, and a trainer's loop cannot run anywhere else, since it spoils the trainer.

**Fix.** In any fork, `http.client` reconnects and a `ThreadPoolExecutor` starts new threads. For any other connection, the trainer's fork is lent the real one, and runs only while its parent waits for it (`data/lending.py`). Fetching the examples in the parent was weighed, and would also serve TLS and JAX. But the dataset's variables would then live in two processes, and whatever failed to cross would be a wrong answer.

**Test.** `test_its_data_may_use_a_client` in `tests/torch/test_trainers.py`, and `tests/data/test_outside_forks.py`.

**Cost.** With a lent connection nothing is read ahead of the batch loader, and a resume replays the loop.
