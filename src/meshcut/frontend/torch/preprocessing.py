"""Finds the tokenizer, or the processor of images or sound, that goes into a model's export."""

import os
import re
import tempfile
from collections.abc import Sequence
from fnmatch import fnmatch
from pathlib import Path
from typing import Any

PREPROCESSING_FILES = (
    *("tokenizer*", "vocab*", "merges.txt", "special_tokens_map.json", "added_tokens.json", "*.model", "*.spm"),
    *("*.tiktoken", "chat_template*", "*processor_config.json"),
)
"""The files of a published model that hold its tokenizer, or its processor of images or sound."""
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
        source = _download(source, getattr(model.config, "_commit_hash", None), "")
    files = _files_in(top := Path(os.path.abspath(source)))
    nearer = (
        path.parent for path in map(Path, weights) if path.name.startswith("adapter_") or top in path.parent.parents
    )
    for folder in dict.fromkeys(nearer):
        if cached := _IN_THE_HUBS_CACHE.match(f"{folder}/"):
            _download(cached[1].replace("--", "/"), cached[2], cached[3])
        own = _files_in(folder)
        if any(name.startswith("tokenizer") for name in own):
            files = {name: content for name, content in files.items() if name.endswith("processor_config.json")}
        files |= own
    return files


def _download(repository: str, revision: str | None, subfolder: str) -> str:
    import huggingface_hub

    patterns = [subfolder + pattern for pattern in PREPROCESSING_FILES]
    return str(huggingface_hub.snapshot_download(repository, revision=revision, allow_patterns=patterns))


def _files_in(folder: Path) -> dict[str, bytes]:
    files = [path for path in sorted(folder.iterdir()) if path.is_file()]
    return {path.name: path.read_bytes() for path in files if any(fnmatch(path.name, x) for x in PREPROCESSING_FILES)}


def read_files(directory: Path) -> dict[str, bytes]:
    """Returns all the files below a directory, by their paths in it."""
    files = [path for path in sorted(directory.rglob("*")) if path.is_file()]
    return {path.relative_to(directory).as_posix(): path.read_bytes() for path in files}
