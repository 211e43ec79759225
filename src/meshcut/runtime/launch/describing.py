"""Has a job describe the folder that its model exports to, given where the run's weights have come from."""

import contextlib

from meshcut import checkpoint
from meshcut.checkpoint import descriptions
from meshcut.checkpoint.storages import Storage
from meshcut.errors import MeshcutError
from meshcut.job import Job
from meshcut.job.saved_leaves import ORIGINS
from meshcut.model_folder import ModelFolder
from meshcut.runtime.launch.beginning import Beginning


def describe_model(
    job: Job, weights: checkpoint.InitialWeights | None, beginning: Beginning, storage: Storage
) -> ModelFolder | None:
    """A folder leaves out a frozen weight only if the job's own file has it, and no earlier job has trained it."""
    if not job.model_folder:
        return None
    origins = {leaf: array.path for leaf, array in (weights.absent | weights.arrays).items()} if weights else {}
    if beginning.checkpoint and beginning.run:
        with contextlib.suppress(MeshcutError):  # That commit cannot be exported as a folder.
            storage = checkpoint.storage_of(beginning.borrowed.run_dir) if beginning.borrowed else storage
            origins |= dict.fromkeys(descriptions.read(storage, beginning.run.invocation.model).leaves, "")
    token = ORIGINS.set(origins)
    try:
        return job.model_folder()
    finally:
        ORIGINS.reset(token)
