"""Finds the tokenizer, or the processor of images or sound, that goes into a model's export."""

import contextlib
import json
import os
import re
import sys
import tempfile
import traceback
from collections.abc import Iterable, Mapping, Sequence
from fnmatch import fnmatch
from pathlib import Path
from typing import Any, NamedTuple

from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.tracing.session import LEAST_DATASET
from meshcut.job.model_folder import ModelFolder
from meshcut.project.own_code import is_users_file

PREPROCESSING_FILES = (
    *("tokenizer*", "vocab*", "merges.txt", "special_tokens_map.json", "added_tokens.json", "*.model", "*.spm"),
    *("*.tiktoken", "chat_template*", "additional_chat_templates/*", "*processor_config.json"),
    *("tekken.json", "audio_tokenizer_config.json"),
)
"""The usual files of a tokenizer, or of a processor of images or sound. Their classes and code name any others."""
_CODE = re.compile(r'"(\w+)\.[A-Z]\w*"|^\s*from \.(\w+) import', re.MULTILINE)
"""A class as a config's `auto_map` names it, or an import from beside the importing file."""
_QUOTED_FILE = re.compile(r"""["']([\w.-]+\.\w+)["']""")
_IN_THE_HUBS_CACHE = re.compile(r"(.*)/models--([^/]+)/snapshots/([^/]+)/(.*)")
_GIVE_IT = "Give the job its own with tokenizer=."


class Published(NamedTuple):
    """A folder in a cache of the hub."""

    cache: str
    repository: str
    commit: str
    subfolder: str
    """It is empty, or ends with a slash."""

    @staticmethod
    def at(folder: Path) -> "Published | None":
        """Returns what a folder is a copy of, if it is in such a cache."""
        found = _IN_THE_HUBS_CACHE.match(f"{folder}/")
        return Published(found[1], found[2].replace("--", "/"), found[3], found[4]) if found else None

    @property
    def differs_from_main(self) -> bool:
        """Whether the cache knows the main branch to be at another commit."""
        main = Path(self.cache, f"models--{self.repository.replace('/', '--')}", "refs", "main")
        return main.is_file() and main.read_text().strip() != self.commit


class Preprocessing:
    """Finds the files of a job's tokenizer. `given` is its `tokenizer=`, and `roots` lead to any that its code uses.

    It is made while the job is, and notes the tokenizers in the variables of the user's code that is making the job.
    """

    def __init__(self, given: Any, roots: Mapping[str, Any]) -> None:
        self._given, self._roots = given, dict(roots)
        kind = _tokenizer_class()
        if given is None and kind:
            frames = (frame for frame, _ in traceback.walk_stack(None) if is_users_file(frame.f_code.co_filename))
            self._roots["variables"] = [
                x for frame in frames for x in frame.f_locals.values() if kind in type(x).__mro__
            ]

    def files(self, model: Any, weights: Sequence[str]) -> ModelFolder:
        """Returns a model's files, or a note on why it has none. `weights` are the files that it was loaded from."""
        if self._given is not None:
            return ModelFolder({}, _saved(self._given))
        if not (name := str(getattr(model, "name_or_path", None) or "")):
            return ModelFolder({}, {})
        top, failures = _folder_of(name, model, weights), list[str]()
        files = _published_files(top, model.config, weights, failures) if top else {}
        used = self._used(name, top) if _has_tokenizer(files) else []
        if len(changed := [each for each in used if _has_changed(each, files)]) == 1:
            return ModelFolder({}, _with_tokenizer(files, _saved(changed[0])))
        if changed:
            return _without_tokenizer(files, "the job has changed several copies of the published one")
        if top and not used and _has_tokenizer(files) and _has_grown(model.config, top):
            return _without_tokenizer(files, "the job has added tokens to the model that the published one may lack")
        if not files and (failures or not top):
            return _without_tokenizer(files, f"none is beside the weights of {name}, and the hub is out of reach")
        return ModelFolder({}, files)

    def _used(self, name: str, top: Path | None) -> list[Any]:
        """Returns the tokenizers that the job's code holds, and has loaded from the same place as a model."""
        kind = _tokenizer_class()
        found = Snapshot(self._roots, most_items=LEAST_DATASET).instances(kind) if kind else []
        return [each for each in found if each.name_or_path == name or _is_at(each.name_or_path, top)]


def _is_at(name: str, folder: Path | None) -> bool:
    return folder is not None and bool(name) and os.path.realpath(folder) == os.path.realpath(name)


def _tokenizer_class() -> type | None:
    return getattr(sys.modules.get("transformers.tokenization_utils_base"), "PreTrainedTokenizerBase", None)


def _saved(tokenizer: Any) -> dict[str, bytes]:
    with tempfile.TemporaryDirectory() as directory:
        tokenizer.save_pretrained(directory)
        return read_files(Path(directory))


def _has_changed(tokenizer: Any, files: Mapping[str, bytes]) -> bool:
    """Tells whether a tokenizer has other tokens, rules or templates than the one that some files hold."""

    def meaning(each: Any) -> Any:
        backend = json.loads(each.backend_tokenizer.to_str()) if hasattr(each, "backend_tokenizer") else {}
        stages = backend | {"padding": None, "truncation": None}  # Each call sets those.
        ends = each.num_special_tokens_to_add()
        return stages, ends, each.get_added_vocab(), len(each), each.special_tokens_map, each.chat_template

    with tempfile.TemporaryDirectory() as directory:
        write_files(Path(directory), files)
        try:
            return bool(meaning(type(tokenizer).from_pretrained(directory)) != meaning(tokenizer))
        except Exception:  # Those files are then of no use to a reader either.
            return True


