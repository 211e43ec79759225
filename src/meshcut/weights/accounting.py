"""Accounts for the stored arrays that no leaf takes, since a model that lacks one of its arrays is another model."""

import re
from collections.abc import Collection, Sequence

import numpy as np

from meshcut.errors import BadInput
from meshcut.job.weights import Weights
from meshcut.weights.loading import NamedArray, WeightChoice
from meshcut.weights.weight_files import StoredArray, some

_SCALE = re.compile(r"scale|absmax|scb|zero_point|qzeros", re.IGNORECASE)


def refuse_unscaled_codes(choice: WeightChoice) -> None:
    """Refuses a quantized array if none of the scales beside it is loaded, even if the user has ignored those."""
    loaded = {found.location for found in choice.paired}
    codes = [found for found in choice.paired if _is_narrow(found.array) and not _SCALE.search(_split(found.name)[1])]
    scales: dict[tuple[str, str], list[NamedArray]] = {}
    for source in {found.source.path: found.source for found in codes}.values():
        for name, array in choice.stored(source).items():
            module, own_name = _split(name)
            if _SCALE.search(own_name):
                scales.setdefault((source.path, module), []).append(NamedArray(source, name, array))
    for found in codes:
        module, own_name = _split(found.name)
        beside = scales.get((found.source.path, module), [])
        beside = [scale for scale in beside if own_name in _split(scale.name)[1]] or beside
        if beside and not any(scale.location in loaded for scale in beside):
            raise BadInput(
                f"{found} is quantized: its {found.array.dtype} codes mean nothing without {beside[0].name}, which "
                "the job does not load. Load a model that is not quantized, or give the state leaves for the scales."
            )


def refuse_unused(choice: WeightChoice, unloaded_weights: Sequence[str]) -> None:
    """Refuses an array that is neither loaded nor ignored by name, unless the job can lose nothing by that.

    While a weight of the job is left to `init`, any such array may have been meant for it. While codes of 8 bits are
    loaded, any may be their scale.
    """
    wanted = {choice.leaves[leaf].shape for leaf in unloaded_weights}
    unused = [found for found in choice.unused() if found.array.shape in wanted or not _is_mask(found.array)]
    if not unloaded_weights and not any(_is_narrow(found.array) for found in choice.paired):
        parts = {(found.source.path, _top(found.name)) for found in choice.paired}
        modules = {(found.source.path, _split(found.name)[0]) for found in choice.paired}
        sources = {found.source.path: found.source for found in unused}
        excerpted = {path for path, source in sources.items() if _is_excerpted(source, choice)}
        unused = [
            found
            for found in unused
            if found.source.path not in excerpted or (found.source.path, _split(found.name)[0]) in modules
            if not _is_needless(found, choice, parts)
        ]
    if not unused:
        return
    fitting = ((found, leaf) for found in unused for leaf in unloaded_weights if found.fits(choice.leaves[leaf]))
    first, leaf = next(fitting, (unused[0], None))
    pattern = f"^{re.escape(first.name)}$"
    others = [found.name for found in unused if found is not first]
    rest = f"Other arrays are unused too: {some(others)}. " if others else ""
    if leaf:
        raise BadInput(
            f"{first} is the name of no leaf, but it has the shape of {leaf}, which would start from `init`. {rest}"
            f"If that is its leaf, add --rename '{pattern}={leaf.removeprefix(first.source.prefix + '/')}'. "
            f"If it is not, add --ignore-weights '{pattern}'."
        )
    raise BadInput(
        f"{first} is the name of no leaf, so the job would start without it. {rest}If the job has it under another "
        f"name, add --rename. If the job does not need it, add --ignore-weights '{pattern}', or a wider pattern."
    )


def _is_excerpted(source: Weights, choice: WeightChoice) -> bool:
    """Tells whether nobody could take the job for this model. One that only has fewer layers takes every kind."""
    taken, stored = {found.name for found in choice.paired if found.source.path == source.path}, choice.stored(source)
    kinds_taken, kinds = ({re.sub(r"[0-9]+", "", name) for name in names} for names in (taken, stored))
    return 10 * len(taken) < len(stored) and 4 * len(kinds_taken) < len(kinds)


def _is_needless(found: NamedArray, choice: WeightChoice, loaded_parts: Collection[tuple[str, str]]) -> bool:
    """Tells whether an array is a second copy of a loaded one, or unlike the job in both place and shape."""
    shape = found.array.shape
    if (found.source.path, _top(found.name)) in loaded_parts:
        return False
    if all(leaf.shape not in (shape, shape[::-1]) for leaf in choice.leaves.values()):
        return True
    alike = [other for other in choice.paired if other.array.shape == shape]
    return len({other.location for other in alike}) == 1 and found.agrees_with(alike[0])


def _is_mask(array: StoredArray) -> bool:
    is_table = len(array.shape) > 1 and "unknown" not in array.dtype
    return is_table and all(
        ((values := np.frombuffer(piece, array.dtype)) == (values != 0)).all() for piece in array.pieces()
    )


def _is_narrow(array: StoredArray) -> bool:
    return bool(re.match(r"u?int[248]$|float[468]_", array.dtype))


def _split(name: str) -> tuple[str, str]:
    """Returns the module that an array is in, and its own name there."""
    module, _, own_name = name.replace("/", ".").rpartition(".")
    return module, own_name


def _top(name: str) -> str:
    return _split(name)[0].partition(".")[0]
