"""Calls the collator of a `DataLoader` whose rows a Feed has mixed. The loader's own loop never sees those batches."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

from torch.utils import data as torch_data

from meshcut.data.kept_generators import Drawn, kept_by
from meshcut.data.records import detached, hash_record
from meshcut.data.seeding import seeded
from meshcut.errors import DataFault, MeshcutError


def own_collator(loader: torch_data.DataLoader[Any]) -> Callable[[Any], Any] | None:
    """Returns a loader's `collate_fn`, unless that is PyTorch's default."""
    return None if loader.collate_fn in (torch_data.default_collate, torch_data.default_convert) else loader.collate_fn


@contextlib.contextmanager
def as_data_fault(collate: Callable[[Any], Any]) -> Iterator[None]:
    """Runs a call of a collator. It would fail on the same examples again, so its error is one in the data."""
    try:
        yield
    except (OSError, MemoryError, MeshcutError, StopIteration):
        raise
    except Exception as error:
        if "shared memory" in str(error):
            raise
        advice = "Pad all examples to one shape, or give a `collate_fn` that does."
        raise DataFault(
            f"The DataLoader's collator cannot make a batch. {type(error).__name__}: {error}\n"
            + (advice if collate is torch_data.default_collate else "Correct the examples or `collate_fn`.")
        ) from error


class Collating:
    """A collator whose batch depends only on its examples and a seed."""

    def __init__(self, collate: Callable[[Any], Any]) -> None:
        self._collate = collate
        self._kept: Drawn | None = None

    def __call__(self, examples: list[Any], seed: int, sample: Callable[[], Any]) -> Any:
        with as_data_fault(self._collate):
            if self._collate is torch_data.default_collate:
                return self._collate(examples)
            self._kept = self._kept or self._generators_after_a_trial(examples, sample())
            return self._seeded(self._kept, examples, seed)

    def _seeded(self, kept: Drawn, examples: list[Any], seed: int) -> Any:
        with seeded(seed, is_apart=True), kept.restored():
            kept.seed(seed)
            return self._collate(examples)

    def _generators_after_a_trial(self, examples: list[Any], sample: Any) -> Drawn:
        """Transformers' collators make their generator in their first call, which must be the same in all processes."""
        with contextlib.suppress(Exception):
            self._seeded(Drawn(kept_by(self._collate)), [detached(sample), detached(sample)], 0)
        before = kept_by(self._collate)
        self._seeded(Drawn(before), detached(examples), 0)
        kept = kept_by(self._collate)
        Drawn([each for each in kept if all(each is not known for known in before)]).forget()
        found = Drawn(kept)
        if len({hash_record(self._seeded(found, detached(examples), 0)) for _ in range(2)}) > 1:
            raise DataFault(
                "The DataLoader's collator gives another batch each time for the same examples, so a Feed could not "
                "repeat a step. Have it draw only from generators of `random`, NumPy or PyTorch, which Meshcut seeds, "
                "and keep nothing else from call to call. Or make the loader itself the job's `batch`."
            )
        return found
