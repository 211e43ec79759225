"""The native engine, as the compiler sees it."""

from meshcut.backends.cpu import build, determinism, memory, xla
from meshcut.backends.interface import Engine, Numerics


def _warm_up(pinned: Numerics, builds: int) -> None:
    for compiler in [xla.Compiler.take(pinned) for _ in range(builds)]:
        compiler.give_back()


ENGINE = Engine(determinism.detect, _warm_up, build.start, memory.peak_bytes, memory.process_bytes)
