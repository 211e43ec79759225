"""Describes the Hugging Face folder that a run's state exports to. A run keeps this, so an export needs no job."""

import os
from pathlib import Path

import msgspec

EXACT = "exact/"
"""The prefix of the leaf that has all the bits of a 64-bit tensor, whose own leaf has 32."""
ADAPTER_CONFIG = "adapter_config.json"
"""The file in which PEFT names an adapter's base. A base that is in the folder itself has a name such as "./base"."""


class FolderArray(msgspec.Struct, frozen=True, array_like=True):
    """One array of the folder: a box of a leaf of the state, such as one expert of a stack."""

    leaf: str
    leaf_shape: tuple[int, ...]
    box: tuple[tuple[int, int], ...]
    """The start and the stop in each of the leaf's dimensions."""
    shape: tuple[int, ...]
    """The shape under which the box's elements are written, in row-major order."""
    dtype: str


class WeightsFile(msgspec.Struct, frozen=True):
    """A safetensors file of the folder, with its arrays by name."""

    arrays: dict[str, FolderArray]
    is_sharded: bool = True
    """Whether it is written as numbered shards with an index. PEFT reads an adapter only from a single file."""


class ModelFolder(msgspec.Struct, frozen=True):
    """The files of the folder, by their paths inside it."""

    weights: dict[str, WeightsFile]
    files: dict[str, bytes]
    """What does not depend on the step, such as the config and the tokenizer."""
    problem: str = ""
    """Why the model cannot be exported as a folder, if it cannot."""

    @property
    def leaves(self) -> set[str]:
        """The leaves of the state that the folder holds."""
        return {array.leaf for file in self.weights.values() for array in file.arrays.values()}

    @property
    def names_a_base(self) -> bool:
        """Whether it has an adapter whose base is not in the folder."""
        adapters = (Path(name).parent for name in self.files if Path(name).name == ADAPTER_CONFIG)
        return any(not any(Path(name).is_relative_to(top / "base") for name in self.weights) for top in adapters)


def is_in_base(base: str, file: str) -> bool:
    """Returns whether a file belongs to the base that an adapter names. One with no name is for its user to load."""
    if os.path.isdir(base):
        return Path(file).parent.resolve().is_relative_to(Path(base).resolve())
    return not base or f"/models--{base.replace('/', '--')}/" in file
