"""Attention with a softmax in float32 keeps its accuracy and its NaNs in a plan for GPUs.

The module calls no library's attention. So the same program, run on CPUs by the loop, shows how it rounds.
tests/backends/test_hopper_attention.py holds the kernel to the loop.
"""

import numpy as np
import pytest

from meshcut.backends.jax.virtual import VirtualMesh
from meshcut.compiler import Options, compile_function
from meshcut.hardware.catalogue import TARGETS
from tests.fuzz.exactness.attentions import Attention
from tests.fuzz.exactness.judge import judge

pytest.importorskip("jax_cuda12_plugin")


class ForGpus(Attention):
    def rewritten(self, arguments):
        compiled = compile_function(self, arguments, {"x": 3}, options=Options(target=TARGETS["h100"], cache=False))
        assert not [each for each in compiled.bundle.functions["call"].call_targets if "cudnn" in each]
        return "".join(compiled.bundle.rewrites), VirtualMesh(compiled.main.program)(*arguments)


class NearTheFill(ForGpus):
    def arguments(self):
        q, k, *others = super().arguments()
        q[..., 0], k[..., 0] = 200, -200  # Every score is then about -1e4.
        return q, k, *others


class WithHiddenNan(ForGpus):
    def arguments(self):
        q, k, v, *others = super().arguments()
        v[0, -1] = np.nan
        return q, k, v, *others


@pytest.mark.parametrize("inputs", ["offset", "saturated"])
def test_the_gradients_are_as_exact_as_the_codes(inputs):
    program = ForGpus(dtype="bfloat16", wide="scores", inputs=inputs, length=256, masks="causal", has_repeats=False)
    assert "fuse the attention" in judge(program).rewrites


@pytest.mark.parametrize("family", [NearTheFill, WithHiddenNan])
def test_no_nan_appears_or_vanishes(family):
    program = family(dtype="bfloat16", wide="scores", length=256, masks="causal", fill=-1e4)
    assert "fuse the attention" in judge(program).rewrites
