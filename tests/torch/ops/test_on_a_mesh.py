"""Tests that what the translations emit can be split: a sample of each family runs under random strategies."""

import jax
import pytest
import torch
import torch.nn.functional as F

from meshcut.frontend.sources import source_of
from meshcut.frontend.torch.symbolic.dtypes import array_of
from meshcut.ir.graph import Source
from tests.support.partitioned import assert_matches_one_device
from tests.torch.ops.support import as_jax, draw, trace, with_gradients


def classes(x, count):
    return (x.detach().abs() * 1000).long() % count


def experts(x):
    tokens, weights = x.flatten(0, 2)[:, :4], x[:3, :, :4, 0].contiguous()
    chosen, order = classes(tokens[:, 0], 3).sort()
    ends = torch.histc(chosen.float(), 3, 0, 2).cumsum(0, dtype=torch.int32)
    return torch._grouped_mm(tokens[order], weights, ends)


def writes(x):
    y = x * 2
    y[:, 1:, ::2] = x[:, :1, 1::2]
    y[0].mul_(3)
    return y.roll(2, 3).flip(0), torch.cat(y.chunk(2, 1)[::-1], 1), x.unfold(3, 3, 2)


FAMILIES = {
    "views": writes,
    "attention": lambda x: F.scaled_dot_product_attention(x, x[:, :2], x[:, 2:], None, 0.2, True, enable_gqa=True),
    "experts": experts,
    "loss": lambda x: F.cross_entropy(F.embedding(classes(x[0, 0, 0], 6), x[0, 0]), classes(x[1, 0, 0], 5)),
    "convolution": lambda x: F.conv_transpose2d(F.conv2d(x, x[:4, :2, :3, :2], groups=2), x[:4, :1, :2, :2], stride=2),
    "pooling": lambda x: (F.max_pool2d(x, 3, 2, 1), F.avg_pool2d(x, 2, ceil_mode=True), F.adaptive_avg_pool2d(x, 4)),
    "resampling": lambda x: (
        F.interpolate(x, (9, 10)),
        F.interpolate(x, (4, 7), mode="bilinear"),
        F.pad(x, [2] * 4, "reflect"),
    ),
    "normalisation": lambda x: F.group_norm(F.batch_norm(x, None, None, training=True), 2).softmax(1),
    "indexing": lambda x: (x.gather(1, classes(x, 4)), x.scatter_add(2, classes(x, 6), x), x[classes(x[0, 0], 5), 1]),
    "ranking": lambda x: (x.topk(2, 1), x.sort(0, descending=True), x.max(2), x.cumsum(3)),
    "random": lambda x: (F.dropout(x, 0.3), torch.randn_like(x), torch.randint(9, (7, 5)), torch.randperm(11)),
    "initialisers": lambda x: (
        x[0, 0] * torch.nn.init.orthogonal_(torch.empty(6, 5)) * torch.nn.init.trunc_normal_(torch.empty(5))
    ),
    "64 bits": lambda x: (x.double().sum(), ((classes(x, 999) * 2**40 + 1) % 1009).sum(0).int()),
}


@pytest.mark.parametrize("name", FAMILIES)
def test_a_family_is_right_on_a_mesh(name):
    function = as_jax(with_gradients(FAMILIES[name]))
    x = array_of(draw(5, 4, 6, 6 if name == "views" else 5))
    with jax.enable_x64():
        assert_matches_one_device(function, x, mesh={"x": 3, "y": 2}, seeds=[0])


def test_operations_carry_their_lines_and_their_pass():
    def function(x):
        y = torch.utils.checkpoint.checkpoint(lambda x: x.sin().sin(), x.requires_grad_().exp(), use_reentrant=False)
        y.tanh().sum().backward()
        return y, x.grad

    sources = [(each.primitive.name, source_of(each, Source())) for each in trace(function, draw(4)).jaxpr.eqns]
    first = function.__code__.co_firstlineno
    found = [(name, x.line - first, x.is_backward, x.is_recomputed) for name, x in sources if name in ("sin", "cos")]
    forward, recomputed, gradient = ("sin", 1, False, False), ("sin", 1, True, True), ("cos", 1, True, False)
    assert found == [forward, forward, recomputed, gradient, gradient]
    assert {source.file for name, source in sources if name in ("exp", "tanh", "mul")} == {__file__}
