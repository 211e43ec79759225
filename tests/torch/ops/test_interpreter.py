"""Tests that eager PyTorch code means the same when it is traced: writes, autograd, numbers, devices and 64 bits."""

import copy
import math

import jax
import numpy as np
import pytest
import torch
import torch.nn.functional as F
from torch import nn
from torch.utils.checkpoint import checkpoint

from meshcut.frontend.torch.tracing.replay import Replay
from tests.torch.ops.support import assert_same, draw, eager, primitives, replayed, with_gradients


def filled(module):
    """Gives a module weights that do not depend on the random bits."""
    with torch.no_grad():
        for number, each in enumerate(module.parameters()):
            each.copy_(torch.arange(each.numel()).add(number).sin().reshape(each.shape) / 3)
    return module


class Reverse(torch.autograd.Function):
    @staticmethod
    def forward(ctx, x):
        ctx.scale = x.abs().max().item()
        return x.view_as(x)

    @staticmethod
    def backward(ctx, gradient):
        return -gradient / ctx.scale


def no_grad(x):
    with torch.no_grad():
        teacher = x * x
    return x * teacher


def hooks(x):
    y = x * 2
    y.register_hook(lambda gradient: gradient.clamp(-0.5, 0.5) * gradient.norm().item())
    return y.exp()


def write_to_views(x):
    y = x * 1
    row, column = y[1], y.T[2]
    y[:, ::2] += 1
    row.mul_(3)
    y.diagonal().zero_()
    y.view(2, -1)[1, 3:7] = x[0, :4] ** 2
    return y, row, column * 2


def write_under_mask(x):
    y = x * 1
    y[x[:, 0] > 0] = x[0] * 2
    y[y < -1] = 0.25
    y[1:, x[0] > 0] = x[1:, :1]
    y[..., None, x[1] > 0] = x[2, 2]
    return y


def second_derivative(x):
    (slope,) = torch.autograd.grad(x.tanh().matmul(x.T).sum(), x, create_graph=True)
    return (slope.norm() - 1) ** 2


def rotate_as_complex(x):
    turned = torch.view_as_complex(x.reshape(4, 3, 2)) * torch.polar(torch.ones(3), torch.arange(3.0))
    return torch.view_as_real(turned.conj().resolve_conj()).flatten(1)


def shared_with_numpy(x):
    tensor = torch.from_numpy(array := np.ones(6, np.float32))
    y = x + tensor
    array += 1
    return y * tensor.clone()


def distributions(x):
    normal = torch.distributions.Normal(x, x.exp())
    return normal.log_prob(x * 2), torch.distributions.Categorical(logits=x).entropy()


DIFFERENTIABLE = {
    "no_grad": no_grad,
    "hooks": hooks,
    "custom function": lambda x: Reverse.apply(x).sin(),
    "writes to views": write_to_views,
    "writes under a mask": write_under_mask,
    "second derivative": second_derivative,
    "complex views": rotate_as_complex,
    "distributions": distributions,
    "torch.compile": lambda x: torch.compile(lambda x: x.sin() * 2)(x),
    "bincount": lambda x: x * torch.bincount(x.argmax(1), minlength=6) + x.argmin(1).bincount(x[:, 0].detach(), 6),
    "fake quantization": lambda x: torch.fake_quantize_per_tensor_affine(x, 0.1, 1, -8, 7),
    "addresses": lambda x: x * (x.data_ptr() == x[0].data_ptr() != x[1].data_ptr() != (x + 1).data_ptr()),
    "shared with NumPy": shared_with_numpy,
    "forward mode": lambda x: x * torch.func.jvp(torch.sin, (x.detach(),), (x.detach(),))[1],
    "vmap": lambda x: torch.vmap(lambda row: row.outer(row).sum(0))(x),
    "gaussian_nll_loss": lambda x: F.gaussian_nll_loss(x, x * 2, x.exp()),
    "sizes from a known tensor": lambda x: x.tensor_split(torch.arange(1, 3)),
    "a known mask": lambda x: x[torch.arange(4) % 2 == 0],
    "a branch on known values": lambda x: x * 2 if torch.ones(3).cumsum(0)[-1] == 3 else x,
    "a size from known values": lambda x: x[: int(torch.arange(3).sum())],
    "layerdrop of zero": lambda x: x if torch.rand([]) < 0.0 else x * 3,
    "cuda": lambda x: (x.cuda() + torch.ones(6, device="cuda:0")).to("cuda").to(torch.device("cuda"), torch.float64),
    "a real constant": lambda x: x * torch.from_numpy(np.arange(6, dtype=np.float32)) + torch.tensor([1.0]),
}


@pytest.mark.parametrize("name", DIFFERENTIABLE)
def test_results_and_gradients_are_eagers(name):
    assert_same(with_gradients(DIFFERENTIABLE[name]), draw(4, 6))


