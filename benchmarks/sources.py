"""Times Meshcut's sources beside the library's own loop over the same data, and times a late resume.

    python benchmarks/sources.py [CASE ...] [--repeats 3]

Meshcut's side makes every row of each batch, as one machine would, and records its place. The two take turns.
"""

import argparse
import itertools
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import cache
from typing import Any

import datasets
import grain
import numpy as np
import torch
from torch.utils import data

from meshcut.data.cursor import Cursor
from meshcut.data.feed import Feed
from meshcut.data.for_jax import as_batch_function
from meshcut.data.nests import map_nests
from meshcut.data.reading import Reading

BATCH, WORKERS, SECONDS = 64, 3, 3.0
FOLDER = tempfile.TemporaryDirectory()


class Images(data.Dataset):
    """Crops, flips and normalises at random."""

    pixels = torch.randint(256, (64, 3, 256, 256), dtype=torch.uint8)

    def __len__(self) -> int:
        return 100_000

    def __getitem__(self, index: int) -> tuple[torch.Tensor, int]:
        top, left = torch.randint(96, (2,)).tolist()
        crop = self.pixels[index % 64, None, :, top : top + 160, left : left + 160].float()
        image = torch.nn.functional.interpolate(crop, 112, mode="bilinear", antialias=True)[0]
        return (image.flip(2) if torch.rand(()) < 0.5 else image) / 255 - 0.5, index % 10


@cache
def texts() -> datasets.Dataset:
    words = np.random.default_rng(0).zipf(1.3, (200_000, 60)) % 30_000
    return datasets.Dataset.from_dict({"text": [" ".join(map(str, row)) for row in words.tolist()]})


def tokenize(row: dict[str, Any]) -> dict[str, Any]:
    return {"input_ids": [int(word) for word in row["text"].split()]}


def pad(rows: list[dict[str, Any]]) -> dict[str, torch.Tensor]:
    return {"input_ids": torch.tensor([(tokenize(row)["input_ids"] + [0] * 128)[:128] for row in rows])}


@cache
def shards() -> str:
    for number in range(8):
        texts().shard(8, number).to_parquet(f"{FOLDER.name}/{number}.parquet", batch_size=1000)
    return f"{FOLDER.name}/*.parquet"


def stream() -> datasets.IterableDataset:
    rows = datasets.load_dataset("parquet", data_files=shards(), split="train", streaming=True)
    return rows.shuffle(seed=0, buffer_size=1000)


def tensors() -> data.DataLoader:
    return data.DataLoader(data.TensorDataset(torch.randn(200_000, 32), torch.arange(200_000)), BATCH, shuffle=True)


def table() -> data.DataLoader:
    ids = datasets.Dataset.from_dict({"input_ids": np.arange(50_000 * 128).reshape(-1, 128)})
    return data.DataLoader(ids.with_format("torch"), BATCH, shuffle=True)


def pipeline() -> Any:
    rows = grain.MapDataset.range(10**6).shuffle(seed=0).map(lambda number: {"input_ids": np.arange(128) + number})
    return rows.to_iter_dataset(grain.ReadOptions(0, 0)).batch(BATCH)


def of_stream() -> tuple[Any, Any]:
    rows = stream().map(tokenize, remove_columns="text")
    return data.DataLoader(rows, BATCH, collate_fn=lambda some: np.array([row["input_ids"] for row in some])), Feed(
        rows, batch_size=BATCH
    )


def twice(make: Callable[[], Any]) -> Callable[[], tuple[Any, Any]]:
    return lambda: (make(), make())


CASES: dict[str, Callable[[], tuple[Any, Any]]] = {
    "tensors": twice(tensors),
    "images": twice(lambda: data.DataLoader(Images(), BATCH, shuffle=True)),
    "images-workers": twice(lambda: data.DataLoader(Images(), BATCH, shuffle=True, num_workers=WORKERS)),
    "collator-workers": twice(lambda: data.DataLoader(texts(), BATCH, True, collate_fn=pad, num_workers=WORKERS)),
    "table": twice(table),
    "stream": of_stream,
    "stream-workers": twice(lambda: data.DataLoader(stream(), BATCH, collate_fn=pad, num_workers=WORKERS)),
    "grain": twice(pipeline),
}
"""Each gives the library's own batches, and what Meshcut is given."""


def places(given: Any, cursor: Cursor, first: int = 0) -> Iterator[Cursor]:
    """Makes batches as a loader does, and yields the place after each."""
    batch = as_batch_function(given)
    reading = Reading(batch, cursor)
    for number in itertools.count(first):
        with reading.batch(number) as made:
            map_nests(np.asarray, batch(number))
        cursor = cursor.after([made.reached()])
        yield cursor


def examples_a_second(batches: Iterator[Any]) -> float:
    for _ in range(2 * WORKERS + 2):
        next(batches)
    began, count = time.perf_counter(), 0
    while time.perf_counter() - began < SECONDS:
        count += next(batches) is not None
    return count * BATCH / (time.perf_counter() - began)


def late_resume(steps: int) -> None:
    began = time.perf_counter()
    *_, cursor = itertools.islice(places(of_stream()[1], Cursor()), steps)
    read = time.perf_counter()
    next(places(of_stream()[1], cursor, steps))
    print(f"resume of the stream after {steps * BATCH:,} examples: {time.perf_counter() - read:.2f} s", end="")
    print(f"; reading them took {read - began:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=[*CASES, "resume"])
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    torch.set_num_threads(1)
    datasets.disable_progress_bars()
    for name in options.cases:
        if name == "resume":
            late_resume(10)
            late_resume(3000)
            continue
        theirs, ours = [], []
        for _ in range(options.repeats):
            own, given = CASES[name]()
            theirs.append(examples_a_second(itertools.chain.from_iterable(itertools.repeat(own))))
            ours.append(examples_a_second(places(given, Cursor())))
        own_rates, our_rates = (" ".join(f"{rate:,.0f}" for rate in rates) for rates in (theirs, ours))
        ratio = statistics.median(ours) / statistics.median(theirs)
        print(f"{name}: examples/s, library {own_rates}; Meshcut {our_rates}; ratio {ratio:.2f}", flush=True)


if __name__ == "__main__":
    main()
