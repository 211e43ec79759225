"""Finds a folder that opens as one model which saves itself, by trying drafts from the smallest and most usual on."""

import contextlib
import os
from collections.abc import Callable, Iterator
from functools import partial, reduce
from pathlib import Path
from typing import Any, NamedTuple

import torch
from msgspec.structs import replace

from meshcut.frontend.torch.exports import adapters
from meshcut.frontend.torch.exports.elsewhere import Claim, claim_of
from meshcut.frontend.torch.exports.folder import Layout, saved_folder
from meshcut.frontend.torch.exports.opening import AdaptedLoader, Loader, loader_of, open_draft
from meshcut.frontend.torch.exports.operations import compare_operations
from meshcut.frontend.torch.exports.pairs import WRAPPED, Pairing, pytorchs_wrappers, taken_off
from meshcut.frontend.torch.exports.preprocessing import Published
from meshcut.frontend.torch.exports.proof import Rounds, compare_configs, compare_tensors, paired_tensors
from meshcut.frontend.torch.exports.trained import Differs, Trained
from meshcut.job.model_folder import ModelFolder
from meshcut.project.entering import as_data

_NARROW = (torch.float16, torch.bfloat16)
"""A loader that keeps no tensor wide in float16 keeps none in bfloat16, which has the range of float32."""


class _Draft(NamedTuple):
    """The choices that make one draft of a folder."""

    is_whole: bool
    """Whether it has all the weights. Otherwise it is an adapter that names its base."""
    layout: Layout = Layout.PUBLISHED
    is_wide: bool = False
    """Whether it is opened in the widest of the model's dtypes, as when norms are trained in float32."""


class _OtherOperations(Differs):
    """The weights are right and the results are not, so no other layout of the weights would help."""


