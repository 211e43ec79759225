"""Makes a job of a Transformers `Trainer`, or of TRL's for SFT and DPO.

steps.py        has the trainer prepare itself, and takes its steps. Start here
arguments.py    declares which arguments, callbacks and methods are honoured, and refuses all others
batches.py      gives each step the batches that the trainer's own loop would
published.py    lets the workers read the weights that the trainer has loaded
"""
