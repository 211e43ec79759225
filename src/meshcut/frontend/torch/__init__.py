"""The PyTorch front end. It runs eager PyTorch code on tensors that have no data, and replays each operator in JAX.

Each part imports only from those below it:

    job.py       makes a job of the parts below. calls.py serves `meshcut.open`, and eager.py `meshcut check`
    exports/     finds the folder that a model exports to, and proves that it opens as the trained model
    recording/   records `make`, steps and evaluations (recorder.py), turns the recordings into `init` and `step`
                 (program.py), and runs the step's Python again for each batch to compare its graph (tape.py)
    tracing/     runs the user's code on symbolic tensors. Start at replay.py
    batches/     makes batches of a dataset or a `DataLoader`, and carries them to the step
    state/       finds the state wherever Python keeps it (heap.py), and refuses changes to what is no state
    operators/   says how JAX computes each of PyTorch's operators
    symbolic/    the tensors and numbers that traced code sees, and the graph behind them
"""
