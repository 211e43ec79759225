"""Draws histories of resumes, forks and changes of the data. Each example comes once a pass, or they are refused."""

import contextlib
import copy
import random
from collections import UserDict
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import meshcut
from meshcut.data import Examples, Rows, Schedule, Stream, TokenFiles
from meshcut.errors import BadInput
from tests.support.places import PaperRun

KINDS = ("tokens", "unshuffled tokens", "array", "grain", "stream", "stream of mappings")
LENGTHS = (53, 59, 61, 67, 71, 73)
"""The examples of corpus k are the numbers from 1000 * k on."""


class Endless:
    def __init__(self, examples, size, container):
        self.examples, self.size, self.container = examples, size, container

    def __iter__(self):
        for first in range(0, 10**9, self.size):
            yield self.container(inputs=self.examples.take(range(first, first + self.size), mode="wrap"))


def source(folder, corpus: int, size: int):
    """Returns a function from the number of a call to its examples."""
    kind, examples = KINDS[corpus], np.arange(LENGTHS[corpus], dtype=np.int32) + 1000 * corpus
    if kind == "array":
        return Examples(examples, size)
    if kind == "grain":
        return Examples(pytest.importorskip("grain").MapDataset.source(examples).shuffle(seed=0).repeat(), size)
    if "tokens" in kind:
        if not (path := folder / f"{corpus}.npy").exists():
            np.save(path, np.append(examples, 0))
        made = TokenFiles(path, size, 1, seed=0 if kind == "tokens" else None)
    else:
        made = Stream(Endless(examples, size, dict if kind == "stream" else UserDict))
    return made


def rows(batch) -> np.ndarray:
    return np.ravel(batch if hasattr(batch, "shape") else batch["inputs"])


