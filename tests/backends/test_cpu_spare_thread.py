"""Which thread does which part of a matmul depends on timing, and must change no bit."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut import _kernels
from meshcut.backends.native import device
from meshcut.backends.native.transport.transport import Transport
from tests.support import one_device

ENOUGH_TASKS = 300
MOST_CALLS = 3000


def cases() -> dict:
    rng = np.random.default_rng(0)

    def normal(*shape, scale=1.0, dtype=np.float32):
        return (scale * rng.standard_normal(shape)).astype(dtype)

    def convolve(image, kernel):
        return jax.lax.conv_general_dilated(image, kernel, (1, 1), "SAME", dimension_numbers=("NHWC", "HWIO", "NHWC"))

    return {
        "several runs of depth, and ragged edges": (jnp.matmul, normal(701, 1100), normal(1100, 603)),
        "a transposed left, added to an array": (lambda a, b: b[:400] + a.T @ b, normal(900, 400), normal(900, 500)),
        "many small items": (jnp.matmul, normal(900, 40, 64), normal(900, 64, 70)),
        "rounded once, in bands": (jnp.matmul, *(normal(*s, dtype=jnp.bfloat16) for s in ((1210, 700), (700, 500)))),
        "subnormal results": (jnp.matmul, normal(600, 500, scale=1e-20), normal(500, 600, scale=1e-19)),
        "a convolution": (convolve, normal(8, 30, 30, 64), normal(3, 3, 64, 96)),
        "groups of rows": (jax.lax.ragged_dot, normal(1500, 400), normal(3, 400, 400), np.array([700, 0, 799], "i4")),
    }


def differences(table_path: str) -> list[str]:
    def compiled(function, *arguments):
        executable = one_device.compile_local(lambda *given: [function(*given)], arguments)
        on_device = one_device.device_for(one_device.bundle_of(call=executable))
        blocks = [on_device.put(array) for array in arguments]
        return lambda: on_device.view(on_device.call("call", blocks)[0]).tobytes()

    calls = {name: compiled(*case) for name, case in cases().items()}
    alone = {name: call() for name, call in calls.items()}
    device.share_cores(table_path, Transport(b"secret" * 6, machine="here"))
    found = []
    for name, call in calls.items():
        enough = _kernels.spared_tasks() + ENOUGH_TASKS
        for _ in range(MOST_CALLS):
            if call() != alone[name]:
                found.append(f"{name}: other bits")
                break
            if _kernels.spared_tasks() >= enough:
                break
        else:
            found.append(f"{name}: the spare thread took no part")
    return found


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="there is no core to borrow")
def test_a_borrowed_core_changes_no_bit(tmp_path):
    (table := tmp_path / "cores").touch()
    # A process keeps its spare thread for good.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        assert pool.submit(differences, str(table)).result() == []
