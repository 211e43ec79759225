"""The test by which a spare shows that its cores have recovered."""

import itertools
from types import SimpleNamespace

from meshcut.runtime.os import core_speed


def test_cores_that_take_twice_as_long_over_a_block_have_half_the_rate(monkeypatch):
    def rate(block_s: float) -> float:
        count = itertools.count(1)
        clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)

        def timed(block: bytes) -> None:
            clock.now = next(count) * block_s

        with monkeypatch.context() as patch:
            patch.setattr(core_speed, "time", clock)
            patch.setattr(core_speed, "hashlib", SimpleNamespace(sha256=timed))
            return core_speed.measure_rate(workers=1)

    assert (rate(0.125), rate(0.25)) == (8.0, 4.0)
