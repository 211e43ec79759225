"""Says which source reads each kind of data that people have. A library is imported only if the data is its own."""

import sys
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from meshcut.data.corpus import is_from_grain
from meshcut.data.examples import Examples
from meshcut.data.map_style import SeededExamples
from meshcut.data.passes import is_huggingface_stream
from meshcut.data.sources import Source
from meshcut.data.streams import GrainBatches, Stream
from meshcut.errors import BadInput


def as_source(given: Any, name: str) -> Source:
    """Returns the source of whatever the user has given a Feed under a name."""
    if isinstance(given, Source):
        return given
    if is_data_loader(given):
        return _of_loader(given, gives_batches=False)
    if is_stream(given):
        return Stream(given)
    if is_map_style(given):
        return Examples(given) if is_from_grain(given) else SeededExamples(given)
    advice = "Give a TokenFiles, an Examples, a Stream, a dataset or a DataLoader."
    if isinstance(given, Mapping) and "train" in given:
        advice = 'Give one of its splits, such as dataset["train"].'
    raise BadInput(f'The source "{name}" is a {type(given).__name__}. {advice}')


def source_of_batches(given: Any) -> Source | None:
    """Returns the source of a DataLoader's or a Grain pipeline's batches, and None for anything else."""
    if is_data_loader(given):
        return _of_loader(given, gives_batches=True)
    if is_from_grain(given) and isinstance(given, Iterable):
        return GrainBatches(given).of_batches
    return None


def eval_batches_of(loader: Any) -> Callable[[int], Any] | None:
    """Returns the `eval_batch` of a DataLoader that can skip: step n takes batch n of its first pass, which repeats."""
    if not is_data_loader(loader) or is_stream(loader.dataset):
        return None
    from meshcut.data.loader_passes import LoaderPass, has_a_length

    own = LoaderPass(loader)
    return lambda step: own.any_batch(step % max(len(loader), 1) if has_a_length(loader) else step)


def is_data_loader(given: Any) -> bool:
    return isinstance(given, _torchs("DataLoader"))


def is_stream(given: Any) -> bool:
    """Tells whether a dataset can only be iterated. Some of those have `len` and `__getitem__` all the same."""
    if is_huggingface_stream(given) or isinstance(given, _torchs("IterableDataset")):
        return True
    if is_from_grain(given) and _is_filtered(given):
        return True
    return isinstance(given, Iterable) and not isinstance(given, str | bytes | Mapping) and not is_map_style(given)


def is_map_style(given: Any) -> bool:
    return hasattr(given, "__getitem__") and hasattr(given, "__len__") and not isinstance(given, str | bytes | Mapping)


def _of_loader(loader: Any, gives_batches: bool) -> Source:
    from meshcut.data.loader_loop import LoaderLoop

    return LoaderLoop(loader, gives_batches)


def _is_filtered(dataset: Any) -> bool:
    """A filtered MapDataset has None at some indices, which only iterating it leaves out."""
    return type(dataset).__name__ == "FilterMapDataset" or any(map(_is_filtered, getattr(dataset, "parents", ())))


def _torchs(name: str) -> Any:
    return getattr(sys.modules.get("torch.utils.data"), name, ())
