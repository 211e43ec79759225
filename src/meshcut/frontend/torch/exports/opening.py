"""Writes a draft of a folder without its weights, and records what the library's own loader builds from it."""

import contextlib
import copy
import io
import json
import logging
import os
import tempfile
import warnings
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import jax
import torch

from meshcut.frontend.torch.exports.adapters import adapters_of, bare_base, is_from, is_peft_model
from meshcut.frontend.torch.exports.preprocessing import Published, write_files
from meshcut.frontend.torch.exports.trained import Differs
from meshcut.frontend.torch.symbolic.values import Call
from meshcut.frontend.torch.tracing.loading import DescribedFile, Stored, loading_lazily
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.job.model_folder import ADAPTER_CONFIG, DIFFUSERS_ADAPTER, FolderArray, ModelFolder

Loader = Callable[[Path], Any]
"""Opens the folder at a path."""
_LIBRARYS_KERNELS = ("eager", "sdpa", "batched_mm", "grouped_mm")
"""Transformers saves no choice among these, since all compute the same. A kernel that the job registers may not."""


class Opened(NamedTuple):
    """What a loader has built."""

    model: Any
    replay: Replay
    stored: dict[Call, Stored]
    """The arrays that it has read from files outside the folder, such as an adapter's base."""
    arrays: dict[Call, FolderArray]
    """The arrays that it has read from the folder."""


def open_draft(folder: ModelFolder, make_loader: Callable[[Replay], Loader]) -> Opened:
    """Runs a loader on a folder whose arrays have no data. It is made in the recording. Differs says if it fails."""
    with tempfile.TemporaryDirectory(prefix="meshcut-draft-") as directory:
        top = Path(directory).resolve()
        files = _write(folder.placed_at(top), top)
        replay = Replay(jax.eval_shape(jax.random.key, 0))
        try:
            with silence(), jax.core.eval_context(), replay, loading_lazily(replay, (), files) as stored:
                model = make_loader(replay)(top)
        except Exception as error:
            failure = Differs.of_error("its loader would fail", error)
            raise Differs(str(failure).replace(str(top), "the folder")) from error
    if not isinstance(model, torch.nn.Module):
        raise Differs(f"its loader would return a {type(model).__name__}")
    arrays = {call: files[each.path].arrays[each.name] for call, each in stored.items() if each.path in files}
    others = {call: each for call, each in stored.items() if call not in arrays}
    return Opened(model, replay, others, arrays)


def _write(folder: ModelFolder, top: Path) -> dict[str, DescribedFile]:
    """Writes the files under the names that an export gives them, and returns what stands for each that has weights."""
    contents, described = dict(folder.files), {}
    for name, file in folder.weights.items():
        shard = name.replace(".safetensors", "-00001-of-00001.safetensors") if file.is_sharded else name
        contents[shard], described[str(top / shard)] = b"", DescribedFile(file.arrays, file.metadata)
        if file.is_sharded:
            index = {"metadata": {}, "weight_map": dict.fromkeys(file.arrays, Path(shard).name)}
            contents[f"{name}.index.json"] = json.dumps(index).encode()
    write_files(top, contents)
    return described


@contextlib.contextmanager
def silence() -> Iterator[None]:
    """A loader would tell of a folder that the user has never seen."""
    level = logging.root.manager.disable
    logging.disable(logging.CRITICAL)
    try:
        with warnings.catch_warnings(action="ignore"), contextlib.redirect_stdout(io.StringIO()):
            yield
    finally:
        logging.disable(level)


def loader_of(like: Any, dtype: torch.dtype | None = None) -> "partial[Any]":
    """Returns the `from_pretrained` of a model's class. By default, Transformers takes the dtype from the folder."""
    options: dict[str, Any] = {}
    if is_from(like, "transformers"):
        for name in ("attn_implementation", "experts_implementation"):
            if (chosen := _kernels(like.config, name)) is not None:
                options[name] = chosen
        options |= {"dtype": dtype, "local_files_only": True}
    elif is_from(like, "diffusers"):
        options |= {"torch_dtype": dtype, "local_files_only": True}
    return partial(_from_pretrained, type(like), **options)


def _from_pretrained(kind: Any, source: Path | str, **options: Any) -> Any:
    return kind.from_pretrained(str(source), **options)


def _kernels(config: Any, name: str) -> Any:
    """Returns the library's own kernels that a config and its parts have chosen, as `from_pretrained` takes them."""
    parts = {"": config} | {key: getattr(config, key, None) for key in config.sub_configs}
    chosen = {key: getattr(part, f"_{name}", None) for key, part in parts.items()}
    chosen = {key: kernel for key, kernel in chosen.items() if kernel in _LIBRARYS_KERNELS}
    return chosen.get("") if len(parts) == 1 else chosen or None


class AdaptedLoader:
    """Opens a folder's adapters on the base that it holds or names. It keeps no part of a model that has a loader."""

    def __init__(self, like: Any, published: Published | None, source: str, dtype: torch.dtype | None) -> None:
        """`source` is the base of a folder that names none, and `published` its place in the hub's cache, if any."""
        self._source, self._cache, self._adapters = source, published and published.cache, adapters_of(like)
        self._finds_base = is_from(like, "transformers")
        self._wrapper = type(like) if is_peft_model(like) else None
        # PEFT cannot load AdaLoRA frozen.
        self._is_trainable = not like.peft_config[next(iter(self._adapters))].is_prompt_learning
        with bare_base(like) as base:
            # Without a loader, the user's own code builds the base, and loads base/ into it.
            self._base = loader_of(base, dtype) if hasattr(type(base), "from_pretrained") else copy.deepcopy(base)

    def __call__(self, top: Path) -> Any:
        config = json.loads((top / ADAPTER_CONFIG).read_text()) if (top / ADAPTER_CONFIG).exists() else {}
        source = str(top / "base") if (top / "base").is_dir() else config.get("base_model_name_or_path") or self._source
        options = {"cache_dir": self._cache} if self._cache and not os.path.isdir(source) else {}
        (active, _), *others = self._adapters.items()
        if self._finds_base:
            return self._base(top, adapter_name=active, **options)
        options |= {"revision": config["revision"]} if config.get("revision") else {}
        model: Any = self._base(source, **options) if isinstance(self._base, partial) else self._base
        if not self._wrapper:
            model.load_lora_adapter(str(top), weight_name=DIFFUSERS_ADAPTER, prefix=None, adapter_name=active)
            return model
        model = self._wrapper.from_pretrained(model, str(top), active, self._is_trainable)
        for name, folder in others:
            model.load_adapter(str(top / folder), name, self._is_trainable)
        return model
