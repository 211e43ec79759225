"""A job whose state is the sum of its batches, and whose data loader misbehaves on request at batch 5."""

import contextlib
import ctypes
import errno
import os
import signal
import subprocess
import time
from pathlib import Path

import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


def die_once(mark: str) -> None:
    with contextlib.suppress(FileExistsError):
        Path(os.environ["MARKS"], "died").touch(exist_ok=False)
        Path(os.environ["MARKS"], mark).touch()
        os.kill(os.getpid(), signal.SIGKILL)


TROUBLES = {
    "dies_once": lambda: die_once("stale"),
    "breaks_the_loader": lambda: die_once("broken"),
    "none": lambda: None,
    "stalls": lambda: time.sleep(3600),
    "crashes": lambda: os.kill(os.getpid(), signal.SIGSEGV),
    "holds_the_interpreter_lock": lambda: ctypes.PyDLL(None).sleep(7),
}


def build(mesh, trouble="none", first="0", starts_processes=""):
    if trouble == "dies_once" and (stale := Path(os.environ["MARKS"], "stale")).exists():
        stale.unlink()
        raise OSError(errno.ESTALE, "Stale file handle")
    if trouble == "breaks_the_loader" and Path(os.environ["MARKS"], "broken").exists():
        raise OSError(errno.EIO, "Input/output error")
    if starts_processes:  # A child in a session of its own, with a child of its own.
        subprocess.Popen(["sh", "-c", "sleep 3600 & wait"], start_new_session=True)
        subprocess.run("(trap '' TERM; exec tail -f /dev/null) &", shell=True)  # A daemon that ignores SIGTERM.
    reused_buffer = np.empty(6, np.int32)

    def load(value):
        reused_buffer[:] = value
        return reused_buffer

    def batch(number):
        if number == 5:
            TROUBLES[trouble]()
        return load(int(first) + number)

    return meshcut.Job(
        mesh,
        lambda key: {"sum": jnp.zeros(6, jnp.int32)},
        batch,
        lambda state, values: ({"sum": state["sum"] + values}, {"trained_on": values[0]}),
        {"sum": P("data")},
        evaluate=lambda state, values: {"evaluated_on": values[0]},
        eval_batch=lambda step: load(1000 + step),
    )
