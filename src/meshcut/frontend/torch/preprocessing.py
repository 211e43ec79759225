"""Finds the tokenizer, or the processor of images or sound, that goes into a model's export."""

import contextlib
import os
import re
import tempfile
from collections.abc import Iterable, Sequence
from fnmatch import fnmatch
from pathlib import Path
from typing import Any

PREPROCESSING_FILES = (
    *("tokenizer*", "vocab*", "merges.txt", "special_tokens_map.json", "added_tokens.json", "*.model", "*.spm"),
    *("*.tiktoken", "chat_template*", "additional_chat_templates/*", "*processor_config.json"),
    *("tekken.json", "audio_tokenizer_config.json"),
)
"""The usual files of a tokenizer, or of a processor of images or sound. Their classes and code name any others."""
_CODE = re.compile(r'"(\w+)\.[A-Z]\w*"|^\s*from \.(\w+) import', re.MULTILINE)
"""A class as a config's `auto_map` names it, or an import from beside the importing file."""
_QUOTED_FILE = re.compile(r"""["']([\w.-]+\.\w+)["']""")
_IN_THE_HUBS_CACHE = re.compile(r".*/models--([^/]+)/snapshots/([^/]+)/(.*)")


def preprocessing_files(model: Any, weights: Sequence[str], tokenizer: Any) -> dict[str, bytes]:
    """Returns the files of the job's own tokenizer, or else of the one that was published with the model.

    `weights` are the files that the model was loaded from. An adapter's tokenizer or a subfolder's comes first.
    """
    if tokenizer is not None:
        with tempfile.TemporaryDirectory() as directory:
            tokenizer.save_pretrained(directory)
            return read_files(Path(directory))
    if not (source := getattr(model, "name_or_path", None)):
        return {}
    if not os.path.isdir(source):
        source = _download(source, getattr(model.config, "_commit_hash", None), PREPROCESSING_FILES)
    files = _files_in(top := Path(os.path.abspath(source)), model.config)
    nearer = (
        path.parent for path in map(Path, weights) if path.name.startswith("adapter_") or top in path.parent.parents
    )
    for folder in dict.fromkeys(nearer):
        _complete(folder, PREPROCESSING_FILES)
        own = _files_in(folder, model.config)
        if any(name.startswith("tokenizer") for name in own):
            files = {name: content for name, content in files.items() if name.endswith("processor_config.json")}
        files |= own
    return files


def _download(repository: str, revision: str | None, patterns: Iterable[str]) -> str:
    import huggingface_hub

    return str(huggingface_hub.snapshot_download(repository, revision=revision, allow_patterns=[*patterns]))


def _complete(folder: Path, patterns: Iterable[str]) -> None:
    """Downloads the files that match, if the folder is in the hub's cache."""
    if cached := _IN_THE_HUBS_CACHE.match(f"{folder}/"):
        _download(cached[1].replace("--", "/"), cached[2], (cached[3] + pattern for pattern in patterns))


def _files_in(folder: Path, config: Any) -> dict[str, bytes]:
    """Returns the usual files, and all that those lead to."""
    files: dict[str, bytes] = {}
    wanted = asked = set(PREPROCESSING_FILES)
    while wanted:
        paths = (path for pattern in wanted for path in folder.glob(pattern) if path.is_file())
        files |= {path.relative_to(folder).as_posix(): path.read_bytes() for path in paths}
        named = _named_by_code(files) | _named_by_class(files, config) if files else set()
        if wanted := {name for name in named if not any(fnmatch(name, pattern) for pattern in asked)}:
            asked = asked | wanted
            with contextlib.suppress(OSError):  # With no hub in reach, what the tokenizer has used is there.
                _complete(folder, wanted)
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
