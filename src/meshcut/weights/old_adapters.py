"""Compares an adapter's base with what was loaded, for a release that described no base even if it had trained one."""

import json

import numpy as np
import xxhash

from meshcut.commits.records import InitialArray, Run
from meshcut.commits.schema import SavedLeaf
from meshcut.commits.shards.reader import Reader
from meshcut.job.model_folder import ADAPTER_CONFIG, ModelFolder
from meshcut.sharding import boxes
from meshcut.weights.selection import Selection

_PEFTS_PREFIX = "base_model."


def find_change_of_base(reader: Reader, run: Run, folder: ModelFolder) -> str:
    """Returns why the commit's base may differ from the loaded one, or "" if the checksums show that it does not."""
    if not folder.names_a_base:
        return ""
    loaded = weights.absent | weights.arrays if (weights := run.invocation.weights) else {}
    configs = (json.loads(content) for name, content in folder.files.items() if name.endswith(ADAPTER_CONFIG))
    if not loaded and not any(config.get("base_model_name_or_path") for config in configs):
        return "its base was loaded from no file"
    paths = (name.partition("/")[2] for name in folder.leaves if _PEFTS_PREFIX in name)
    models = {path.partition(_PEFTS_PREFIX)[0] + _PEFTS_PREFIX for path in paths} or {""}
    prefixes = tuple(kind + model for kind in ("params/", "buffers/") for model in models)
    state, described = Selection(reader), folder.leaves
    for leaf in (leaf for leaf in state.leaves if leaf.name.startswith(prefixes) and leaf.name not in described):
        if (array := loaded.get(leaf.name)) and np.can_cast(np.dtype(array.dtype), np.dtype(leaf.dtype)):
            if not _is_as_loaded(state, leaf, array):
                return f"the run has changed {leaf.name} of its base"
        elif leaf.name.startswith("params/") and ".original_module." not in leaf.name:  # PEFT does not use those.
            return f"no checksum shows that {leaf.name} is as in its base"
    return ""


def _is_as_loaded(state: Selection, leaf: SavedLeaf, array: InitialArray) -> bool:
    checksum = xxhash.xxh3_128()
    for _, window in state.windows(leaf):
        with np.errstate(all="ignore"):
            stored = window.astype(array.dtype)
        if boxes.raw_bytes(stored.astype(leaf.dtype)) != boxes.raw_bytes(window):
            return False
        checksum.update(boxes.raw_bytes(stored))
    return checksum.hexdigest() == array.checksum
