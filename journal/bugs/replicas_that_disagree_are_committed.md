# Machines with different batches trained different replicas

**How it showed.** `replicas_that_disagree_are_committed.py`: one machine's learning rate differed in its last bit, and a resumed run ended with another digest.

**Cause.** Each machine makes its own batch, and only a sample of `batch(0)` was ever compared.

**Fix.** The sample is gone. Each loader hashes every batch (`runtime/loader/hashing.py`), and the leader grants a step only once the
hashes agree between machines and with the step's first time (`runtime/protocol/batch_hashes.py`). Plain arrays are hashed whole, so a stale
row shows even if one machine alone trains on it. A difference commits the step before and aborts, and ends the run at the third try. The agent also
remembers its own hashes, which covers a new leader and a replaced loader. A majority decides nothing, since it may be the stale side.

**Test.** `tests/runtime/test_other_data.py`, the last five in `tests/simulation/test_batches.py`, and `tests/fuzz/jobs/inputs.py`.
`test_commands.py` lists the rows that each process loads. Its two commands now load more, and its loaders the same as before.
`test_ranks_return_to_the_slow_machine_from_a_spare_that_is_stuck` armed its fault up to 1 ms after the move, and the new messages shifted the simulation so that the spare had its batch by then. It now arms the same fault beforehand.

**Cost.** `Status`, `MakeBatches` and `BatchesReady` have a new field each, and a commit has `data`. `Invocation.data_sample` is replaced by
`data_hash`, so earlier versions cannot read a newer run. An older run resumes, but its data is compared only from its next commit on.
Loaders that round floats differently now end a run. Hashing takes the loader's time, not the workers': not measured on a quiet machine.

**What failed.** Hashes from the command cannot be the loaders' reference, as the sample was: it runs other BLAS kernels, so an honest `x @ w` in `batch`
differs. So loaders are compared only with loaders, and a fresh run is not compared with a command's machine that has no workers.
This left the rows of a user's own `Rows` that one machine alone loads. Nothing can be compared with them unless every row is loaded twice, which [a later fix](own_data_is_not_watched.md) does where files may differ.
