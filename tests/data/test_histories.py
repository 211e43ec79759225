"""Draws histories of resumes, forks, resizes, faults and changes of the feed, and compares each with one plain run."""

import collections
import random

import numpy as np
import pytest

from meshcut.data import Examples, Feed, Stream, TokenFiles, looping
from tests.support.feeds import Counted, Forgetful, Run, assert_equal

SPAN = 100_000
"""Source k has the numbers from k * SPAN on, and each comes once in its data."""
BLOCK = 8


class World:
    """Some sources of every kind, either of examples or of documents."""

    def __init__(self, draws, folder):
        self.is_packed, self.makers, self.lanes_of = draws.random() < 0.5, {}, {}
        for number in range(draws.randint(1, 4)):
            kinds = [self._indexed, self._streamed, self._streamed, *[self._token_files] * self.is_packed]
            self.makers[f"s{number}"] = draws.choice(kinds)(draws, number, folder)

    def _records(self, draws, number):
        if not self.is_packed:
            return [np.int32(number * SPAN + at) for at in range(draws.randint(8, 400))]
        ends = np.cumsum([draws.randint(0 if at > 8 else 1, 19) for at in range(draws.randint(9, 300))])
        return [each.tolist() for each in np.split(number * SPAN + np.arange(ends[-1]), ends[:-1])]

    def _indexed(self, draws, number, folder):
        records, shuffle, lanes = self._records(draws, number), draws.random() < 0.5, draws.choice([1, 2, 4])
        if self.is_packed and shuffle:
            lanes = 1  # Each pass deals the documents anew, so several lanes have no tokens of their own to count.
        self.lanes_of[number] = self._split(records, lanes if self.is_packed else 1)
        return lambda: Examples(records, shuffle=shuffle, lanes=lanes)

    def _streamed(self, draws, number, folder):
        records, lanes = self._records(draws, number), draws.choice([1, 2, 4])
        kind, shuffle, window = draws.choice([list, Counted, Forgetful]), draws.random() < 0.5, draws.choice([5, 64])
        self.lanes_of[number] = self._split(records, lanes)
        return lambda: Stream(lambda lane, lanes: kind(records[lane::lanes]), lanes, shuffle=shuffle, window=window)

    def _token_files(self, draws, number, folder):
        tokens, seed = number * SPAN + np.arange(BLOCK * draws.randint(4, 200) + 1), draws.choice([0, 3])
        np.save(folder / f"{number}.npy", tokens.astype(np.int32))
        self.lanes_of[number] = None
        return lambda: TokenFiles(folder / f"{number}.npy", seed=seed, separator=int(tokens[5]))

    def _split(self, records, lanes):
        return [{int(x) for record in records[lane::lanes] for x in np.ravel(record)} for lane in range(lanes)]

    def draw_settings(self, draws):
        weights = {name: draws.choice([0, 0.3, 1, 7]) for name in self.makers}
        weights[draws.choice(list(weights))] += 1
        return weights, draws.choice([4, 8, 12]), draws.choice([2, 4, BLOCK])

    def builder(self, stages):
        """The last stage, which no history reaches, declares the longest length, as shuffled token files need."""
        stages = stages | {10**6: (*stages[max(stages)][:2], BLOCK)}
        weights, sizes, lengths = ({first: each[at] for first, each in stages.items()} for at in range(3))

        def build():
            sources = {name: make() for name, make in self.makers.items()}
            return Feed(sources, weights, sizes, lengths if self.is_packed else None)

        return build


@pytest.mark.parametrize("seed", range(120))
def test_a_history_equals_one_undisturbed_run(seed, tmp_path, monkeypatch):
    """A fork for each lane of each loader takes long. So some streams are read as those are that cannot be forked."""
    monkeypatch.setattr(Stream, "home", looping.Home.FORK if seed % 8 == 0 else looping.Home.HERE)
    monkeypatch.setattr(looping, "PATIENCE_S", seed % 16)
    draws = random.Random(seed)
    world, run = World(draws, tmp_path), Run(seed % 3)
    stages = written = {0: world.draw_settings(draws)}
    for _ in range(7):
        step, change = run.cursors.step, draws.choice(["none", "fork", "by hand", "scheduled"])
        if change == "by hand":  # The job is rewritten, and no longer says what its past was.
            written = {0: world.draw_settings(draws)}
            stages = {first: each for first, each in stages.items() if first < step} | {step: written[0]}
        elif change == "scheduled":
            added = {step + draws.randint(0, 6): world.draw_settings(draws)}
            stages, written = stages | added, written | added
        run = run.fork() if change == "fork" else run
        last = step + draws.randint(1, 25)
        faults = draws.sample(range(step + 1, last + 1), min(draws.randint(0, 2), last - step))
        run.train(world.builder(written), last, draws.randint(1, 4), change in ("fork", "by hand"), faults=faults)

    assert_equal(run.batches, Run(seed % 3).train(world.builder(stages), run.cursors.step).batches)
    given = np.concatenate([np.ravel(each["inputs"] if world.is_packed else each) for each in run.batches])
    counts = collections.Counter(given.tolist())
    for number, lanes in world.lanes_of.items():
        for lane in lanes or ():
            assert max(counts[each] for each in lane) - min(counts[each] for each in lane) <= 1
        if lanes is None:  # A longer length may skip the rest of a row, and no token comes twice in a pass.
            own, size = given[given // SPAN == number], len(np.load(tmp_path / f"{number}.npy")) - 1
            first_pass = own[: size - BLOCK * len(stages)] if size > BLOCK * len(stages) else []
            assert len(set(first_pass)) == len(first_pass)
