"""A job whose state is the sum of its batches, and whose data loader misbehaves on request at batch 5."""

import ctypes
import os
import signal
import time

import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut

TROUBLES = {
    "none": lambda: None,
    "stalls": lambda: time.sleep(3600),
    "crashes": lambda: os.kill(os.getpid(), signal.SIGSEGV),
    "holds_the_interpreter_lock": lambda: ctypes.PyDLL(None).sleep(7),
}


def build(mesh, trouble="none", first="0"):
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
