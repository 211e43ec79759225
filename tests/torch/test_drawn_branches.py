"""Draws steps with branches. Each trains as in eager PyTorch, or is refused before its first step.

`python -m tests.torch.test_drawn_branches FIRST LAST` tries other seeds.
"""

import random
import sys
import tempfile
import textwrap
from pathlib import Path

import numpy as np
import pytest

torch = pytest.importorskip("torch")
import meshcut.torch  # noqa: E402
from meshcut import BadInput  # noqa: E402
from tests.torch import stateful_jobs  # noqa: E402
from tests.torch.eager_loop import eager, initial_state, translated  # noqa: E402

STEPS = 7
HEAD = """
import math, numpy as np, torch
from tests.torch.stateful_jobs import net
calls = 0

class Guarded(torch.optim.{optimizer}):
    def step_if(self, test):
        if test:
            super().step()

def make():
    model = net()
    model.count, model.notes, model.history = 0, {{"sum": torch.zeros(2), "last": 0.0}}, []
    model.register_buffer("table", torch.zeros(3, 2))
    return model, Guarded(model.parameters(), 0.03)

def count():
    global calls
    calls += 1

def backward_if(test, loss):
    if test:
        loss.backward(retain_graph=True)

def step(model, optimizer, x):
    def double():
        nonlocal scale
        scale = scale * 2

    y = model(x)
    loss, scale, shift, whole = (y - x[:, :2]).square().mean(), 1.0, torch.zeros(2), torch.ones(4)
    view, weights, pair = whole[1:3], torch.from_numpy(np.ones(2, "float32")), [1.0, 2.0]
    loss.backward(retain_graph=True)
"""
TAIL = """
    ((loss * scale + {extreme}) * weights.mean()).backward()
    {update}
    optimizer.zero_grad()
    return dict(loss=loss.item(), scale=scale, shift=shift, whole=whole, pair=sum(pair), calls=calls, **model.notes,
                count=model.count)
"""
TESTS = ["x[{i}, 0] > 0", "x[{i}, 1].item() < 0", "loss > 1", "model.count % 2 == 0", "not x[{i}, 2] > 0.5"]
TESTS += ["x[{i}, 0] > 0 and x[{i}, 3] < 0.5", "x[{i}, 1] > 1 or calls < 2", "(seen := x[{i}].sum()) > 0"]
SELECTABLE = [
    *("scale = 0.5", "scale *= 0.9", "scale = min(scale, x[{i}].abs().sum().item())", "double()", "count()"),
    *("shift = shift + x[{i}, :2]", "whole[{i} % 4] += 1", "view.mul_(0.5)", "view._base.add_(x[{i}])"),
    *("weights[0] = 0.25", "pair[1] += 1", "model.count += 1", "model.table[{i} % 3] += y[0].detach()"),
    *('model.notes["sum"].add_(model.bias.detach())', 'model.notes["last"] = loss.item()', "model.bias.grad.mul_(0.5)"),
    *("y.sum().backward(retain_graph=True)", "backward_if(x[{i}, 3] > 0, y.mean())", "from math import e as scale"),
    *("for p in model.parameters():\n    p.grad.clamp_(-0.1, 0.1)", "model.table.data = model.table + 1"),
    *("match [0.75]:\n    case [scale]: pass", "scale = 0.3 if x[{i}, 2] > 0 else scale", "print(loss)"),
]
OTHERS = [
    *("model.history.append(1)", "y.grad_fn.register_prehook(lambda grads: (grads[0] / 2,))", "loss = loss * 2"),
    *("def double(): pass", "model.bias.register_hook(torch.neg)", "model.bias.grad = None", "model.eval()"),
]
EXTREMES = ["0", "max(0, y.mean())", "min(y[0, 0].exp(), 1.5)", "max(y[0].sum(), y[1].sum(), 0.0)"]
EXTREMES += ["max(0.0, (y[0] * (x[0, 0] > 0)).sum() / (x[0, 0] > 0))"]
UPDATES = ["optimizer.step()", "optimizer.step_if(x[5, 0] > -0.5)", "if loss < 2: optimizer.step()"]


def drawn(seed):
    """Returns the text of a job, and whether all that its branches do can be selected."""
    rng, others = random.Random(seed), []

    def block(depth):
        lines = [
            branch(depth + 1) if depth < 2 and rng.random() < 0.2 else statement() for _ in range(rng.randint(1, 3))
        ]
        return textwrap.indent("\n".join(lines), "    ")

    def statement():
        if rng.random() < 0.02:
            others.append(rng.choice(OTHERS))
            return others[-1]
        return rng.choice(SELECTABLE).format(i=rng.randrange(8))

    def branch(depth):
        words = rng.choice([["if"], ["if", "else"], ["if", "elif", "else"]])
        tests = ["" if word == "else" else " " + rng.choice(TESTS).format(i=rng.randrange(8)) for word in words]
        return "\n".join(f"{word}{test}:\n{block(depth)}" for word, test in zip(words, tests, strict=True))

    body = textwrap.indent("\n".join(branch(0) for _ in range(2)), "    ")
    tail = TAIL.format(extreme=rng.choice(EXTREMES), update=rng.choice(UPDATES))
    return HEAD.format(optimizer=rng.choice(["SGD", "Adagrad"])) + body + tail, not others


def check(seed, folder):
    def loaded():
        exec(compile(source, str(file), "exec"), names := {})
        return names["make"], names["step"], stateful_jobs.batch

    source, is_selectable = drawn(seed)
    (file := folder / f"drawn_{seed}.py").write_text(source)
    job = meshcut.torch.job({"data": 1}, *loaded())
    try:
        state = initial_state(job)
    except BadInput:
        if is_selectable:
            raise
        return
    got, want = translated(job, state, STEPS), eager(*loaded(), None, {}, STEPS)
    for ours, theirs in zip([got.tensors, *got.metrics], [want.tensors, *want.metrics], strict=True):
        for name, value in theirs.items():
            np.testing.assert_allclose(ours[name], value, 1e-4, 1e-5, equal_nan=False, err_msg=f"{name}\n{source}")


@pytest.mark.parametrize("seed", range(30))
def test_a_drawn_step_runs_as_in_eager_pytorch_or_is_refused(seed, tmp_path):
    check(seed, tmp_path)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as made:
        for number in range(*map(int, sys.argv[1:])):
            check(number, Path(made))
