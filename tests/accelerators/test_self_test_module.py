"""The self-test, as the compiler for GPUs builds it."""

from meshcut.backends.accelerator.compiler import compile_module
from meshcut.backends.accelerator.self_test import FULL_SIZE_BYTES, self_test_module
from meshcut.hardware.catalogue import TARGETS


def test_it_compiles_and_fits_in_the_room_that_it_asks_for():
    needed_bytes, *_ = compile_module(self_test_module("cuda", is_full=True), TARGETS["h100"], 1)
    assert 0 < needed_bytes <= FULL_SIZE_BYTES
