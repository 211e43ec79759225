"""A job is the user's model, data and step. This package defines it and loads it, and needs none of the compiler.

definition.py         defines a job, and the names of its leaves
load.py               runs a job file, and calls its `build`. opened_files.py records which files its code reads
guarded_imports.py    keeps a stranger's modules from the job
reimports.py          lets a process load a job again whose code may run only once
target_devices.py     shows the job's code the target's devices in place of this machine's
user_code.py          finds the user's line behind an exception
"""

from meshcut.job.definition import Job, named_leaves
from meshcut.job.load import JobSpec, load_job
from meshcut.job.target_devices import as_target
from meshcut.job.user_code import user_code

__all__ = ["Job", "JobSpec", "as_target", "load_job", "named_leaves", "user_code"]