def odd_forms(draws: random.Random, folder, corpora: list[int], sources: list, size: int) -> dict:
    """Returns more shapes of `batch`, most of which have once been placed wrongly."""
    one, other = sources[:2]
    picks = np.random.default_rng(draws.getrandbits(32)).random(3000) < 0.3
    counts = np.cumsum(picks) - picks

    def with_noise(n):
        return {"inputs": rows(one(n)), "noise": np.random.default_rng(n).random(size)}

    def with_labels(n):
        return {"inputs": rows(array(n)), "labels": 2000 + (n * size + np.arange(size)) % LENGTHS[2]}

    def in_rows(n):
        return Rows((size,), "int32", lambda row: rows(one(n))[row])

    def with_a_fixed_call(n):
        return rows(one(n)) + 0 * rows(one(0))

    array = source(folder, KINDS.index("array"), size)
    return {
        "noise": with_noise,
        "labels": with_labels,
        "in rows": in_rows,
        "a fixed call": with_a_fixed_call,
        "read twice": lambda n: np.maximum(rows(one(n)), rows(one(np.int64(n)))),
        "backwards": lambda n: np.concatenate([rows(one(2 * n + 1)), rows(one(2 * n))][::-1]),
        "built each time": lambda n: source(folder, corpora[0], size)(n),
        "a long epoch": lambda n: one(n % (60_000 // size)),
        "at random": lambda n: other(counts[n]) if picks[n] else one(n - counts[n]),
        "in blocks": lambda n: sources[n // 5 % 2](n // 10 * 5 + n % 5),
        "rarer": lambda n: other(n // 29) if n % 29 == 28 else one(n - n // 29),
    }


def draw_stage(draws: random.Random, folder, is_odd: bool):
    size, corpora = draws.randint(1, 6), draws.sample(range(len(KINDS)), draws.randint(2, 3))
    sources = [source(folder, corpus, size) for corpus in corpora]
    one, count = sources[0], len(sources)

    def on_a_thread(n):
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(one, n).result()

    forms = {
        "plain": one,
        "wrapped": lambda n: rows(one(n)),
        "twice": lambda n: np.concatenate([rows(one(2 * n)), rows(one(2 * n + 1))]),
        "by turns": lambda n: sources[n % count](n // count),
        "weighted": lambda n: one(n - n // 3) if n % 3 < 2 else sources[1](n // 3),
        "joined": lambda n: np.concatenate([rows(each(n)) for each in sources]),
        "on a thread": on_a_thread,
        "rare": lambda n: sources[1](n // 11) if n % 11 == 10 else one(n - n // 11),
    }
    if is_odd:
        forms |= odd_forms(draws, folder, corpora, sources, size)
    return forms[draws.choice(["plain", "plain", *forms])]


def draw_batch(seed: int, folder, most_changes: int, is_odd: bool = False):
    """Returns a `batch` function and its changes of shape. The same seed gives another build of the same job."""
    draws = random.Random(seed)
    firsts = [0, *draws.sample(range(1, 40), draws.randint(0, most_changes))]
    stages = {first: draw_stage(draws, folder, is_odd) for first in firsts}
    batch = Schedule(stages) if firsts[1:] else stages[0]
    return batch if is_odd else lambda n: rows(batch(n)).astype(np.int32), firsts[1:]


def assert_once_a_pass(seen: list[int]) -> None:
    for corpus, length in enumerate(LENGTHS):
        taken = [each % 1000 for each in seen if each // 1000 == corpus]
        for first in range(0, len(taken), length):
            assert len(set(one_pass := taken[first : first + length])) == len(one_pass), KINDS[corpus]


def assert_in_order(seen: list[int], folder) -> None:
    assert_once_a_pass(seen)
    for corpus in range(len(KINDS)):
        taken, one_by_one = [each for each in seen if each // 1000 == corpus], source(folder, corpus, 1)
        assert taken == [rows(one_by_one(n))[0] for n in range(len(taken))], KINDS[corpus]


def run_history(seed: int, folder, is_odd: bool = False) -> int:
    """Checks eight commands, and returns how many were accepted."""
    draws = random.Random(seed)
    commits = [(PaperRun(), seed, [])]
    for _ in range(8):
        run, job, seen = copy.deepcopy(draws.choice([commits[-1], commits[-1], draws.choice(commits)]))
        command = draws.choice(["resume", "fork as it is", "change", "change", "change"])
        job = draws.getrandbits(32) if command == "change" else job
        batch, changes = draw_batch(job, folder, 3, is_odd)
        with contextlib.suppress(*[BadInput] * (command == "change" or is_odd)):  # An odd stage may be refused too.
            made = run.train(batch, draws.randint(1, 12), command != "resume", shape_changes=changes)
            commits.append((run, job, seen + np.concatenate(list(map(rows, made))).tolist()))
            assert all((x["inputs"] == x["labels"]).all() for x in made if isinstance(x, dict) and "labels" in x)
        assert_in_order(commits[-1][2], folder)
    return len(commits) - 1


@pytest.mark.parametrize("seeds", [range(first, first + 20) for first in range(0, 80, 20)], ids=str)
def test_each_example_comes_once_a_pass(tmp_path, seeds):
    assert sum(run_history(seed, tmp_path) for seed in seeds) > 0.9 * 8 * len(seeds)


@pytest.mark.parametrize("seeds", [range(1000, 1010), range(1010, 1020)], ids=str)
def test_each_example_comes_once_a_pass_however_the_sources_are_called(tmp_path, seeds):
    assert sum(run_history(seed, tmp_path, is_odd=True) for seed in seeds) > 0.7 * 8 * len(seeds)


@pytest.mark.processes
@pytest.mark.parametrize("seed", [0, 1])
def test_real_runs_take_each_example_once_a_pass(tmp_path, seed):
    draws, steps, seen, run_dir = random.Random(seed), 0, {}, tmp_path / "run"

    def observe(event):
        if event["event"] == "step":
            seen[event["step"]] = np.ravel(event["metrics"]["ids"]).tolist()

    for command in ("start", "change", "resume", "fork"):
        if command != "resume":
            drawn = draws.getrandbits(32)
        batch, changes = draw_batch(drawn, tmp_path, most_changes=1)
        job = meshcut.Job(
            {"data": 1}, lambda key: 0, batch, lambda total, x: (total + x.sum(), {"ids": x}), shape_changes=changes
        )
        options = {"allow_changes": {"program", "data"}} if command == "change" else {}
        if command == "fork":
            options, run_dir = {"fork_from": run_dir}, tmp_path / "fork"
        steps += draws.randint(5, 12)
        meshcut.train(job, steps=steps, run_dir=run_dir, observers=[observe], **options)
    assert list(seen) == list(range(1, steps + 1))
    assert_in_order([each for ids in seen.values() for each in ids], tmp_path)
