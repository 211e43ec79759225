"""Executables with collectives, on a mesh of threads."""

import jax
import jax.numpy as jnp
import msgspec
import numpy as np
import pytest

from meshcut import _kernels
from meshcut.backends.executable import Leaf
from meshcut.backends.interface import DeviceFunction
from meshcut.backends.native import determinism
from meshcut.backends.native.backend import CpuBackend
from meshcut.backends.native.runner import Runner
from meshcut.backends.native.transport.transport import Aborted
from meshcut.errors import BadInput, MeshcutError
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh, Sharding, Transfer
from tests.support import one_device
from tests.support.measured_worker import measure
from tests.support.ranks import Ranks

MESH = Mesh.of({"x": 3})
SHAPE = (256, 256)


def add_ranks(backend):
    """Adds the sum of (rank + 1) over all devices to the state."""

    def step(state):
        all_reduce = Transfer(SHAPE, Sharding(((), ()), partial=MESH.sub_axes), Sharding.replicated(2))
        term = jnp.full(SHAPE, backend.rank() + 1, jnp.float32)
        _, (total,) = backend.transfer(backend.start(), [(all_reduce, term)], [])
        return [state + total]

    return step


@pytest.fixture(scope="module")
def bundle():
    state = (Leaf("state", SHAPE, "float32", Sharding.replicated(2)),)
    step = CpuBackend().build(DeviceFunction(add_ranks, state, state, 1, MESH, Target()), determinism.detect()).result()
    return msgspec.structs.replace(
        one_device.bundle_of(call=one_device.compile_local(lambda: [], [])), mesh=MESH, functions={"step": step}
    )


def step_from_zero(device: Runner) -> float:
    (state,) = device.call("step", [device.put(np.zeros(SHAPE, np.float32))])
    return float(device.view(state)[0, 0])


@pytest.mark.processes
def test_one_executable_serves_every_rank_and_survives_aborts(bundle):
    with Ranks(MESH, per_machine=2) as ranks:
        ranks.load(bundle.functions["step"].collectives)
        platform = one_device.BACKEND.platform
        devices = [Runner(bundle, transport, platform, rank) for rank, transport in enumerate(ranks.transports)]
        used_bytes = _kernels.pool_usage().used_bytes
        for _ in range(10):
            ranks.connect()
            alone = ranks.start(0, lambda *_: step_from_zero(devices[0]))
            ranks.transports[0].abort("the others never came")
            with pytest.raises(Aborted, match="the others never came"):
                alone.result(timeout=60)
        del alone
        ranks.connect()
        assert ranks.each(lambda rank, _: step_from_zero(devices[rank])) == [6, 6, 6]
        assert _kernels.pool_usage().used_bytes <= used_bytes + 4 * np.zeros(SHAPE, np.float32).nbytes


def test_donated_blocks_are_updated_in_place_and_views_are_not_copies():
    array = np.arange(1 << 16, dtype=np.float32)
    device = one_device.device_for(one_device.bundle_of(call=one_device.compile_local(lambda x: [x + 1], [array], 1)))
    block = device.put(array)
    address = device.view(block).ctypes.data
    (result,) = device.call("call", [block])
    assert device.view(result).ctypes.data == address != array.ctypes.data
    assert (array[5], device.view(result)[5]) == (5, 6)


def test_64_bits_survive_in_a_process_that_has_not_enabled_them():
    arrays = [np.array([2**53 + 1], np.int64), np.array(1 + 2**-40, np.float64)]
    with jax.enable_x64(True):
        executable = one_device.compile_local(lambda a, b: [a + 1, b * 2], arrays)
    assert [result.tolist() for result in one_device.run(executable, arrays)] == [[2**53 + 2], 2 + 2**-39]


def test_a_python_callback_is_refused():
    def function(x):
        return [jax.pure_callback(np.sin, x, x)]

    with pytest.raises(BadInput, match="calls back into Python"):
        one_device.compile_local(function, [np.ones(3, np.float32)])


def test_a_program_with_over_a_thousand_kernels_loads():
    arguments = [jax.ShapeDtypeStruct((100 + index,), jnp.float32) for index in range(1200)]
    executable = one_device.compile_local(lambda *arrays: [jnp.sin(array) for array in arrays], arguments)
    bundle = one_device.bundle_of(call=executable)
    assert measure(bundle, calls=1)["call"]["growth_bytes"] <= bundle.peak_bytes


@pytest.mark.parametrize("size", [8, 512], ids=["one task", "many"])
def test_a_halted_kernel_raises_rather_than_return_what_it_has_not_computed(size):
    square = np.ones((size, size), np.float32)
    executable = one_device.compile_local(lambda x: [x @ x], [square])
    _kernels.set_halted(True)
    try:
        with pytest.raises(MeshcutError, match="the step was aborted"):
            one_device.run(executable, [square])
    finally:
        _kernels.set_halted(False)
    assert (one_device.run(executable, [square])[0] == size).all()
