"""Which edits to a job count as edits to its `batch`."""

import numpy as np
import pytest

from meshcut.runtime.input.batch_code import hash_batch_code

JOB = '''
import dataclasses, functools, typing, numpy as np
from meshcut.data import Examples, Rows

SKIPPED, SWITCH, SCRATCH = {101, 102}, np.array([103]), "/scratch/201"
OPTIONS, MIXTURE = {"language": "104", "log_every": 202}, {"web": 105, "books": 1}

class Phase(typing.NamedTuple):
    end: int = 106
    rate: int = 203

@dataclasses.dataclass(slots=True)
class Config:
    warmup: int = 107
    eval_every: int = 204

class Dataset:
    def __len__(self): return 8
    def __getitem__(self, index): return 108

class Loader:
    def __init__(self): self.config, self.phase, self.started = Config(), Phase(), 205
    def rows(self, n, limit): return self.late(n) if n > self.config.warmup + self.phase.end else limit
    @staticmethod
    def late(n): return 109
    def step(self): return 206

@functools.cache
def helper(n, factor=110):
    """207"""
    return [factor * 111 for each in MIXTURE.values()]

def build():
    rows, examples, offset, other = functools.partial(Loader().rows, limit=112), Examples(Dataset(), 2), 113, 208
    def batch(n):  # 209
        if n in SKIPPED or n > SWITCH[0]:
            return examples(n), OPTIONS["language"], SCRATCH, corpus
        return Rows((4,), "int32", lambda row: rows(n) + helper(n) + offset + 114)
    return batch
'''


def hash_of(text, corpus=None):
    exec(text, names := {"__name__": __name__, "corpus": corpus})
    return hash_batch_code(names["build"]())


@pytest.mark.parametrize("number", range(101, 115))
def test_an_edit_that_batch_can_reach_counts(number):
    assert hash_of(JOB).with_values != hash_of(JOB.replace(str(number), "999")).with_values


@pytest.mark.parametrize("number", range(201, 210))
def test_any_other_edit_does_not(number):
    assert hash_of(JOB) == hash_of("\n" + JOB.replace(str(number), "999"))


def test_a_corpus_is_not_read_and_no_object_is_too_strange():
    class Proxy:
        def __getattribute__(self, name):
            raise RuntimeError(name)

    chain = []
    for _ in range(100_000):
        chain = [chain]
    documents = [[0] * 4000 for _ in range(100)]
    assert hash_of(JOB, documents).with_values != hash_of(JOB.replace("109", "999"), documents).with_values
    assert hash_of(JOB, [np.broadcast_to(0, 1 << 40), list(range(10**5)), Proxy(), chain, {"a": 10**5000}])
