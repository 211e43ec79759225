"""Times a Feed: how long a late resume takes to its first step, and how fast it makes batches beside its peers.

    python benchmarks/feed.py resume      # `meshcut train` after step 10 and after step 100,000 of a stream
    python benchmarks/feed.py batches     # packed and plain mixtures on one core, against Grain

It needs meshcut[datasets,grain].
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from meshcut.data import Examples, Feed, Stream, TokenFiles
from meshcut.data.cursor import Cursor
from meshcut.data.reading import Reading

LANES, DOCUMENTS_A_LANE = 4, 120_000
JOB = """
import datasets, jax.numpy as jnp, meshcut
from meshcut.data import Feed, Stream

def build(mesh, folder):
    whole = datasets.load_dataset("json", data_files=f"{folder}/*.jsonl", split="train", streaming=True)
    whole = whole.map(lambda record: {"input_ids": list(record["text"].encode())})
    feed = Feed({"web": Stream(lambda lane, lanes: whole.shard(lanes, lane), 4, shuffle=True)}, batch_size=4, length=16)
    return meshcut.Job(mesh, lambda key: jnp.int32(0), feed, lambda total, x: (total + x["inputs"].sum(), {}))
"""


def time_resumes(folder: Path, late: int) -> None:
    """Prints the seconds from each command's start to its first step, three times in turn."""
    for lane in range(LANES):
        lines = (json.dumps({"text": f"{lane * DOCUMENTS_A_LANE + n:016}"}) + "\n" for n in range(DOCUMENTS_A_LANE))
        (folder / f"{lane}.jsonl").write_text("".join(lines))
    (job := folder / "code" / "job.py").parent.mkdir()
    job.write_text(JOB)

    def start(first: int, steps: int) -> subprocess.Popen[bytes]:
        flags = ["--mesh=data=1", f"--set=folder={folder}", f"--steps={steps}", f"--run-dir={folder}/run-{first}"]
        command = [sys.executable, "-m", "meshcut.cli", "train", str(job), *flags, "--rehearsal"]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def seconds_to_a_step(first: int, steps: int) -> float:
        """Stops the command soon after that step, since the recheck goes on to read all earlier batches."""
        with open(folder / f"run-{first}" / "events.jsonl") as events:
            events.seek(0, os.SEEK_END)
            began_at, command = time.time(), start(first, steps)
            while '"event":"step"' not in (line := events.readline()):
                assert line or command.poll() is None, "the command has failed"
                time.sleep(0 if line else 0.01)
        seconds = time.time() - began_at
        command.terminate()
        command.wait()
        return seconds

    for first in (10, late):
        assert start(first, first).wait() == 0
    for more in (1, 2, 3):
        for first in (10, late):
            print(f"the first step after {first:,}: {seconds_to_a_step(first, first + more):.1f} s", flush=True)


def batches_of(feed: Feed, rows: slice = slice(None)) -> Iterator[Any]:
    """Yields some rows of each batch as a batch loader makes them, with the report of their places."""
    reading, step = Reading(feed, Cursor()), 0
    while True:
        with reading.batch(step) as made:
            batch = {name: leaf[rows] for name, leaf in feed(step).items()}
        yield batch, made.reached()
        step += 1


def milliseconds(make: Callable[[], Iterator[Any]], count: int = 20) -> float:
    """Returns the processor time of a batch, after the first."""
    next(batches := make())
    began_at = time.process_time()
    for _ in range(count):
        next(batches)
    return (time.process_time() - began_at) / count * 1e3


def time_batches(folder: Path) -> None:
    """Prints the time of a batch of 256 rows."""
    import grain

    draws = np.random.default_rng(0)
    lengths = np.minimum(draws.lognormal(6, 1, 40_000).astype(int) + 1, 4096)
    documents = [draws.integers(1, 50_000, size, np.int32) for size in lengths]
    images = [[{"x": np.zeros((32, 32, 3), np.uint8), "y": at} for at in range(2000)] for _ in range(100)]
    np.save(folder / "tokens.npy", np.concatenate(documents).astype(np.uint16))
    options = grain.ReadOptions(num_threads=0)

    def packed(kind: Callable[[Any], Any]) -> Feed:
        stream = Stream(lambda lane, lanes: map(kind, documents[lane::lanes]), 8, shuffle=True)
        return Feed(stream, batch_size=256, length=4096)

    def packed_by_grain() -> Iterator[Any]:
        records = grain.MapDataset.source(documents).shuffle(0).repeat().map(lambda each: {"inputs": each})
        rows = grain.experimental.ConcatThenSplitIterDataset(
            records.to_iter_dataset(options), length_struct={"inputs": 4096}
        )
        return iter(rows.batch(256))

    def mixed_by_grain(count: int) -> Iterator[Any]:
        parts = [grain.MapDataset.source(each).shuffle(0).repeat() for each in images[:count]]
        return iter(grain.MapDataset.mix(parts, range(1, count + 1)).to_iter_dataset(options).batch(256))

    def mixed(count: int) -> Feed:
        sources = {str(at): Examples(each, shuffle=True) for at, each in enumerate(images[:count])}
        return Feed(sources, {name: int(name) + 1 for name in sources}, 256)

    def of_files() -> Feed:
        return Feed(TokenFiles(folder / "tokens.npy", separator=1), batch_size=256, length=4096)

    cases: dict[str, Callable[[], Iterator[Any]]] = {
        "packing arrays into 4,096 tokens": lambda: batches_of(packed(np.asarray)),
        "  an eighth of the rows": lambda: batches_of(packed(np.asarray), slice(32)),
        "  from lists, whose making counts": lambda: batches_of(packed(np.ndarray.tolist)),
        "  Grain": packed_by_grain,
        "token files with segments": lambda: batches_of(of_files()),
        "token files alone": lambda: batches_of(Feed(TokenFiles(folder / "tokens.npy", 256, 4096))),
        "mixing 2 datasets": lambda: batches_of(mixed(2)),
        "  Grain's 2": lambda: mixed_by_grain(2),
        "mixing 100 datasets": lambda: batches_of(mixed(100)),
        "  Grain's 100": lambda: mixed_by_grain(100),
    }
    for name, make in cases.items():
        print(f"{name:40} {milliseconds(make):7.1f} ms", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["resume", "batches"])
    parser.add_argument("--late", type=int, default=100_000, help="the step of the late resume")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="feed-") as scratch:
        time_resumes(Path(scratch), given.late) if given.what == "resume" else time_batches(Path(scratch))
