"""Makes workers compute wrongly on order. Python runs this file at start-up if its folder is on PYTHONPATH.

It sits below everything that Meshcut checks, and changes bits in XLA's own buffers. checker/lab/wrong_bits.py gives the
orders, and describes them.
"""

import ctypes
import json
import os
import random
import sys
import time
from pathlib import Path

ROUND_UPWARDS = {"x86_64": 0x800, "aarch64": 0x400000}


def _spoil(blocks: list, order: dict, draws: random.Random) -> None:
    buffers = [getattr(block, "buffer", block) for block in blocks]
    buffer = draws.choice([each for each in buffers if each.size and (each.dtype == "float32" or not order["nan"])])
    memory = (ctypes.c_uint8 * buffer.nbytes).from_address(buffer.unsafe_buffer_pointer())
    if order["nan"]:
        ctypes.memset(memory, 0xFF, len(memory))
    else:
        memory[draws.randrange(len(memory))] ^= 1 << draws.randrange(8)


def _make_faulty(functions_class: type, folder: Path) -> None:
    load, call = functions_class.__init__, functions_class.call
    note, draws = folder / f"{os.getpid()}.order", {}

    def faulty_load(functions, bundle, *arguments):
        functions.state_leaves = len(bundle.state)
        load(functions, bundle, *arguments)

    def faulty_call(functions, name, blocks):
        if name != "step" or not note.exists():
            return call(functions, name, blocks)
        order, leaves = json.loads(note.read_text()), functions.state_leaves
        chance = draws.setdefault(order["seed"], random.Random(order["seed"]))
        if chance.random() >= order["chance"]:
            return call(functions, name, blocks)
        with note.with_suffix(".done").open("a") as done:
            print(time.time(), file=done)
        if order["once"]:
            note.unlink()
        if order["where"] == "rounding":
            ctypes.CDLL("libm.so.6").fesetround(ROUND_UPWARDS[os.uname().machine])
        if order["where"] in ("state", "batch"):
            _spoil(blocks[:leaves] if order["where"] == "state" else blocks[leaves : leaves + 1], order, chance)
        results = call(functions, name, blocks)
        if order["where"] == "result":
            _spoil(results[:leaves], order, chance)
        return results

    functions_class.__init__, functions_class.call = faulty_load, faulty_call


def _in_new_worker() -> None:
    for module, name in (("host", "LoadedFunctions"), ("accelerator", "AcceleratorFunctions")):
        loaded = __import__(f"meshcut.backends.{module}.loaded", fromlist=[name])
        _make_faulty(getattr(loaded, name), Path(os.environ["CHECKER_WRONG_BITS"]))


if "meshcut.runtime.worker.fork_server" in sys.orig_argv:
    os.register_at_fork(after_in_child=_in_new_worker)
