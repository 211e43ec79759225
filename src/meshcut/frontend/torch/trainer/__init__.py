"""Makes a job of a Transformers `Trainer`, or of TRL's for SFT and DPO.

steps.py        has the trainer prepare itself, and takes its steps. Start here
arguments.py    declares which arguments, callbacks and methods are honoured, and refuses all others
loop.py         runs the trainer's own loop in a fork, for its batches
sets.py         gives the evaluations their batches
sharing.py      refuses a step that shares a variable with that loop, or with its data
published.py    lets the workers read the weights that the trainer has loaded
"""
