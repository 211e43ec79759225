"""Describes the Hugging Face folder that a run's state exports to. A run keeps this, so an export needs no job."""

import contextlib
import hashlib
import json
import os
import posixpath
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

EXACT = "exact/"
"""The prefix of the leaf that has all the bits of a 64-bit tensor, whose own leaf has 32."""
ADAPTER_CONFIG = "adapter_config.json"
"""The file in which PEFT names an adapter's base. A base that is in the folder itself has a name such as "./base"."""
DIFFUSERS_ADAPTER = "pytorch_lora_weights.safetensors"
_OF_ADAPTERS = (ADAPTER_CONFIG, DIFFUSERS_ADAPTER)
_OF_THE_LAYOUT = {
    *("base_model_name_or_path", "revision", "init_lora_weights", "layer_replication", "target_modules", "dtype"),
    *("transformers_version", "peft_version", "_diffusers_version"),
}
"""The keys of configs that say how the weights are stored, or by which library. A proof may have to change those."""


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
    metadata: dict[str, str] = {}
    """What its library writes into the header. Diffusers keeps an adapter's config there."""


class ModelFolder(msgspec.Struct, frozen=True):
    """The files of the folder, by their paths inside it."""

    weights: dict[str, WeightsFile]
    files: dict[str, bytes]
    """What does not depend on the step, such as the config and the tokenizer."""
    problem: str = ""
    """Why the model cannot be exported as a folder, if it cannot."""
    difference: str = ""
    """How the model that the folder opens as would differ from the trained one, if it would."""
    is_checked: bool = False
    """Whether the library's loader was asked for that. Releases before 0.3.0 did not ask."""
    never_rounded: dict[str, list[str]] = {}
    """For a narrow dtype, the leaves that the library keeps in float32 when it loads the model in that dtype."""
    notes: tuple[str, ...] = ()
    """What the user should know of the folder, such as why it has no tokenizer."""
    base_configs: dict[str, str] = {}
    """For each of the `named_bases`, the hash that its config had when the folder was proved."""

    def __or__(self, other: "ModelFolder") -> "ModelFolder":
        """Returns a folder with the files of both. Those of `other` count more."""
        mine, theirs = self.never_rounded, other.never_rounded
        return ModelFolder(
            self.weights | other.weights,
            self.files | other.files,
            difference=self.difference or other.difference,
            never_rounded={dtype: mine.get(dtype, []) + theirs.get(dtype, []) for dtype in mine | theirs},
            notes=tuple(dict.fromkeys(self.notes + other.notes)),
        )

    def below(self, subfolder: str) -> "ModelFolder":
        """Returns a folder that has this one inside it."""

        def moved(path: str) -> str:
            return posixpath.join(subfolder, path)

        bases = self._with_bases(lambda base: f"./{moved(base)}")
        return bases._moved(moved)

    def inside(self, subfolder: str) -> "ModelFolder":
        """Returns one of the subfolders."""
        top = f"{subfolder}/"
        return self.only(lambda path: path.startswith(top))._moved(lambda path: path.removeprefix(top))

    def only(self, is_kept: Callable[[str], bool]) -> "ModelFolder":
        """Returns a folder with the files at some of the paths."""
        weights = {path: file for path, file in self.weights.items() if is_kept(path)}
        return replace(self, weights=weights, files={path: data for path, data in self.files.items() if is_kept(path)})

    def _moved(self, move: Callable[[str], str]) -> "ModelFolder":
        weights = {move(path): file for path, file in self.weights.items()}
        return replace(self, weights=weights, files={move(path): data for path, data in self.files.items()})

    def placed_at(self, path: Path) -> "ModelFolder":
        """Gives an adapter the full path of a base in the folder, since PEFT looks from the working directory."""
        return self._with_bases(lambda base: str(path.resolve() / base))

    def _with_bases(self, rename: Callable[[str], str]) -> "ModelFolder":
        files = dict(self.files)
        for name in (name for name in self.files if posixpath.basename(name) == ADAPTER_CONFIG):
            config = json.loads(files[name])
            base = config.get("base_model_name_or_path")
            if any(f"./{each}".startswith(f"{base}/") for each in self.weights):
                files[name] = json_file(config | {"base_model_name_or_path": rename(base.removeprefix("./"))})
        return replace(self, files=files)

    def opening_in(self, dtype: str) -> "ModelFolder":
        """Returns a folder whose configs make `from_pretrained` load this dtype, in each of their parts too."""

        def with_dtype(part: dict[str, object]) -> dict[str, object]:
            return part | {"dtype": dtype} if part.get("dtype") else part

        names = (name for name in self.files if posixpath.basename(name) == "config.json")
        configs = {name: json_file(json.loads(self.files[name], object_hook=with_dtype)) for name in names}
        return replace(self, files=self.files | configs)

    @property
    def refusal(self) -> str:
        """Why `export --huggingface` is refused, and what to do, or "" if it is not."""
        if self.problem or not self.difference:
            return self.problem
        return (
            f"A folder of this model would open as another one: {self.difference}.\n"
            "So `export --huggingface` is refused. Make the change in the model's config, or in a subclass that has "
            "from_pretrained. Or add --unproved to the export, and make the same change wherever you open the folder."
        )

    @property
    def leaves(self) -> set[str]:
        """The leaves of the state that the folder holds."""
        return {array.leaf for file in self.weights.values() for array in file.arrays.values()}

    @property
    def names_a_base(self) -> bool:
        """Whether it has an adapter whose base is not in the folder."""
        adapters = (Path(name).parent for name in (*self.files, *self.weights) if Path(name).name in _OF_ADAPTERS)
        bases = {parent.parent for name in self.weights for parent in Path(name).parents if parent.name == "base"}
        return any(bases.isdisjoint((top, top.parent)) for top in adapters)

    @property
    def named_bases(self) -> list[str]:
        """The directories, outside the folder, on which its adapters open. A hub's model is named by its revision."""
        configs = (json.loads(data) for name, data in self.files.items() if Path(name).name == ADAPTER_CONFIG)
        names = {config.get("base_model_name_or_path") or "" for config in configs}
        return sorted(name for name in names if os.path.isabs(name) and os.path.isdir(name))

    def has_settings_of(self, other: "ModelFolder") -> bool:
        """Returns whether it has each of the other's files, but for what describing the same model again may change."""
        return all(
            name in self.files and _settings(name, self.files[name]) == _settings(name, data)
            for name, data in other.files.items()
        )


def _settings(name: str, data: bytes) -> object:
    if not name.endswith(".json"):
        return None if Path(name).name == "README.md" else data
    with contextlib.suppress(ValueError):
        return json.loads(data, object_hook=lambda part: {key: part[key] for key in part.keys() - _OF_THE_LAYOUT})
    return data


def config_hash(base: str) -> str:
    """Returns a hash of the settings in a base's config, or "" if it has none."""
    with contextlib.suppress(OSError, TypeError):
        settings = _settings(name := "config.json", Path(base, name).read_bytes())
        return hashlib.blake2b(json.dumps(settings, sort_keys=True).encode(), digest_size=16).hexdigest()
    return ""


def json_file(content: object) -> bytes:
    """Returns a JSON file, laid out as Hugging Face's libraries do."""
    return (json.dumps(content, indent=2, sort_keys=True) + "\n").encode()


def is_in_base(base: str, file: str) -> bool:
    """Returns whether a file belongs to the base that an adapter names. One with no name is for its user to load."""
    if os.path.isdir(base):
        return Path(file).parent.resolve().is_relative_to(Path(base).resolve())
    return not base or f"/models--{base.replace('/', '--')}/" in file
