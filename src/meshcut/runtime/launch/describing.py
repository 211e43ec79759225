"""Has a job describe the folder that its model exports to, given where the run's weights have come from."""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from meshcut import commits
from meshcut.commits import descriptions
from meshcut.commits.log import upgrade
from meshcut.commits.storages import Storage
from meshcut.errors import MeshcutError
from meshcut.job import Job
from meshcut.job.model_folder import ModelFolder, config_hash
from meshcut.job.saved_leaves import ORIGINS, UNPROVED
from meshcut.runtime.launch.beginning import Beginning
from meshcut.support.contexts import setting


def describe_model(
    job: Job,
    weights: commits.InitialWeights | None,
    beginning: Beginning,
    storage: Storage,
    find_unproved: Callable[[], Iterable[str]] = set,
) -> ModelFolder | None:
    """An adapter goes without its base only if the checksums show that the base which it names has the run's values."""
    earlier = beginning.run.invocation.model if beginning.checkpoint and beginning.run else ""
    is_untold = earlier == upgrade.SHARED_DESCRIPTION  # Those releases did not note what they had trained of a base.
    with setting(UNPROVED, (lambda: beginning.leaves) if is_untold else find_unproved):
        return _describe(job, weights, beginning, storage)


def _describe(
    job: Job, weights: commits.InitialWeights | None, beginning: Beginning, storage: Storage
) -> ModelFolder | None:
    """A folder leaves out a frozen weight only if the job's own file has it, and no earlier job has trained it."""
    if not (model_folder := job.frontend.model_folder):
        return None
    origins = {leaf: array.path for leaf, array in (weights.absent | weights.arrays).items()} if weights else {}

    def describe(changed: Iterable[str]) -> ModelFolder:
        with setting(ORIGINS, origins | dict.fromkeys(changed, "")):
            folder = model_folder()
        return replace(folder, base_configs={base: config_hash(base) for base in folder.named_bases})

    if not (beginning.checkpoint and (run := beginning.run)):
        return describe(())
    try:
        storage = commits.find_storage(beginning.borrowed.run_dir) if beginning.borrowed else storage
        earlier = descriptions.read(storage, run.invocation.model)
    except MeshcutError:  # Unless this job gives that very description, any leaf may have been trained.
        is_same = descriptions.name_of(own := describe(())) == run.invocation.model
        return own if is_same else describe(beginning.leaves)
    return describe({*earlier.leaves, *descriptions.left_out(run, earlier)})
