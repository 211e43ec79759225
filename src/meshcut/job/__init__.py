"""The user's side: what a job is, and how its file is loaded. job.tracing turns it into graphs."""

from meshcut.job.job import Job, named_leaves
from meshcut.job.loading import JobSpec, load_job
from meshcut.job.user_code import user_code

__all__ = ["Job", "JobSpec", "load_job", "named_leaves", "user_code"]