class Part:
    """A model that has `save_pretrained`. `lay_out` returns the folder of a base that has none."""

    def __init__(self, model: Any, trained: Trained, lay_out: Callable[[torch.nn.Module], ModelFolder]) -> None:
        self._model, self._trained, self._lay_out = model, trained, lay_out
        self.claim: Claim | None = None
        """What a fresh process has yet to confirm of the folder that was proved."""
        self._wrappers = pytorchs_wrappers(model)
        self._is_adapted = hasattr(model, "peft_config")
        with self._base() as base:
            self._has_loader = hasattr(type(model), "from_pretrained")
            self._source, self._published = _source_of(base, trained.files_of(base))
            dtypes = [each.dtype for each in base.parameters() if each.is_floating_point()]
        self._dtype = dtypes[0] if dtypes else None
        floats = {each.dtype for each in model.parameters() if each.is_floating_point()}
        self._widest = reduce(torch.promote_types, floats, torch.float32)

    def folder(self) -> ModelFolder:
        """Returns the first draft that is proved, or else the usual one with the way in which that differs."""
        if not self._has_loader:  # The user's own code reads it.
            return self.unproved_folder()
        # Transformers opens an adapter on the main branch, whatever revision the adapter names.
        if self._is_adapted and self._source and not (self._published and self._published.differs_from_main):
            with contextlib.suppress(Differs):
                return _keeping_buffers(self._mended(_Draft(is_whole=False)))
        failed: list[ModelFolder] = []
        for draft, folder in self._layouts():
            try:
                return self._noting_wide_arrays(self._mended(draft, folder))
            except Differs as error:
                failed.append(replace(folder, difference=str(error)))
                if isinstance(error, _OtherOperations):
                    return self._noting_wide_arrays(failed[-1])
        return self._noting_wide_arrays(failed[0])

    def unproved_folder(self) -> ModelFolder:
        """Returns what `save_pretrained` would write, with an adapter's base."""
        return next(self._layouts())[1]

    def _layouts(self) -> Iterator[tuple[_Draft, ModelFolder]]:
        """Yields each distinct way in which the whole model can be saved. If there is none, it raises why."""
        seen, errors = [], []
        for draft in (_Draft(True, layout) for layout in Layout):
            try:
                folder = self._saved(draft)
            except Exception as error:
                errors.append(error)
                continue
            if folder.weights not in seen:
                seen.append(folder.weights)
                yield draft, folder
        if not seen:
            raise errors[0]

    def _mended(self, draft: _Draft, folder: ModelFolder | None = None) -> ModelFolder:
        """Returns a draft's folder once it is proved. Wrappers are taken off, and a dtype that rounds is widened."""
        folder = folder or self._saved(draft)
        opened = open_draft(folder, lambda _: self._loader(draft))
        pairing = Pairing(self._model, opened.model)
        if new := [each for each in pairing.wrappers if each not in self._wrappers]:
            self._wrappers += new
            return self._mended(draft)
        try:
            equal = compare_tensors(self._trained, pairing, opened)
            if not draft.is_whole:
                compare_configs(*map(adapters.base_of, (self._model, opened.model)))
        except Rounds:
            if draft.is_wide:
                raise
            return self._mended(draft._replace(is_wide=True))
        except Differs:
            raise
        except Exception as error:  # The folder is then still to be had with --unproved.
            raise Differs.of_error("its weights cannot be compared", error) from error
        try:
            uses, way = compare_operations(self._trained, pairing, equal)
            self.claim = claim_of(self._trained, folder, partial(self._loader, draft), pairing, uses, way)
        except Differs as error:
            raise _OtherOperations(*error.args) from error
        return folder

    def _loader(self, draft: _Draft) -> Loader:
        """A reader chooses the dtype of a published base, and of any model of Diffusers."""
        dtype = self._widest if draft.is_wide else None if draft.is_whole else self._dtype
        if self._is_adapted:
            return AdaptedLoader(self._model, self._published, self._source, dtype)
        return loader_of(self._model, dtype)

    def _saved(self, draft: _Draft) -> ModelFolder:
        with taken_off(self._wrappers):
            if not self._is_adapted:
                return self._of_model(self._model, draft)
            folder = adapters.with_active_on_top(self._model, self._of_model(self._model, draft))
            folder = adapters.without_wrappers(folder, WRAPPED)
            if not draft.is_whole:
                return adapters.naming_base(folder, self._source, self._published and self._published.commit)
            with adapters.bare_base(self._model) as base:
                whole = self._of_model(base, draft) if hasattr(type(base), "save_pretrained") else self._lay_out(base)
            return adapters.with_base(folder, whole)

    def _of_model(self, model: Any, draft: _Draft) -> ModelFolder:
        folder = saved_folder(model, self._trained.saved_names, self._trained.needed, draft.layout)
        return folder.opening_in(_name(self._widest)) if draft.is_wide else folder

    @contextlib.contextmanager
    def _base(self) -> Iterator[Any]:
        with adapters.bare_base(self._model) if self._is_adapted else contextlib.nullcontext(self._model) as base:
            yield base

    def _noting_wide_arrays(self, folder: ModelFolder) -> ModelFolder:
        """Notes the leaves that the library would not round if it loaded the model in 16 bits, as a router's bias."""
        kept: dict[str, list[str]] = {}
        with taken_off(self._wrappers), self._base() as base:
            if not (adapters.is_from(base, "transformers") or adapters.is_from(base, "diffusers")):
                return folder
            try:
                fewest_arrays = self._of_model(base, _Draft(True, Layout.HELD))
            except RuntimeError:  # It has shared tensors that its class does not know of.
                fewest_arrays = self._of_model(base, _Draft(True, Layout.REPEATED))
            for dtype in _NARROW:
                with contextlib.suppress(Differs):  # The model cannot be opened in this dtype at all.
                    opened = open_draft(fewest_arrays, lambda _, dtype=dtype: loader_of(base, dtype))  # type: ignore[misc]
                    pairs = paired_tensors(Pairing(base, opened.model))
                    wide = (ours for _, _, ours, x in pairs if x.is_floating_point() and x.itemsize > dtype.itemsize)
                    leaves = {self._trained.names.get(id(each), "") for each in wide} & folder.leaves
                    if not leaves:
                        break
                    kept[_name(dtype)] = sorted(leaves)
        return replace(folder, never_rounded=kept)


def _keeping_buffers(adapter: ModelFolder) -> ModelFolder:
    """An adapter may hold a copy of a router. Its buffers are small, so they stay wide without a loader being asked."""
    buffers = sorted(leaf for leaf in adapter.leaves if leaf.startswith("buffers/"))
    return replace(adapter, never_rounded={_name(dtype): buffers for dtype in _NARROW if buffers})


def _source_of(base: Any, files: list[str]) -> tuple[str, Published | None]:
    """Returns the name by which a reader finds a base from any directory, and its place in the hub's cache."""
    if not hasattr(type(base), "from_pretrained"):
        return "", None
    if not adapters.is_from(base, "transformers"):  # Only Transformers keeps the whole name.
        return os.path.dirname(files[0]) if files else "", None
    name = str(base.name_or_path or "")
    if os.path.isdir(name):
        return as_data(name if os.path.isabs(name) else os.path.realpath(name)), None
    places = (Published.at(Path(file).parent) for file in files)
    return name, next((each for each in places if each and each.repository == name), None)


def _name(dtype: torch.dtype) -> str:
    return str(dtype).removeprefix("torch.")