MODULES = {
    "LSTM": lambda: nn.LSTM(6, 5, 2, bidirectional=True),
    "GRU": lambda: nn.GRU(6, 5, batch_first=True),
    "RNN": lambda: nn.RNN(6, 5),
    "encoder": lambda: nn.TransformerEncoderLayer(6, 2, 8, dropout=0.0, batch_first=True),
    "encoder in eval": lambda: nn.TransformerEncoderLayer(6, 2, 8, batch_first=True).eval(),
    "batch norm": lambda: nn.Sequential(nn.BatchNorm1d(4), nn.ReLU(inplace=True), nn.Conv1d(4, 2, 3)),
    "cumulative batch norm": lambda: nn.Sequential(*[nn.BatchNorm1d(4, momentum=None), nn.Tanh()] * 2),
    "instance norm": lambda: nn.InstanceNorm1d(4, affine=True, track_running_stats=True),
    "weight norm": lambda: nn.utils.parametrizations.weight_norm(nn.Linear(6, 3)),
    "a copy in float64": lambda: copy.deepcopy(nn.Linear(6, 3)).to(torch.float64).cuda(),
}


@pytest.mark.parametrize("name", MODULES)
def test_modules_train_as_in_eager(name):
    def step(x):
        module = MODULES[name]()
        x = x.to(next(module.parameters()).dtype)
        for each in module.buffers():
            each += (x[0, 0, 0].detach() * 0).to(each.dtype)  # They are then not known, as in a job.
        y = filled(module)(x)
        y = y[0] if isinstance(y, tuple) else y
        (y * y.sin()).mean().backward()
        return y, [each.grad for each in module.parameters()], list(module.buffers())

    assert_same(step, draw(3, 4, 6), rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize("kind", ["AdamW", "SGD", "NAdam", "RMSprop", "Adadelta"])
@pytest.mark.parametrize("foreach", [False, True])
def test_optimizers_step_as_in_eager(kind, foreach):
    def steps(x, rate):
        module = filled(nn.Linear(6, 3))
        optimizer = getattr(torch.optim, kind)(module.parameters(), lr=0.1, weight_decay=0.1, foreach=foreach)
        optimizer.param_groups[0]["lr"] = rate.item()
        for _ in range(2):
            module(x).square().sum().backward()
            nn.utils.clip_grad_norm_(module.parameters(), 1.0, foreach=foreach)
            optimizer.step()
            optimizer.zero_grad(set_to_none=False)
        return list(module.parameters())

    assert_same(steps, draw(4, 6), torch.tensor(0.05), rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize("kind", ["AdamW", "SGD"])
def test_a_grad_scaler_skips_the_steps_that_overflow(kind):
    def steps(x):
        module = filled(nn.Linear(6, 3))
        optimizer = getattr(torch.optim, kind)(module.parameters(), 0.1, (0.9, 0.99) if kind == "AdamW" else 0.9)
        scaler, scales = torch.amp.GradScaler(init_scale=2.0**16, backoff_factor=2**-6, growth_interval=2), []
        for size in (1, 1, 1, 1e3, 1e-3):
            with torch.autocast("cuda"):
                loss = module(x).square().sum() * size
            scaler.scale(loss).backward()
            scaler.step(optimizer), scaler.update(), optimizer.zero_grad()
            scales.append(scaler.get_scale())
        return list(module.parameters()), scales

    assert [float(each) for each in eager(steps, draw(4, 6))[2:]] == [1024, 1024, 2048, 32, 32]
    assert_same(steps, draw(4, 6), rtol=1e-2, atol=1e-3)


def test_out_arguments_are_written_and_resized():
    def function(x):
        resized, whole = torch.empty(0), torch.zeros(5, 6)
        torch.mm(x, x.T, out=resized)
        torch.add(x, 1, out=whole[1:])
        values, places = torch.empty(0), torch.empty(0, dtype=torch.int64)
        torch.max(x, 1, out=(values, places))
        torch.mul(x[0], 2, out=x[1])
        return resized, whole, values, places, x, x.clone().t_().unsqueeze_(0), torch.hardshrink(x, out=torch.empty(0))

    assert_same(function, draw(4, 6))


NUMBERS = {
    "arithmetic": lambda x, n: (x[0].item() * 2 - n.item() // 3, 2 ** -x[1].item(), -n.item() % 4, abs(x[2].item())),
    "rounding": lambda x, n: (round(x[0].item(), 2), math.floor(x[1].item()), n.item() / 2, x[0].item() > 0),
    "promotion": lambda x, n: (x.bfloat16() * x[0].item(), n * x[0].item(), x[0] + n.item(), n.int() + n.item()),
    "powers": lambda x, n: (2 ** -n.item(), 2 ** n.item(), n.item() ** -1, (-n.item() // 3) % 2, round(n.item() / 2)),
    "whole quotients": lambda x, n: (math.floor(n.item() * 7 / 49), ((n + torch.tensor([34, 75])) / 41).long()),
    "on the left": lambda x, n: (x[0].item() - x, x[0].item() / x, 2 * x[0].item() < x),
    "alpha": lambda x, n: (x.add(x, alpha=x[0].item()), torch.addcdiv(x, x, x + 9, value=n.item())),
    "bounds": lambda x, n: (x.clamp(-1, x[0].item()), x.clamp(min=x[1].item()), x.lerp(x * 2, x[0].item())),
    "fills": lambda x, n: (torch.full((2,), x[0].item()), x.masked_fill(x > 0, n.item()), x.new_full((1,), n.item())),
    "lists": lambda x, n: (
        torch.tensor([x[0].item(), 1.0]),
        torch.tensor(x.tolist()),
        sum(x.tolist()),
        x[n.item() - 6],
    ),
    "foreach": lambda x, n: torch._foreach_addcmul([x, x], [x, x], [x, x], [x[0].item(), n.item()]),
    "an index": lambda x, n: (x[n - 6], x.view(2, 2)[:, n - 6], x.view(1, 2, 2)[..., n - 8, None, n - 7]),
    "an assignment": lambda x, n: (x.view(2, 2).__setitem__((..., n - 6), x[0].item()), x),
    "a tensor for a number": lambda x, n: (x.add(x, alpha=x[0]), torch.full((2,), x[1]), x.clamp(0, x[2])),
}


@pytest.mark.parametrize("name", NUMBERS)
def test_an_item_flows_on_as_a_python_number_would(name):
    assert_same(NUMBERS[name], draw(4), torch.tensor(7))


def test_integers_have_64_bits():
    def function(ids):
        hashed = (ids.long() * 6364136223846793005 + 1442695040888963407) >> 7
        return hashed, hashed % 1000003, (ids * ids).sum(), ids.long() ** 3, -hashed // 7, torch.tensor(2**40) + ids

    assert_same(function, torch.tensor([3, 2**31 - 1, -77777], dtype=torch.int32))


def test_floats_have_64_bits():
    assert_same(lambda x: (x.double() + 1e9).sum() - 24e9, draw(4, 6), rtol=1e-5, atol=1e-5)


def test_a_nan_survives_a_mask_of_zeros():
    assert_same(lambda x: x * (x < 0), torch.tensor([math.nan, math.inf, 1.0]))


def test_ties_and_nans_are_ranked_as_in_eager():
    def function(x):
        return x.argmax(1), x.min(1), x.sort(stable=True, descending=True), x.topk(2).values, x.cummax(1), x.relu()

    assert_same(function, torch.tensor([[1, 3, 3, 1], [0, math.nan, 5, -math.nan], [0.0, -0.0, 0, -1]]))


@pytest.mark.parametrize("device", ["cuda", "cpu"])
def test_autocast_follows_the_rules_of_its_device(device):
    def function(x):
        with torch.autocast(device, torch.bfloat16):
            y = x @ x.T
            with torch.autocast(x.device.type, enabled=False):
                plain = x @ x.T
            return y, plain, y.softmax(0), y.sum(), F.layer_norm(y, [4]), y**2, F.mse_loss(y, y), y.relu()

    results, _ = replayed(function, draw(4, 6))
    on_gpu_only = torch.float32 if device == "cuda" else torch.bfloat16
    assert [x.dtype for x in results] == [
        torch.bfloat16,
        torch.float32,
        *[on_gpu_only] * 4,
        torch.float32,
        torch.bfloat16,
    ]
    torch.testing.assert_close(results, eager(function, draw(4, 6)), rtol=2e-2, atol=2e-2)
    with torch.autocast("cpu", torch.bfloat16):
        assert torch.ones(2, dtype=torch.bfloat16).softmax(0).dtype == torch.bfloat16  # The CPU's rules are back.


@pytest.mark.parametrize("reentrant", [False, True])
def test_a_checkpointed_segment_is_recomputed_with_the_same_masks(reentrant):
    def run(wrap):
        def function(x):
            weight = nn.Parameter(x.T @ x / 9)
            y = x.requires_grad_() * 2
            for _ in range(2):
                y = wrap(lambda y: F.dropout(F.dropout(y @ weight, 0.5).tanh(), 0.3))(y)
            F.dropout(y, 0.5).sum().backward()
            return y, x.grad, weight.grad

        return replayed(function, draw(8, 6))[0], primitives(function, draw(8, 6))

    plain, names = run(lambda segment: segment)
    again, more_names = run(lambda segment: lambda y: checkpoint(segment, y, use_reentrant=reentrant))
    torch.testing.assert_close(again, plain)
    assert (more_names.count("remat2"), more_names.count("tanh")) == (2, 2 * names.count("tanh"))


def test_dropped_work_is_not_traced():
    def function(key, array):
        with Replay(key) as replay:
            module = nn.Linear(6, 3)
            for scale in (1.0, 1.0, 2.0):
                replay.begin_step(key)
                replay.bind(module.weight, array), replay.bind(module.bias, array[:, 0])
                result = module(torch.ones(2, 6)).T * torch.tensor(scale)
            return replay.read(result)

    text = str(jax.make_jaxpr(function)(jax.random.key(0), np.ones((3, 6), np.float32)))
    assert text.count("dot_general") == 1 and "random" not in text
