"""The PyTorch front end. It runs eager PyTorch code on tensors that have no data, and replays each operator in JAX.

Nothing outside this package knows of PyTorch. replay.py is the interpreter, and job.py makes a job with it:

recorder.py     records `make` and two steps, with session.py, batches.py, datasets.py, schedule.py and scalars.py
heap.py         finds the state, wherever Python keeps it, with holders.py; changes.py refuses what is no state
branches.py     lets Python branch on counters, and batch_layout.py a library on what all batches share
adoption.py     takes in real tensors
program.py      turns the recordings into `init` and `step`, with first_step.py, shared_counters.py, recordings.py
                and wide.py
loading.py      makes `from_pretrained` read only headers, and folder.py finds what `save_pretrained` would write
eager.py        runs the same job on real tensors, for `meshcut check`
"""
