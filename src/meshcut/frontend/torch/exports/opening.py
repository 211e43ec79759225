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
from pathlib import Path
from typing import Any, NamedTuple

import jax
import torch

from meshcut.frontend.torch.exports.adapters import adapters_of, bare_base, is_from, is_peft_model
from meshcut.frontend.torch.exports.patches import noting_users_code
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
    users_files: set[str]
    """The user's files whose code it has run."""


def open_draft(folder: ModelFolder, load: Loader) -> Opened:
    """Runs a loader on a folder whose arrays have no data. It raises Differs if the loader fails."""
    with tempfile.TemporaryDirectory(prefix="meshcut-draft-") as directory:
        top = Path(directory).resolve()
        files = _write(folder.placed_at(top), top)
        replay = Replay(jax.eval_shape(jax.random.key, 0))
        try:
            with (
                _silence(),
                jax.core.eval_context(),
                replay,
                loading_lazily(replay, (), files) as stored,
                noting_users_code() as users_files,
            ):
                model = load(top)
        except Exception as error:
            failure = Differs.of_error("its loader would fail", error)
            raise Differs(str(failure).replace(str(top), "the folder")) from error
    if not isinstance(model, torch.nn.Module):
        raise Differs(f"its loader would return a {type(model).__name__}")
    arrays = {call: files[each.path].arrays[each.name] for call, each in stored.items() if each.path in files}
    others = {call: each for call, each in stored.items() if call not in arrays}
    return Opened(model, replay, others, arrays, users_files)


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
def _silence() -> Iterator[None]:
    """A loader would tell of a folder that the user has never seen."""
    level = logging.root.manager.disable
    logging.disable(logging.CRITICAL)
    try:
        with warnings.catch_warnings(action="ignore"), contextlib.redirect_stdout(io.StringIO()):
            yield
    finally:
        logging.disable(level)


def load_model(like: Any, source: Path | str, dtype: torch.dtype | None = None, **options: Any) -> Any:
    """Calls `from_pretrained` of a model's class. By default, Transformers takes the dtype from the folder."""
    if is_from(like, "transformers"):
        for name in ("attn_implementation", "experts_implementation"):
            if (chosen := _kernels(like.config, name)) is not None:
                options[name] = chosen
        options |= {"dtype": dtype, "local_files_only": True}
    elif is_from(like, "diffusers"):
        options |= {"torch_dtype": dtype, "local_files_only": True}
    return type(like).from_pretrained(str(source), **options)


def _kernels(config: Any, name: str) -> Any:
    """Returns the library's own kernels that a config and its parts have chosen, as `from_pretrained` takes them."""
    parts = {"": config} | {key: getattr(config, key, None) for key in config.sub_configs}
    chosen = {key: getattr(part, f"_{name}", None) for key, part in parts.items()}
    chosen = {key: kernel for key, kernel in chosen.items() if kernel in _LIBRARYS_KERNELS}
    return chosen.get("") if len(parts) == 1 else chosen or None


def load_adapted(like: Any, top: Path, published: Published | None, source: str, dtype: torch.dtype | None) -> Any:
    """Opens a folder's adapters on the base that it holds or names. `source` is the base of one that names none.

    `published` is the place in the hub's cache that the job has loaded its base from, if it has.
    """
    config = json.loads((top / ADAPTER_CONFIG).read_text()) if (top / ADAPTER_CONFIG).exists() else {}
    source = str(top / "base") if (top / "base").is_dir() else config.get("base_model_name_or_path") or source
    options = {"cache_dir": published.cache} if published and not os.path.isdir(source) else {}
    (active, _), *others = adapters_of(like).items()
    if is_from(like, "transformers"):  # It finds the base by itself.
        return load_model(like, top, dtype, adapter_name=active, **options)
    with bare_base(like) as base:
        if hasattr(type(base), "from_pretrained"):
            options |= {"revision": config["revision"]} if config.get("revision") else {}
            model = load_model(base, source, dtype, **options)
        else:  # The user's own code builds it, and loads base/ into it.
            model = copy.deepcopy(base)
    if not is_peft_model(like):
        model.load_lora_adapter(str(top), weight_name=DIFFUSERS_ADAPTER, prefix=None, adapter_name=active)
        return model
    is_trainable = not like.peft_config[active].is_prompt_learning  # PEFT cannot load AdaLoRA frozen.
    model = type(like).from_pretrained(model, str(top), active, is_trainable)
    for name, folder in others:
        model.load_adapter(str(top / folder), name, is_trainable)
    return model
