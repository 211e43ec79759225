"""The PyTorch front end. It runs eager PyTorch code on tensors that have no data, and replays each operator in JAX.

replay.py is the interpreter, and job.py makes a job with it:

recorded_run.py records `make`, and steps and evaluations for each shape. recorder.py makes each recording, with
                session.py, batches.py, datasets.py, schedule.py and scalars.py, and seal.py cuts it off from the world
heap.py         finds the state, wherever Python keeps it, with holders.py; changes.py refuses what is no state, and
                overlay.py puts it back
wall.py         runs `batch` and the scheduler apart from the step, with tripwires.py and watch.py
tape.py         runs the step's Python again for each batch, with memo.py, and refuses it if its graph has changed
callbacks.py, registries.py, settings.py, objects_in_c.py and shared_memory.py
                bring under the same rules what is in no variable of the user's
seeds.py        finds the job's seeds, and random_draws.py numbers a step's draws
branches.py     lets Python branch on counters, and batch_layout.py a library on what all batches share
loss_scaling.py lets `GradScaler` skip steps, with skipped_steps.py
adoption.py     takes in real tensors
program.py      turns the recordings into `init` and `step`, with first_step.py, shared_counters.py, recordings.py
                and wide.py
loading.py      makes `from_pretrained` read only headers, and folder.py finds what `save_pretrained` would write
eager.py        runs the same job on real tensors, for `meshcut check`
"""
