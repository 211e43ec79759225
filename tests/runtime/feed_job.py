"""A job on a packed mixture of token files and a stream. Its state is a hash of every batch that it has had."""

import contextlib
import json
import os
import time
from pathlib import Path

import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.data import Feed, Stream, TokenFiles
from meshcut.data.reading import Through


class Documents:
    """Has a state, as Hugging Face's streams do."""

    def __init__(self, lane: int, first: int) -> None:
        self.lane, self.first, self.next = lane, first, 0

    def __iter__(self):
        while self.next < 300:
            self.next += 1
            start = self.first + 10_000 * self.lane + 20 * self.next
            yield {"input_ids": list(range(start, start + 1 + self.next % 13))}

    def state_dict(self):
        return {"next": self.next}

    def load_state_dict(self, state):
        self.next = state["next"]


def feed(stages: str, first: str = "100000") -> Feed:
    """`stages` is JSON, which maps the number of a batch to the stream's weight, the batch size and the length."""
    given = {int(number): each for number, each in json.loads(stages).items()}
    web = TokenFiles(Path(os.environ["TOKENS"]), separator=7, seed=None)
    code = Stream(lambda lane, lanes: Documents(lane, int(first)), lanes=4, shuffle=True, window=40)
    weights = {number: {"web": 1, "code": each[0]} for number, each in given.items()}
    sizes, lengths = ({number: each[at] for number, each in given.items()} for at in (1, 2))
    return Feed({"web": web, "code": code}, weights, sizes, lengths)


def _gated(batch, number):
    """The file "gate" beside the tokens holds back the batch whose number it has, so that a fault comes before it."""
    gate = Path(os.environ["TOKENS"]).with_name("gate")
    with contextlib.suppress(FileNotFoundError):
        while gate.read_text() == str(number):
            time.sleep(0.02)
    return batch(number)


def build(mesh, stages, first="100000"):
    def step(total, batch):
        weights = jnp.arange(1, batch["inputs"].size + 1, dtype=jnp.uint32).reshape(batch["inputs"].shape)
        rows = (batch["inputs"] + 3 * batch["targets"] + 5 * batch["segments"] + 7 * batch["positions"]).astype(
            "uint32"
        )
        return 31 * total + (rows * weights).sum(), {"inputs": batch["inputs"]}

    valid = meshcut.Evaluation(
        lambda total, x: {"total": meshcut.Max(total % 1000 + x.sum())}, [np.zeros(4, np.uint32)]
    )
    given, rules = feed(stages, first), {"": P("data")}
    return meshcut.Job(
        mesh,
        lambda key: jnp.uint32(0),
        Through(given, lambda n: _gated(given, n)),
        step,
        {},
        rules,
        evaluations={"v": valid},
    )
