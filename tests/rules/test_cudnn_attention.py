"""cuDNN's attention reaches the GPU's compiler with each device's share. It cannot be run without a GPU."""

from functools import partial, reduce

import jax
import jax.numpy as jnp
import pytest
from jax._src.cudnn import fused_attention_stablehlo
from jax.sharding import PartitionSpec as P

from meshcut.backends import mlir
from meshcut.backends.accelerator.platform import AcceleratorPlatform
from meshcut.backends.jax.build import lower
from meshcut.backends.jax.traffic import sent_bytes
from meshcut.compiler.model_flops import model_flops
from meshcut.compiler.variant import Variant
from meshcut.errors import BadInput
from meshcut.frontend.trace import trace_function
from meshcut.hardware.catalogue import TARGETS
from meshcut.passes import Microbatch
from meshcut.sharding import Mesh

MESH, SPLIT = Mesh.of({"data": 4, "model": 2}), P("data", None, "model")
QUERY, KEY = (jax.ShapeDtypeStruct((8, 512, heads, 64), jnp.bfloat16) for heads in (8, 2))


@pytest.fixture(autouse=True)
def as_if_cudnn_were_installed(monkeypatch):
    monkeypatch.setattr(fused_attention_stablehlo, "check_cudnn_version", lambda: 91000)


def lowered(attention, *rewrites):
    gradient = jax.grad(lambda *arrays: attention(*arrays).astype(jnp.float32).sum(), (0, 1, 2))
    traced = trace_function(gradient, [QUERY, KEY, KEY], MESH.sizes, SPLIT, SPLIT, platform="cuda")
    planned = reduce(Variant.then, rewrites, Variant.as_written(traced, MESH, TARGETS["h100"])).candidate(None).lower()
    return lower(planned.device_function, AcceleratorPlatform(TARGETS["h100"])).module


def test_the_batch_and_the_groups_of_heads_are_split_with_no_communication():
    module = lowered(lambda *arrays: jax.nn.dot_product_attention(*arrays, is_causal=True, implementation="cudnn"))
    calls = [each for each in mlir.operations(module, "stablehlo.custom_call") if "cudnn" in mlir.call_target(each)]
    assert len(calls) == 2 and sent_bytes(module, MESH) == 14  # An all-reduce of two words, for the checksums.
    for call in calls:
        assert [mlir.shape(each) for each in call.operands[:3]] == [(2, 512, 4, 64), (2, 512, 1, 64), (2, 512, 1, 64)]


def test_it_passes_through_microbatches():
    attention = partial(jax.nn.dot_product_attention, is_causal=True, implementation="cudnn")
    module = lowered(attention, Microbatch(2, ((0, 0), (1, 0), (2, 0))))
    calls = [each for each in mlir.operations(module, "stablehlo.custom_call") if "cudnn" in mlir.call_target(each)]
    assert [mlir.shape(call.operands[0]) for call in calls] == [(1, 512, 4, 64)] * 2


def test_its_own_dropout_is_refused_because_a_split_would_change_the_mask():
    with pytest.raises(BadInput, match="Apply dropout outside"):
        lowered(lambda *arrays: fused_attention_stablehlo.dot_product_attention(*arrays, dropout_rate=0.1))


@pytest.mark.parametrize("window", [None, 64])
def test_its_flops_are_those_of_plain_attention(window):
    def flops(implementation):
        more = {"local_window_size": window and (window - 1, 0), "implementation": implementation}
        step = jax.value_and_grad(lambda *x: jax.nn.dot_product_attention(*x, is_causal=True, **more).sum(), (0, 1, 2))
        return model_flops(
            trace_function(step, [QUERY, KEY, KEY], MESH.sizes, SPLIT, None, platform="cuda").graph
        ).total

    assert flops("cudnn") == pytest.approx(flops("xla"), 0.02)
