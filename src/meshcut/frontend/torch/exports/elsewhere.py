"""Confirms that a folder opens in a fresh process as it does in the job's own.

A draft is opened in the job's process, so whatever the job has changed in a library is in both of the models that are
compared. A reader's library lacks that change. So a fresh process opens the folder too, and must record the same.
"""

import contextlib
import importlib.machinery
import os
import pickle
import sys
from collections.abc import Callable, Collection, Iterator, Sequence
from functools import cache, partial
from types import FunctionType
from typing import Any, NamedTuple

import cloudpickle
import numpy as np
import torch
import xxhash

from meshcut.frontend.torch.exports.opening import Loader
from meshcut.frontend.torch.exports.operations import Use, Way, line_of
from meshcut.frontend.torch.exports.outcome import Outcome, Trial, outcome_of, pickled
from meshcut.frontend.torch.exports.pairs import Pairing
from meshcut.frontend.torch.exports.proof import paired_tensors
from meshcut.frontend.torch.exports.trained import Differs, Trained
from meshcut.frontend.torch.symbolic import registry, values
from meshcut.job.child import Child, Surroundings
from meshcut.job.model_folder import ModelFolder
from meshcut.project.own_code import MODEL_LIBRARIES, is_users_file, is_users_function, loaded_namespaces
from meshcut.storage.user_cache import cache_folder, write_cached
from meshcut.support.builds import own_build
from meshcut.system.threads import in_background

_SLOW_IMPORTS = ("transformers.modeling_utils", "peft")
"""Whoever opens a model with classes of these libraries imports these modules."""


class Claim(NamedTuple):
    """What a folder's model computes in the job's process."""

    trial: Trial
    outcome: Outcome
    imported: set[str]
    """The modules that define the model's classes. A reader imports those, with whatever they change."""


def claim_of(
    trained: Trained,
    folder: ModelFolder,
    make_loader: Callable[[], Loader],
    pairing: Pairing,
    uses: Sequence[Use],
    way: Way,
) -> Claim:
    """Records the step's calls of a newly opened model. It raises Differs if they could not be repeated elsewhere."""
    opened, replay, phase = pairing.pairs[0].opened, trained.run.replay, trained.run.steady[-1]
    paths = {module: path for path, module in opened.named_modules()}
    calls = [(paths[pairing.counterparts[use.module]], use._replace(module=None)) for use in uses]
    dtypes = {(paths[pair.opened], place): ours.dtype for pair, place, ours, _ in paired_tensors(pairing)}
    users = {
        name: x for name, x in registry.TRANSLATIONS.items() if isinstance(x, FunctionType) and is_users_function(x)
    }
    imported = {kind.__module__ for module in paths for kind in type(module).__mro__}

    def elements_of(tensor: torch.Tensor, shows_batch: bool) -> np.ndarray | None:
        if tensor.is_floating_point() and tensor.ndim and not shows_batch:
            return None
        if (value := replay.value(tensor)).is_known:
            return values.contents(value)
        return replay.layout.in_first_batch(value) if shows_batch and replay.layout else None

    for shows_batch in (False, True):  # A library may look at what all batches have in common.
        try:
            with trained.run.resumed(phase):
                code, elements = list[Any](), partial(elements_of, shows_batch=shows_batch)
                pickles = [pickled(each, code, elements) for each in (make_loader(), calls)]
            trial = Trial(folder, pickles[0], pickles[1], way, dtypes, code, users)
            return Claim(trial, outcome_of(trial), imported)
        except Exception as error:
            failure = error
    raise Differs.of_error("the step's calls of it cannot be repeated in a fresh process", failure) from failure


