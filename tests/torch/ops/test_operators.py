"""Tests the translations: a part of PyTorch's operator database, and the operators that it has no samples for."""

import math
import re

import pytest
import scipy.stats
import torch
import torch.nn.functional as F

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import registry
from meshcut.frontend.torch.tracing import interpreter
from tests.torch.ops import opinfo
from tests.torch.ops.support import assert_same, draw, primitives, replayed, trace, with_gradients

aten = torch.ops.aten
PARTS = 8


@pytest.mark.parametrize("part", range(PARTS))
def test_no_operator_in_the_database_is_wrong(part):
    """Takes a sample of every operator in float32, and of half of them in another dtype. opinfo.py takes them all."""
    verdicts = []
    for number, name in enumerate(list(opinfo.database())[part::PARTS]):
        dtypes = [torch.float32, *[torch.int64, torch.bfloat16, torch.bool][number % 6 :][:1]]
        verdicts += [(name, *each) for dtype in dtypes for each in opinfo.run(name, dtype, 1)[0]]
    assert not [each for each in verdicts if each[1] in ("wrong", "crashed")]
    assert sum(each[1] == "right" for each in verdicts) > 0.8 * len(verdicts)


def test_every_core_operator_with_static_shapes_has_a_translation_or_a_decomposition():
    names = (each.partition(".") for each in torch._C._dispatch_get_all_op_names() if each.startswith("aten::"))
    ops = [getattr(getattr(aten, name.removeprefix("aten::")), overload or "default") for name, _, overload in names]
    computed = [op for op in ops if torch.Tag.core in op.tags and interpreter._kind(op) is interpreter._Kind.COMPUTES]
    missing = {op.name() for op in computed if not (registry.translation_of(op) or private.decomposition(op))}
    assert missing == {"aten::nonzero", "aten::_local_scalar_dense"}


def grouped(x):
    ends = (x[0, :3].detach() * 0).int() + torch.tensor([3, 3, 8], dtype=torch.int32)
    weights = torch.stack([x, x.T, x * 2])
    return torch._grouped_mm(x, weights, ends), torch._grouped_mm(weights, weights)


def shifts(x):
    n = (x * 50).long()
    n <<= 3
    n >>= n % 3
    return n, n << 40, n >> 2, aten._int_mm(n.to(torch.int8), n.to(torch.int8)), x


UNSAMPLED = {
    "grouped matmul": grouped,
    "shifts": shifts,
    "the gradient of a gamma draw": lambda x: x + aten._standard_gamma_grad(x.detach().exp(), x.detach().T.exp()) / 99,
    "antialiasing": lambda x: [
        F.interpolate(x[None, None], (3, 5), mode=m, antialias=True) for m in ("bicubic", "bilinear")
    ],
    "a recomputed scale": lambda x: F.interpolate(x[None], scale_factor=1.7, mode="linear"),
    "frozen bags": lambda x: F.embedding_bag(torch.tensor([[1, 2], [0, 7]]), x.detach(), mode="max") * x[0],
    "a masked row": lambda x: F.scaled_dot_product_attention(x, x, x, torch.ones(8, 8).tril(-1) > 0),
    "a learned mask": lambda x: F.scaled_dot_product_attention(*[x.view(2, 1, 8, 4)] * 3, x.T, scale=0.3),
}


@pytest.mark.parametrize("name", UNSAMPLED)
def test_an_operator_without_samples_is_right(name):
    assert_same(with_gradients(UNSAMPLED[name]), draw(8, 8), rtol=1e-4, atol=1e-4)


def test_experts_are_grouped_matmuls_and_attention_keeps_its_name():
    assert primitives(with_gradients(grouped), draw(8, 8)).count("ragged_dot_general") == 3
    attend = with_gradients(lambda x: F.scaled_dot_product_attention(x, x, x, dropout_p=0.1, is_causal=True))
    matmuls = [each for each in trace(attend, draw(1, 2, 8, 4)).jaxpr.eqns if each.primitive.name == "dot_general"]
    assert ["attention" in str(each.source_info.name_stack) for each in matmuls] == [True] * 6


def test_a_linear_layer_is_one_contraction_for_each_result():
    def function(x, weight, gradient):
        y = F.linear(x.requires_grad_(), weight.requires_grad_())
        return y, torch.autograd.grad(y, (x, weight), gradient)

    assert primitives(function, draw(2, 3, 4), draw(5, 4), draw(2, 3, 5)) == ["dot_general"] * 3