def _has_grown(config: Any, published: Path) -> bool:
    """Tells whether a model has more tokens than the config in a folder gives it."""
    if not (hasattr(config, "get_text_config") and (published / "config.json").is_file()):
        return False
    sizes = [getattr(x.get_text_config(), "vocab_size", 0) for x in (config, type(config).from_pretrained(published))]
    return bool(all(sizes) and sizes[0] > sizes[1])


def _has_tokenizer(files: Iterable[str]) -> bool:
    return any(name.startswith(("tokenizer", "vocab")) for name in files)


def _with_tokenizer(files: Mapping[str, bytes], other: Mapping[str, bytes]) -> dict[str, bytes]:
    return {**{name: content for name, content in files.items() if name.endswith("processor_config.json")}, **other}


def _without_tokenizer(files: Mapping[str, bytes], reason: str) -> ModelFolder:
    note = f"The folder of --huggingface has no tokenizer, since {reason}. {_GIVE_IT}"
    return ModelFolder({}, _with_tokenizer(files, {}), notes=(note,))


def _folder_of(name: str, model: Any, weights: Sequence[str]) -> Path | None:
    """Returns the folder that a model's name stands for. The job may have chosen the cache and the revision."""
    if os.path.isdir(name):
        return Path(name).absolute()
    for folder in (folder for file in weights for folder in Path(file).parents):
        published = Published.at(folder)
        if published and published.repository == name and not published.subfolder:
            return folder
    import huggingface_hub

    commit = getattr(model.config, "_commit_hash", None)
    config = huggingface_hub.try_to_load_from_cache(name, "config.json", revision=commit)
    return Path(config).parent if isinstance(config, str) else None


def _published_files(top: Path, config: Any, weights: Sequence[str], failures: list[str]) -> dict[str, bytes]:
    """Returns the files that were published with a model. An adapter's tokenizer or a subfolder's comes first."""
    paths = map(Path, weights)
    nearer = (path.parent for path in paths if path.name.startswith("adapter_") or top in path.parent.parents)
    files: dict[str, bytes] = {}
    for folder in dict.fromkeys([top, *nearer]):
        own = _files_in(folder, config, failures)
        files = _with_tokenizer(files, own) if any(name.startswith("tokenizer") for name in own) else files | own
    return files


def _complete(folder: Path, patterns: Iterable[str], failures: list[str]) -> None:
    """Downloads the files that match, if the folder is in the hub's cache. What the job has used is there already."""
    if not (published := Published.at(folder)):
        return
    import huggingface_hub

    cache, repository, commit, subfolder = published
    try:
        patterns = [subfolder + each for each in patterns]
        huggingface_hub.snapshot_download(repository, revision=commit, cache_dir=cache, allow_patterns=patterns)
    except Exception as error:  # The hub's client raises its own errors, those of HTTP, and those of the disk.
        failures.append(str(error))


def _files_in(folder: Path, config: Any, failures: list[str]) -> dict[str, bytes]:
    """Returns the usual files, and all that those lead to."""
    files: dict[str, bytes] = {}
    wanted = asked = set(PREPROCESSING_FILES)
    while wanted:
        _complete(folder, wanted, failures)
        paths = (path for pattern in wanted for path in folder.glob(pattern) if path.is_file())
        files |= {path.relative_to(folder).as_posix(): path.read_bytes() for path in paths}
        named = _named_by_code(files) | _named_by_class(files, config) if files else set()
        wanted = {name for name in named if not any(fnmatch(name, pattern) for pattern in asked)}
        asked = asked | wanted
    return dict(sorted(files.items()))


def _named_by_code(files: dict[str, bytes]) -> set[str]:
    """Returns the modules of a tokenizer that brings its own code, and the vocabularies that they declare."""
    names: set[str] = set()
    for name, content in files.items():
        if name.endswith(".py") or (name.endswith("_config.json") and b'"auto_map"' in content):
            text = content.decode(errors="replace")
            names.update(f"{mapped or imported}.py" for mapped, imported in _CODE.findall(text))
            for declared in re.findall(r"(?i)vocab_files_names\b[^=\n]*=\s*\{([^}]*)", text):
                names.update(_QUOTED_FILE.findall(declared))
    return names


def _named_by_class(files: dict[str, bytes], config: Any) -> set[str]:
    """Returns the files that the tokenizer's class in Transformers reads."""
    import transformers
    from transformers.models.auto.tokenization_auto import TOKENIZER_MAPPING_NAMES

    stated = re.search(rb'"tokenizer_class":\s*"(\w+)"', files.get("tokenizer_config.json", b""))
    usual = getattr(config, "tokenizer_class", None) or TOKENIZER_MAPPING_NAMES.get(getattr(config, "model_type", ""))
    with contextlib.suppress(ImportError, AttributeError):  # It needs another package, or is the model's own code.
        return set(getattr(transformers, stated[1].decode() if stated else str(usual)).vocab_files_names.values())
    return set()


def read_files(directory: Path) -> dict[str, bytes]:
    """Returns all the files below a directory, by their paths in it."""
    files = [path for path in sorted(directory.rglob("*")) if path.is_file()]
    return {path.relative_to(directory).as_posix(): path.read_bytes() for path in files}


def write_files(directory: Path, files: Mapping[str, bytes]) -> None:
    """Writes files below a directory, by their paths in it."""
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)
