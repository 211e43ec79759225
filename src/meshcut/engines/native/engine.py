"""The native engine, as the compiler sees it."""

from meshcut.engines.engine import Engine, Numerics
from meshcut.engines.native import build, memory, numerics, xla


def _warm_up(pinned: Numerics, builds: int) -> None:
    for compiler in [xla.Compiler.take(pinned) for _ in range(builds)]:
        compiler.give_back()


ENGINE = Engine(numerics.detect, _warm_up, build.start, memory.peak_bytes, memory.process_bytes)
