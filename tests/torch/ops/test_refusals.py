"""Tests that what cannot be traced is refused with the user's line, and that errors of eager PyTorch fail the step.

PYTEST_DONT_REWRITE, because an `assert` here must be compiled as a user's would be.
"""

import jax.numpy as jnp
import pytest
import torch
import torch.nn.functional as F

from meshcut.errors import BadInput
from meshcut.frontend.torch.symbolic.registry import translation
from tests.torch.ops.support import assert_same, draw, eager, replayed, trace, with_gradients

COUNTER = torch.zeros(())
SCALER = torch.amp.GradScaler(enabled=False)


def hides_the_error(x):
    try:
        return x.nonzero()
    except Exception:
        return x


def changes_a_selected_row(x):
    row = x[x[:, 0].argmax()]
    x.zero_()
    return row + 1


def scales_its_loss(x):
    with torch.autocast("cuda"):
        loss = (x @ x.T).sum()
    return SCALER.scale(loss)


REFUSED = {
    "loss scaling": (scales_its_loss, "GradScaler", "bfloat16"),
    "a branch": (lambda x: x if x.sum() > 0 else -x, "Python needs a tensor's value", "torch.where"),
    "a branch on an item": (lambda x: x if x.sum().item() > 0 else -x, "Python needs", "torch.where"),
    "a branch on a draw": (lambda x: x if torch.rand([]) < 0.1 else -x, "Python needs", "torch.where"),
    "a float": (lambda x: float(x.sum()), "Python needs", ".item()"),
    "NumPy": (lambda x: x.numpy(), "Python needs", ".item()"),
    "a size": (lambda x: x[: x.argmax()], "Python needs", "torch.where"),
    "sizes from a list": (lambda x: x.split(x.argmax(0).tolist()), "Python needs", "torch.where"),
    "torch.cond": (lambda x: torch.cond(x.sum() > 0, torch.sin_, torch.cos, (x.clone(),)), "writes to", "Return"),
    "text of a number": (lambda x: x * len(f"{x.sum().item():.1f}"), "makes text", "metric"),
    "text of a tensor": (lambda x: x * len(str(x)), "makes text", "metric"),
    "a mask": (lambda x: x[x > 0], "depends on a tensor's elements", "mask them"),
    "unique": (lambda x: x.unique(), "depends on a tensor's elements", "mask them"),
    "no translation": (lambda x: torch.special.airy_ai(x), "special_airy_ai has no translation", "register"),
    "a global tensor": (lambda x: COUNTER.add_(x.sum()), "made outside make()", "buffer"),
    "a write to a copy": (lambda x: x[x.argmax() % 4].zero_(), "a view in eager PyTorch", "x[i] = value"),
    "a stale copy": (changes_a_selected_row, "a view in eager PyTorch", "clone"),
    "a caught error": (hides_the_error, "depends on a tensor's elements", "mask them"),
}


@pytest.mark.parametrize("name", REFUSED)
def test_a_refusal_has_the_reason_the_line_and_a_remedy(name):
    function, reason, remedy = REFUSED[name]
    with pytest.raises(BadInput) as caught:
        trace(function, draw(4, 6))
    message = str(caught.value)
    last = [line for line in message.splitlines() if line.startswith("  ")][-1]
    assert reason in message.splitlines()[0] and remedy in message.partition(last)[2]
    assert f"{__file__}:" in last and function.__name__ in last


def test_a_refusal_in_the_backward_pass_names_the_forward_line():
    def function(x):
        y = torch.polygamma(1, x.requires_grad_())
        y.sum().backward()

    with pytest.raises(BadInput, match=r"y = torch\.polygamma"):
        trace(function, draw(4))


def asserts(x, n):
    assert (n < 4).all(), f"{n} is too large"
    return x


def raises(x, n):
    if n.max().item() >= 4:
        raise ValueError("too large")
    return x


