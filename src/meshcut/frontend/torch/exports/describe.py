"""Divides a job's model into the parts that save themselves, and describes the folder that holds them."""

from collections.abc import Iterable, Iterator
from functools import partial
from typing import Any

import torch
from msgspec.structs import replace

from meshcut.errors import BadInput
from meshcut.frontend.torch.exports.elsewhere import Claim, confirming
from meshcut.frontend.torch.exports.folder import state_dict_file
from meshcut.frontend.torch.exports.mending import Part
from meshcut.frontend.torch.exports.pairs import tensors_in
from meshcut.frontend.torch.exports.preprocessing import Preprocessing
from meshcut.frontend.torch.exports.trained import Differs, Trained
from meshcut.frontend.torch.recording.program import Program
from meshcut.frontend.torch.recording.wall import Wall
from meshcut.job.model_folder import ModelFolder
from meshcut.job.saved_leaves import ORIGINS, UNPROVED
from meshcut.job.user_code import user_code
from meshcut.system.garbage import without_garbage_collection

_DOING = "finding out how the model is saved"
_REMEDY = "So this run cannot be exported with --huggingface. Export it with --only ^params/, and load that."


def describe_folder(wall: Wall, program: Program, preprocessing: Preprocessing) -> ModelFolder:
    """Returns the folder of a job's model, or why it has none. Such a model can still be trained."""
    run = wall.recorded_run
    with wall.as_recorded():
        modules = list(run.recorder.session.model.modules())
        has_adapter = any(hasattr(each, "peft_config") for each in modules)
    unproved = UNPROVED.get(set)() if has_adapter else ()  # Finding those may mean reading the weights.
    folder = ModelFolder({}, {})
    try:
        with confirming(modules, run.recorder.session.code.namespaces) as claims:
            folder = _drafted(wall, program, preprocessing, unproved, claims)
            if folder.problem or folder.difference:
                claims.clear()
    except Differs as error:
        folder = replace(folder, difference=str(error))
    return folder


def require_same_folder(wall: Wall, first: Program, reshaped: Program) -> None:
    """Refuses a step for new shapes that trains a leaf which the folder takes for untrained."""
    written = reshaped.irreplaceable()[0] - first.irreplaceable()[0]
    if more := [name for name in written if name.startswith(("params/", "buffers/"))]:
        with wall.as_recorded():
            is_laid_out = any(_savable_parts(wall.recorded_run.recorder.session.model))
        if is_laid_out:
            raise BadInput(
                f"The step changes {min(more)}, which it leaves alone with the first shapes, so an export might lack "
                "it. Begin with a batch that uses the whole model, or pad all batches alike."
            )


def _drafted(
    wall: Wall, program: Program, preprocessing: Preprocessing, unproved: Iterable[str], claims: list[Claim]
) -> ModelFolder:
    try:
        with wall.as_recorded(), without_garbage_collection(), user_code(_DOING, remedy=""):
            trained = Trained(wall.recorded_run, program, ORIGINS.get({}), unproved)
            folder = _laid_out(trained.model, trained, preprocessing, claims)
    except BadInput as error:
        return ModelFolder({}, {}, f"{error}\n{_REMEDY}")
    if lacking := sorted(set(trained.needed.values()) - folder.leaves):
        more = f" and {len(lacking) - 1} more" * (len(lacking) > 1)
        problem = f"The model would be saved without {lacking[0]}{more}, which the run trains or draws at random."
        return ModelFolder({}, {}, f"{problem}\n{_REMEDY}")
    return replace(folder, is_checked=True)


def _laid_out(
    model: torch.nn.Module, trained: Trained, preprocessing: Preprocessing | None, claims: list[Claim]
) -> ModelFolder:
    """A single Hugging Face model that holds all that is needed gets the folder itself.

    Otherwise each has a subfolder, and the other modules' `state_dict` goes to the top. Without `preprocessing`, the
    model is an adapter's base, and all of it is needed. `claims` gains what a fresh process has to confirm.
    """

    def of_part(part: Any) -> ModelFolder:
        described = Part(part, trained, partial(_laid_out, trained=trained, preprocessing=None, claims=claims))
        if not preprocessing:
            return described.unproved_folder()
        folder = preprocessing.files(part, trained.files_of(part)) | described.folder()
        claims.extend(filter(None, [described.claim]))
        return folder

    parts = dict(_savable_parts(model))
    whole = [part for part in parts.values() if preprocessing and trained.needed.keys() <= tensors_in(part)]
    if len(whole) == 1:
        return of_part(whole[0])
    folder = preprocessing.files(model, []) if preprocessing and not parts else ModelFolder({}, {})
    for name, part in parts.items():
        folder |= of_part(part).below(name)
    return folder | ModelFolder(state_dict_file(model, trained.saved_names, tuple(f"{x}." for x in parts)), {})


def _savable_parts(module: torch.nn.Module, name: str = "") -> Iterator[tuple[str, Any]]:
    if hasattr(type(module), "save_pretrained"):
        yield name, module
    else:
        for key, child in module.named_children():
            yield from _savable_parts(child, f"{name}.{key}".lstrip("."))
