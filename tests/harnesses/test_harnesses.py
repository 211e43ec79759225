"""A seeded share of JAX's primitive harnesses. `python -m tests.harnesses` runs all of them."""

import itertools
import random

import pytest

from meshcut.rules import ShardInfo
from tests.harnesses.splitting import all_harnesses, check

SHARDS = 8
"""The share is cut into this many tests, so that it runs in parallel without listing the harnesses at collection."""

pytestmark = pytest.mark.filterwarnings("ignore")  # Some harnesses provoke JAX's warnings on purpose.


def one_of_each_group(seed):
    """Draws one harness from each group. A group is usually all the harnesses of one primitive."""
    harnesses, rng = all_harnesses(), random.Random(seed)
    names = sorted(harnesses, key=lambda name: harnesses[name].group_name)
    return [rng.choice(list(group)) for _, group in itertools.groupby(names, lambda name: harnesses[name].group_name)]


@pytest.mark.parametrize("shard", range(SHARDS))
def test_a_share_of_the_harnesses_agrees_with_one_device(shard):
    for index, name in enumerate(one_of_each_group(seed=0)[shard::SHARDS]):
        check(name, special=index % 2 == 1)


def test_the_harnesses_are_really_split(monkeypatch):
    """If the operands were gathered first, leaving padding unmasked would do no harm."""
    name = next(name for name in all_harnesses() if name.startswith("reduce_sum") and "float32" in name)
    check(name)
    monkeypatch.setattr(ShardInfo, "mask", lambda _, block, *args: block)
    with pytest.raises(AssertionError):
        check(name)