def indexes_in_a_hook(x, n):
    y = x.requires_grad_()[n % 4]
    y.register_hook(lambda gradient: gradient * x.detach()[n])
    return torch.autograd.grad(y.sum(), x)


FAILING = {
    "in a hook": indexes_in_a_hook,
    "embedding": lambda x, n: F.embedding(n, x),
    "index": lambda x, n: x[-n - 1],
    "gather": lambda x, n: x.gather(0, n[:, None]),
    "scatter": lambda x, n: x.scatter(0, n[:, None], 1.0),
    "index_add": lambda x, n: x.index_add(0, n, x[:2]),
    "index_put": lambda x, n: x.index_put((n,), x[0]),
    "cross_entropy": lambda x, n: F.cross_entropy(x.T[:2], n),
    "one_hot": lambda x, n: F.one_hot(n, 4),
    "beyond 32 bits": lambda x, n: x[(n // 4) << 32],
    "division by zero": lambda x, n: 8 // (4 - n),
    "cholesky": lambda x, n: torch.linalg.cholesky(torch.diag(4.0 - n)),
    "assert": asserts,
    "raise": raises,
    "a distribution": lambda x, n: torch.distributions.Normal(0.0, 4.0 - n, validate_args=True).mean,
}


@pytest.mark.parametrize("name", FAILING)
def test_an_error_of_eager_pytorch_fails_the_step(name):
    function, x = FAILING[name], draw(4, 6)
    assert_same(function, x, torch.tensor([0, 3]))
    with pytest.raises((IndexError, RuntimeError, AssertionError, ValueError)):
        eager(function, x, torch.tensor([0, 4]))
    (message,) = replayed(function, x, torch.tensor([0, 4]))[1]
    assert message.startswith(f"{__file__}:")


def test_text_may_be_printed_and_that_of_a_known_tensor_is_real(capsys):
    def function(x):
        print(f"loss {x.sum().item():.3f}", x)
        assert (str(torch.arange(2)), f"{torch.ones(()):.1f}") == ("tensor([0, 1])", "1.0")

    trace(function, draw(4))
    assert capsys.readouterr().out == "loss <traced float64[]> <traced float32[4]>\n"


def test_a_python_integer_does_not_wrap_or_truncate_in_silence():
    assert replayed(lambda n: 2 ** n.item(), torch.tensor(-3))[1]
    assert replayed(lambda n: n.item() * 2**40, torch.tensor(2**30))[1]


def test_a_custom_operator_is_refused_until_it_has_a_translation():
    @torch.library.custom_op("tests::softcap", mutates_args=())
    def softcap(x: torch.Tensor, limit: float) -> torch.Tensor:
        return limit * torch.from_numpy(x.numpy() / limit).tanh()

    def save(ctx, inputs, output):
        ctx.slope = 1 - (output.detach() / inputs[1]) ** 2

    softcap.register_fake(lambda x, limit: torch.empty_like(x))
    softcap.register_autograd(lambda ctx, gradient: (gradient * ctx.slope, None), setup_context=save)
    function = with_gradients(lambda x: softcap(x, 0.5))
    with pytest.raises(BadInput, match="tests::softcap has no translation"):
        trace(function, draw(4))
    translation(softcap)(lambda x, limit: limit * jnp.tanh(x / limit))
    assert_same(function, draw(4))


def test_a_custom_operator_may_write_to_its_arguments():
    @torch.library.custom_op("tests::accumulate", mutates_args=["total"])
    def accumulate(x: torch.Tensor, total: torch.Tensor) -> torch.Tensor:
        total += x.sum(0)
        return x * 2

    accumulate.register_fake(lambda x, total: torch.empty_like(x))
    translation("tests::accumulate")(lambda x, total: (x * 2, total + x.sum(0)))
    assert_same(lambda x, totals: (accumulate(x, totals[1]), totals), draw(4, 6), draw(2, 6))
