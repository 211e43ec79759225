"""Checks at an export that the base which an adapter names is still the one that it was trained on."""

import os
from collections import defaultdict

from meshcut.commits.records import InitialWeights, Run
from meshcut.errors import BadInput
from meshcut.job.model_folder import ModelFolder, config_hash
from meshcut.weights.loading import WeightChoice


def find_replaced_base(run: Run, folder: ModelFolder) -> str:
    """Returns a base that has other weights than the run loaded, or another config than was proved, or else ""."""
    for base in folder.named_bases:
        if folder.base_configs.get(base) not in (None, config_hash(base)):
            return base
        if (weights := run.invocation.weights) and not _has_weights(base, weights, folder.leaves):
            return base
    return ""


def _has_weights(base: str, weights: InitialWeights, exported: set[str]) -> bool:
    """If the run loaded nothing from there, a link has been changed. It must then lead to one of the run's sources."""
    by_source: dict[str, list[str]] = defaultdict(list)
    for leaf, array in (weights.absent | weights.arrays).items():
        if leaf not in exported:
            by_source[os.path.realpath(os.path.dirname(array.path))].append(leaf)
    choice, own = WeightChoice({}), by_source.get(os.path.realpath(base))
    sources = [own] if own else by_source.values()
    try:
        return not sources or any(choice.has_all(base, weights, leaves) for leaves in sources)
    except BadInput:  # It has no weights that can be read.
        return False
