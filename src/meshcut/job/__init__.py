"""A job is the user's model, data and step. This package defines it and loads it, and needs none of the compiler.

definition.py         defines a job, and the names of its leaves
frontend.py           defines the hooks that a front end adds to a job
load.py               runs a job file, and calls its `build`; in_caller.py imports it into the user's own process
top_seeds.py          has the seeds at the top of such a file hold for each `open`
guarded_imports.py    keeps a stranger's modules from the job, and guarded_reads.py a stranger's files
child.py              gives a job file a fresh process, when it is named from Python
jax_settings.py       passes the caller's settings of JAX on to that process and to batch loaders
assignments.py        refuses such a call if the caller has assigned to one of the job's modules
hashing.py            hashes batches, and hashes.py defines what a commit records of those hashes
first_batches.py      finds ragged rows and changing shapes before anything is compiled
going_on.py           works out the cursor with which a command goes on from a commit
data_sample.py        shows whether two processes have built the same job
recheck.py              divides the earlier batches among machines at a resume, and judges what they find
saved_leaves.py       tells a front end the leaves of the state that it goes on from
target_devices.py     shows the job's code the target's devices in place of this machine's
user_code.py          finds the user's line behind an exception

The names in __init__.pyi are imported on first use, because coordinators and agents must start without JAX.
"""

import lazy_loader

__getattr__, __dir__, __all__ = lazy_loader.attach_stub(__name__, __file__)
