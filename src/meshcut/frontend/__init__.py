"""The front end turns the user's Python into graphs, and checks that one compiled step can stand for every step.

    job.py, load.py       define a job, and load its file. opened_files.py records which files its code reads
    guarded_reads.py      keeps a stranger's files from a job's code, and guarded_imports.py a stranger's modules
    followed_links.py     tells both where a stranger's link has led the job
    reimports.py          lets a process load a job again whose code may run only once
    trace.py              traces a job's functions. Start here; it calls the modules below
    jaxprs.py             makes a function's jaxpr from the types of its arguments
    from_jaxpr.py         converts a jaxpr to a graph, helped by constants, trip_counts, batched_while and placement
    manual_axes.py        says what a shard_map and its collectives mean on one device
    annotations.py        attaches the user's shardings to arguments and results, flax_metadata.py those of Flax
    retracing.py          refuses a job whose program would change, helped by signatures and equivalence
    sources.py            finds the line of model code behind an equation, and user_code.py the line behind an exception

Only the job and its loading are exported here, because batch loaders need them and none of the compiler.
"""

from meshcut.frontend.job import Job, named_leaves
from meshcut.frontend.load import JobSpec, load_job
from meshcut.frontend.target_devices import as_target
from meshcut.frontend.user_code import user_code

__all__ = ["Job", "JobSpec", "as_target", "load_job", "named_leaves", "user_code"]
