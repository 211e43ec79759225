"""What XLA makes of FSDP's step for H100s. benchmarks/gpu_floors.py has the same at full size."""

import dataclasses
import sys

import pytest
from benchmarks.peer import hlo_traffic

import meshcut
from meshcut.backends.accelerator import compiler
from meshcut.hardware.catalogue import TARGETS
from tests.support.examples import EXAMPLES

pytest.importorskip("jax_cuda12_plugin")
sys.path.insert(0, str(EXAMPLES))


def test_a_large_weight_or_gradient_is_read_once_at_each_end_of_its_collective(monkeypatch):
    import decoder

    config = dataclasses.replace(decoder.SIZES["full"], layers=6, vocab=1024)
    monkeypatch.setitem(decoder.SIZES, "full", config)
    plan = meshcut.plan(decoder.build("full", {"data": 64, "model": 8}), target="h100", memory="8GB")
    computations = hlo_traffic.parse(compiler.compile_module(plan.stablehlo(), TARGETS["h100"], 512, True).hlo)
    loops = [computations[each.callees("body")[0]] for each in computations["ENTRY"] if each.opcode == "while"]
    kernels = [each for body in loops for each in body if each.opcode in ("fusion", "copy")]
    weight, gradient = ((size := config.width * config.hidden, size * item_bytes) for item_bytes in (2, 4))
    read = [array for kernel in kernels for operand in kernel.operands for array in operand.arrays()]
    written = [array for kernel in kernels for array in kernel.arrays()]
    # A trip has two layers of three such weights. Each is gathered in both passes, and its gradient has two ends.
    assert (read.count(weight), read.count(gradient)) == (12, 12)
    assert weight not in written and gradient not in written
    assert len(plan.compiled.bundle.functions["step"].groups) <= 5


def test_a_stage_adds_each_microbatchs_gradient_in_place(monkeypatch):
    import decoder

    config = dataclasses.replace(decoder.SIZES["full"], layers=4, vocab=1024, batch=8, length=256)
    monkeypatch.setitem(decoder.SIZES, "full", config)
    plan = meshcut.plan(decoder.build("full", {"data": 2, "model": 1}), target="h100", stages=2, microbatches=4)
    computations = hlo_traffic.parse(compiler.compile_module(plan.stablehlo(), TARGETS["h100"], 2, True).hlo)
    loops = [each.callees("body")[0] for body in computations.values() for each in body if each.opcode == "while"]
    kernels = [each for name in loops for each in computations[name] if each.opcode in ("fusion", "copy")]
    written, size = [array for kernel in kernels for array in kernel.arrays()], config.width * config.hidden
    assert (2 * size, 8 * size) in written, "A stage has a stack of two rows for each matrix."
    assert (size, 4 * size) not in written
