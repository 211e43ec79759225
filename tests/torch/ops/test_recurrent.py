"""Tests that recurrent layers, which run as scans, give what eager PyTorch gives."""

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from meshcut.frontend.torch import private
from tests.torch.ops.support import assert_same, draw, primitives, replayed
from tests.torch.ops.test_interpreter import filled

LAYERS = {
    "LSTM": lambda: nn.LSTM(6, 5, 2, bidirectional=True),
    "LSTM with a projection": lambda: nn.LSTM(6, 5, 2, proj_size=2, bidirectional=True),
    "LSTM with no biases": lambda: nn.LSTM(6, 5, bias=False, proj_size=3),
    "GRU": lambda: nn.GRU(6, 5, 3, bidirectional=True),
    "GRU with no biases": lambda: nn.GRU(6, 5, bias=False),
    "RNN": lambda: nn.RNN(6, 5, 2, bidirectional=True),
    "RNN with ReLU": lambda: nn.RNN(6, 5, nonlinearity="relu"),
}
each_layer = pytest.mark.parametrize("name", LAYERS)


def first_states(layer, x):
    """Returns states that depend on `x`, so that its gradient includes theirs."""
    rows = layer.num_layers * (1 + layer.bidirectional)
    hidden, cell = (x[0, ..., :width].cos().expand(rows, *x.shape[1:-1], -1) for width in (layer.proj_size or 5, 5))
    return (hidden, cell) if isinstance(layer, nn.LSTM) else hidden


def loss_of(results):
    return sum((each.float() * each.float().sin()).sum() for each in private.leaves(results))


def trained(layer, x, loss=lambda layer, x: loss_of(layer(x, first_states(layer, x)))):
    value = loss(filled(layer), x.requires_grad_())
    value.backward()
    return value, x.grad, [each.grad for each in layer.parameters()]


@each_layer
@pytest.mark.parametrize("shape", [(4, 3, 6), (1, 1, 6), (4, 6)])
def test_results_and_gradients(name, shape):
    assert_same(lambda x: trained(LAYERS[name](), x), draw(*shape), rtol=1e-4, atol=1e-5)


@each_layer
def test_a_penalty_on_the_gradient(name):
    def penalty(layer, x):
        (slope,) = torch.autograd.grad(loss_of(layer(x, first_states(layer, x))), x, create_graph=True)
        return slope.square().sum()

    with private.without_mkldnn():
        assert_same(lambda x: trained(LAYERS[name](), x, penalty), draw(3, 2, 6), rtol=1e-3, atol=1e-4)


@each_layer
def test_autocast_gives_the_same_dtypes(name):
    def step(x):
        layer = filled(LAYERS[name]())
        with torch.autocast("cpu", torch.bfloat16):
            results = layer(x)
        loss_of(results).backward()
        return results, [each.grad for each in layer.parameters()]

    with private.without_mkldnn():
        assert_same(step, draw(3, 2, 6), rtol=0.1, atol=0.1)


def test_autocast_for_a_gpu_narrows_the_states():
    def step(x):
        with torch.autocast("cuda", torch.bfloat16):
            return filled(nn.LSTM(6, 5))(x)

    assert {each.dtype for each in private.leaves(replayed(step, draw(3, 2, 6))[0])} == {torch.bfloat16}


@each_layer
@pytest.mark.parametrize("special", [torch.nan, torch.inf])
def test_a_special_value_stays_in_its_example(name, special):
    x = draw(4, 3, 6)
    x[2, 1, 0] = special
    with private.without_mkldnn():
        assert_same(lambda x: filled(LAYERS[name]())(x), x, rtol=1e-4, atol=1e-5)


def frozen_and_written(layer, x):
    layer.weight_hh_l0.requires_grad_(False)
    return layer(x)[0].relu_().sum()


USES = {
    "only the last state": lambda layer, x: layer(x)[1].sum(),
    "a frozen weight and a write": frozen_and_written,
    "a checkpoint": lambda layer, x: loss_of(checkpoint(layer, x, use_reentrant=False)),
    "called twice": lambda layer, x: loss_of(layer(x, layer(x)[1])),
    "all dropped": lambda layer, x: loss_of(setattr(layer, "dropout", 1.0) or layer(x)),
}


@pytest.mark.parametrize("use", USES)
def test_other_uses(use):
    assert_same(lambda x: trained(nn.GRU(6, 5, 2, batch_first=True), x, USES[use]), draw(3, 4, 6), rtol=1e-4, atol=1e-5)


def test_the_program_does_not_grow_with_the_sequence():
    def program(length):
        return primitives(lambda x: trained(LAYERS["LSTM"](), x), draw(length, 3, 6))

    assert program(4) == program(400)
    assert program(4).count("scan") == 8


def test_a_projection_that_one_time_step_does_not_need_has_no_gradient():
    def gradients(x):
        layer = nn.LSTM(6, 5, proj_size=3)
        layer(x)[1][1].sum().backward()
        assert layer.weight_hr_l0.grad is None
        return layer.weight_ih_l0.grad

    replayed(gradients, draw(1, 2, 6))