def empty():
    return torch.empty(4000)


DRAWS = {
    "rand": lambda: torch.rand(4000),
    "randn_like": lambda: torch.randn_like(empty()),
    "uniform_": lambda: empty().uniform_(-2, 5),
    "normal_": lambda: empty().normal_(1, 3),
    "normal": lambda: torch.normal(torch.ones(4000), 2.0),
    "exponential_": lambda: empty().exponential_(3),
    "log_normal_": lambda: empty().log_normal_(0.5, 0.7),
    "cauchy_": lambda: empty().cauchy_(1, 2),
    "geometric_": lambda: empty().geometric_(0.3),
    "bernoulli": lambda: torch.bernoulli(torch.full((4000,), 0.2)),
    "dropout": lambda: F.dropout(torch.ones(4000), 0.2),
    "native_dropout": lambda: torch.native_dropout(torch.ones(4000), 0.2, True)[0],
    "randint": lambda: torch.randint(-3, 4, (4000,)),
    "a wide randint": lambda: torch.randint(2**40, (4000,)),
    "random_": lambda: empty().random_(5),
    "randperm": lambda: torch.randperm(8000)[:4000],
    "multinomial": lambda: torch.arange(5.0).multinomial(4000, replacement=True),
    "without replacement": lambda: torch.arange(5.0).expand(4000, 5).multinomial(2)[:, 1],
    "poisson": lambda: torch.poisson(torch.full((4000,), 3.0)),
    "binomial": lambda: torch.distributions.Binomial(9, torch.tensor(0.3)).sample([4000]),
    "gamma": lambda: torch.distributions.Gamma(0.7, 2.0).sample([4000]),
    "beta": lambda: torch.distributions.Beta(0.7, 2.0).sample([4000]),
    "rrelu": lambda: F.rrelu(-torch.ones(4000), training=True),
    "trunc_normal_": lambda: torch.nn.init.trunc_normal_(empty(), 0.5, 2.0, -1, 3),
    "a narrow trunc_normal_": lambda: torch.nn.init.trunc_normal_(empty(), std=0.02),
    "orthogonal_": lambda: torch.nn.init.orthogonal_(torch.empty(80, 50)).flatten(),
}


@pytest.mark.parametrize("name", DRAWS)
def test_a_draw_has_eagers_distribution(name):
    (ours, again), failed = replayed(lambda: (DRAWS[name](), DRAWS[name]()))
    torch.manual_seed(0)
    theirs = DRAWS[name]()
    assert not failed and ours.dtype == theirs.dtype and not torch.equal(ours, again)
    assert scipy.stats.ks_2samp(ours.numpy(), theirs.numpy()).pvalue > 1e-3
    assert math.isfinite(ours.double().sum())


DEPEND_ON_THE_KERNEL = {
    "nan": r"conv_transpose|hardswish|hardtanh|relu6|hardshrink|softshrink|scaled_dot_product",
    "inf": r"conv_transpose|\.soft_margin_loss|ctc_loss",
    "-inf": r"conv_transpose",
    "whole": r"$^",
}
"""The layers that docs/pytorch.md lets differ at each edge. test_edges.py covers the clipped activations."""
ONCE_WRONG = r"grid_sampler?(_2d)?$|multi.*margin|max_pool[12]d$|smooth_l1|ctc_loss|gamma|^linalg.(inv|solve|slogdet)$"


@pytest.mark.parametrize("edge", DEPEND_ON_THE_KERNEL)
def test_the_layers_of_networks_treat_an_edge_as_eager_pytorch_does(edge):
    layers = [name for name in opinfo.database() if name.startswith("nn.")][:: 1 if edge == "nan" else 5]
    names = {*layers, *(name for name in opinfo.database() if re.search(ONCE_WRONG, name))}
    names = sorted(name for name in names if not re.search(DEPEND_ON_THE_KERNEL[edge], name))
    verdicts = [(name, *verdict) for name in names for verdict in opinfo.run(name, torch.float32, 1, edge)[0]]
    assert len(verdicts) > 20 and [verdict for verdict in verdicts if verdict[1] in ("wrong", "crashed")] == []