@contextlib.contextmanager
def confirming(modules: Sequence[Any], namespaces: Collection[dict[str, Any]]) -> Iterator[list[Claim]]:
    """Yields a list for claims about a model, and then raises Differs unless a fresh process agrees with each.

    `namespaces` are the globals of the job's code. For a new model, that process does its imports during the block.
    """
    claims, kinds = list[Claim](), sorted({f"{type(x).__module__}.{type(x).__name__}" for x in modules})
    libraries = [name for name in _SLOW_IMPORTS if any(each.startswith(name.partition(".")[0] + ".") for each in kinds)]
    model_key = xxhash.xxh3_128_hexdigest(repr((own_build(), sys.prefix, kinds)).encode())
    with contextlib.ExitStack() as stack:
        child = cache(lambda: stack.enter_context(fresh_process()))
        with contextlib.ExitStack() as importing:
            if libraries and not _is_noted(model_key):
                imports = partial(child().call, partial(_import, libraries))
                importing.callback(in_background(imports, "mc-imports").exception)
            yield claims
        for claim in claims:
            if not _is_noted(_key(claim)):
                _confirm(claim, namespaces, child())
                _note(_key(claim))
        if claims:
            _note(model_key)


def _import(names: Sequence[str]) -> None:
    for name in names:
        importlib.import_module(name)


def _confirm(claim: Claim, namespaces: Collection[dict[str, Any]], child: Child) -> None:
    try:
        message = _for_another_process(claim, namespaces)
        results, calls = child.call(partial(_outcome_here, message, Surroundings.here()))
    except Exception as error:
        raise Differs.of_error("a fresh process, without this job's code, cannot open it", error) from error
    if results != claim.outcome.results:
        first = next((x for key, x in claim.outcome.calls.items() if x.routine and key not in calls), None)
        raise Differs(f"it would lack a change that this job has made to a library{line_of(first)}")


@contextlib.contextmanager
def fresh_process() -> Iterator[Child]:
    """Yields a process that has run none of the job's code."""
    with contextlib.closing(Child(Surroundings.here())) as child:
        yield child


def _is_noted(key: str) -> bool:
    """Tells whether an earlier command has got the same answer, which saves a fresh process's imports."""
    with contextlib.suppress(OSError):
        return (cache_folder("exports") / key).lstat().st_uid == os.getuid()
    return False


def _note(key: str) -> None:
    with contextlib.suppress(OSError):
        write_cached(cache_folder("exports") / key, b"")


def _key(claim: Claim) -> str:
    trial, libraries = claim.trial, ("torch", *MODEL_LIBRARIES)
    versions = [getattr(sys.modules.get(name), "__version__", None) for name in libraries]
    files = [getattr(sys.modules.get(name), "__file__", None) for name in sorted(claim.imported)]
    edits = [os.stat(file).st_mtime_ns for file in files if file and os.path.exists(file)]
    names = [(each.__module__, each.__qualname__) for each in trial.code]
    parts = own_build(), sys.prefix, versions, edits, names, trial[:5], claim.outcome.results
    return xxhash.xxh3_128_hexdigest(repr(parts).encode())


def _for_another_process(claim: Claim, namespaces: Collection[dict[str, Any]]) -> bytes:
    """Pickles a trial. The user's code goes as it is, but for a module of the model's that a reader can import."""
    with contextlib.ExitStack() as stack:
        for name, variables in loaded_namespaces().items():
            if is_users_file(variables.get("__file__")) and variables.get("__name__") == name:
                is_jobs = any(variables is each for each in namespaces)
                is_found = importlib.machinery.PathFinder.find_spec(name.partition(".")[0])
                if is_jobs or not (is_found and any(f"{x}.".startswith(f"{name}.") for x in claim.imported)):
                    cloudpickle.register_pickle_by_value(sys.modules[name])
                    stack.callback(cloudpickle.unregister_pickle_by_value, sys.modules[name])
        return cloudpickle.dumps(claim.trial)  # type: ignore[no-any-return]


def _outcome_here(message: bytes, surroundings: Surroundings) -> tuple[list[int], set[int]]:
    """Runs in the fresh process."""
    os.chdir(surroundings.directory)
    surroundings.enter()
    trial: Trial = pickle.loads(message)
    for name, function in trial.translations.items():
        registry.translation(name)(function)
    outcome = outcome_of(trial)
    return outcome.results, set(outcome.calls)
