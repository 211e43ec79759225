"""The user's side: what a job is, and how its file is loaded. job.tracing turns it into graphs."""

from meshcut.frontend.job import Job, named_leaves
from meshcut.frontend.load import JobSpec, load_job
from meshcut.frontend.user_code import user_code

__all__ = ["Job", "JobSpec", "load_job", "named_leaves", "user_code"]
