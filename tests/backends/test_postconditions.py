"""A pattern that stops matching must stop the compile. Each test blinds one pattern, as a new jaxlib might."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from meshcut.backends import mlir
from meshcut.backends.assumptions import BrokenAssumption
from meshcut.backends.native import determinism, extensions
from meshcut.backends.native.hlo import ordering
from meshcut.errors import MeshcutError
from tests.support import one_device

MATRIX = jax.ShapeDtypeStruct((64, 64), jnp.float32)


def convolve(x):
    return lax.conv_general_dilated(x[None, None], x[None, None, :3, :3], (1, 1), "SAME")


BLINDED = {
    "stablehlo.dot_general": (lambda x: x @ x, "every matmul"),
    "stablehlo.convolution": (convolve, "convolution is replaced"),
    "func.call": (jax.jit(lambda x: jnp.where(x > 0, x, 1)), "call is inlined"),
    "stablehlo.optimization_barrier": (lax.optimization_barrier, "barrier is replaced"),
    "stablehlo.reduce": (jnp.sum, "taken in stages"),
    "stablehlo.reverse": (lambda x: x.astype(jnp.bfloat16)[::-1], "moved as integers"),
    "stablehlo.dynamic_slice": (lambda x: x[x[0, 0].astype(int)], "result of a dynamic slice"),
    "stablehlo.sort": (jnp.sort, "kSort only where its scratch"),
    "stablehlo.fft": (jnp.fft.fft, "kFft only where its scratch"),
}


@pytest.mark.parametrize("name", BLINDED)
def test_an_operation_that_is_no_longer_found_stops_the_compile(name, monkeypatch):
    function, complaint = BLINDED[name]
    one_device.compile_local(lambda x: [function(x)], [MATRIX])
    find = mlir.operations
    monkeypatch.setattr(mlir, "operations", lambda root, *names: find(root, *(each for each in names if each != name)))
    with pytest.raises(BrokenAssumption, match=complaint):
        one_device.compile_local(lambda x: [function(x)], [MATRIX])


def test_a_kernel_that_is_left_out_of_the_order_stops_the_compile(monkeypatch):
    monkeypatch.setattr(ordering, "ORDERED", ordering.ORDERED - {"meshcut_contract"})
    with pytest.raises(BrokenAssumption, match="meshcut_contract waits"):
        one_device.compile_local(lambda x: [x @ x, x.T @ x], [MATRIX])


def test_a_constant_in_the_code_is_counted():
    row = np.random.default_rng(0).random(1000, np.float32)
    executable = one_device.compile_local(lambda x: [x + jnp.asarray(row)], [jax.ShapeDtypeStruct((1000,), "float32")])
    assert executable.embedded_bytes == row.nbytes


def test_code_that_cannot_be_disassembled_needs_every_extension_of_this_processor(caplog):
    code = one_device.compile_local(lambda x: [jnp.exp(x)], [MATRIX]).code
    assert set() < set(extensions.needed_by(code, has_kernels=True).extensions) < determinism.processor_flags()
    in_another_format = code.replace(b"\x7fELF", b"????")
    assert set(extensions.needed_by(in_another_format, has_kernels=True).extensions) == determinism.processor_flags()
    assert "cannot read the compiled code" in caplog.text


def test_a_custom_call_that_workers_lack_is_refused_when_compiling():
    with pytest.raises(MeshcutError, match="nobody_registered_this"):
        one_device.compile_local(lambda x: [jax.ffi.ffi_call("nobody_registered_this", x)(x)], [MATRIX])
