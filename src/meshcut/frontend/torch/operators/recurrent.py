"""Runs `nn.LSTM`, `nn.GRU` and `nn.RNN` as one scan forward and one backward for each layer and direction.

PyTorch would unroll them, so the program would grow with the sequence. Only the matmul with the previous state is in
the loop. The inputs' matmul comes before it, and the weights' gradients after it, each once for the whole sequence.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import torch
from jax import lax

from meshcut.frontend.torch import private
from meshcut.frontend.torch.operators.helpers import Array
from meshcut.frontend.torch.symbolic.dtypes import widened, working
from meshcut.frontend.torch.symbolic.registry import LIBRARY, translation

Tensor = torch.Tensor
RECURRENT = ("lstm", "gru", "rnn_tanh", "rnn_relu")
"""The names of PyTorch's functions, which also name the kinds of cell."""

LIBRARY.define("recur(str kind, bool reverse, Tensor x, Tensor[] states, Tensor[] weights) -> Tensor[]")
LIBRARY.define(
    "recur_backward(str kind, bool reverse, Tensor x, Tensor[] states, Tensor[] weights, Tensor[] saved,"
    " Tensor[] gradients) -> Tensor[]"
)
LIBRARY.define("recur_derivative(str kind, bool reverse, int[] counts, Tensor[] tensors) -> Tensor[]")


def recurrent(function: Callable[..., Any], kind: str, *args: Any) -> Any:
    """Stands in for `torch.lstm` and its like. `function` itself unrolls or refuses the calls that are not covered."""
    if not isinstance(args[3], bool) or private.is_transforming() or not args[0].numel():
        return function(*args)  # The first is a `PackedSequence`.
    x, first, weights, _, layers, dropout, is_training, is_bidirectional, batch_first = args
    if x.size(int(batch_first)) == 1:  # This needs no loop, and a projection may then have no gradient.
        return function(*args)
    x, first, weights = _autocast(kind, x, list(first) if kind == "lstm" else [first], weights)
    dtypes = {each.dtype for each in (x, *weights, *([] if torch.is_autocast_enabled("cpu") else first))}
    if len(dtypes) > 1 or not x.is_floating_point():
        return function(*args)
    directions, last = 1 + is_bidirectional, []
    count = len(weights) // (layers * directions)
    x = x.transpose(0, 1) if batch_first else x
    for layer in range(layers):
        x, outputs = torch.dropout(x, dropout, is_training) if layer else x, []
        for at in range(layer * directions, (layer + 1) * directions):
            own = [*(each[at] for each in first), *weights[at * count : (at + 1) * count]]
            output, *states = _Recurrence.apply(kind, at % directions == 1, x, *own)
            outputs.append(output)
            last.append(states)
        x = torch.cat(outputs, -1)
    return x.transpose(0, 1) if batch_first else x, *map(torch.stack, zip(*last, strict=True))


def _autocast(kind: str, x: Tensor, states: list[Tensor], weights: Sequence[Tensor]) -> Any:
    """A GPU narrows all that cuDNN is given. A CPU narrows only the matmuls, so a state that is mixed in stays wide."""
    if not torch.is_autocast_enabled("cpu") or x.dtype == torch.float64:
        return x, states, weights
    narrow = torch.get_autocast_dtype("cpu")
    if torch.is_autocast_enabled("cuda") or kind.startswith("rnn"):
        states = [each.to(narrow) for each in states]
    else:
        states = [each.to(torch.promote_types(states[-1].dtype, narrow)) for each in states]
        states[0] = states[0] if states[0].shape == states[-1].shape else states[0].to(narrow)
    return x.to(narrow), states, [each.to(narrow) for each in weights]


def _grouped(kind: str, arrays: Sequence[Any]) -> tuple[Any, list[Any], list[Any]]:
    """Returns the input, the first states and the weights of one direction of one layer."""
    first_weight = 1 + _count_states(kind)
    return arrays[0], list(arrays[1:first_weight]), list(arrays[first_weight:])


def _count_states(kind: str) -> int:
    return 2 if kind == "lstm" else 1


class _Recurrence(torch.autograd.Function):
    """Returns every hidden state and then the last states. Time is the first dimension."""

    @staticmethod
    def forward(ctx: Any, kind: str, reverse: bool, *tensors: Tensor) -> Any:
        returned, count = torch.ops.meshcut.recur(kind, reverse, *_grouped(kind, tensors)), 1 + _count_states(kind)
        ctx.kind, ctx.reverse, ctx.operands = kind, reverse, len(tensors)
        ctx.save_for_backward(*tensors, *returned[count:])
        return tuple(returned[:count])

    @staticmethod
    def backward(ctx: Any, *gradients: Tensor) -> Any:
        kept = ctx.saved_tensors
        tensors, saved = kept[: ctx.operands], kept[ctx.operands :]
        if torch.is_grad_enabled():
            return None, None, *_Derivative.apply(ctx.kind, ctx.reverse, [ctx.operands], *tensors, *gradients)
        grouped = _grouped(ctx.kind, tensors)
        return None, None, *torch.ops.meshcut.recur_backward(ctx.kind, ctx.reverse, *grouped, saved, gradients)


class _Derivative(torch.autograd.Function):
    """Returns gradients that can be differentiated in turn, for `create_graph=True`."""

    @staticmethod
    def forward(ctx: Any, kind: str, reverse: bool, counts: list[int], *tensors: Tensor) -> Any:
        ctx.next_order = kind, reverse, [*counts, len(tensors)]
        ctx.save_for_backward(*tensors)
        return tuple(torch.ops.meshcut.recur_derivative(kind, reverse, counts, tensors))

    @staticmethod
    def backward(ctx: Any, *gradients: Tensor) -> Any:
        return None, None, None, *_Derivative.apply(*ctx.next_order, *ctx.saved_tensors, *gradients)


def _recur_shapes(kind: str, reverse: bool, x: Tensor, states: list[Tensor], weights: list[Tensor]) -> list[Tensor]:
    def stacked(state: Tensor) -> Tensor:
        return state.new_empty(len(x), *state.shape)

    if x.shape[1:] != (len(states[0]), weights[0].shape[1]) or states[0].shape[1] != weights[1].shape[1]:
        raise RuntimeError(f"A recurrent layer's weights do not fit an input of {x.shape} and {states[0].shape}.")
    sums = [x.new_empty(*x.shape[:2], len(weights[0])) for _ in range(1 + (kind == "gru"))]
    return [stacked(states[0]), *(each.new_empty(each.shape) for each in states), *map(stacked, states), *sums]


def _backward_shapes(kind: str, reverse: bool, x: Tensor, states: list[Tensor], weights: list[Tensor], *_: Any) -> Any:
    return [each.new_empty(each.shape) for each in (x, *states, *weights)]


def _derivative_shapes(kind: str, reverse: bool, counts: list[int], tensors: list[Tensor]) -> list[Tensor]:
    return [each.new_empty(each.shape) for each in tensors[: counts[-1]]]


LIBRARY.impl("recur", _recur_shapes, "Meta")
LIBRARY.impl("recur_derivative", _derivative_shapes, "Meta")
LIBRARY.impl("recur_backward", _backward_shapes, "Meta")


def _cell(kind: str, sums: Sequence[Array], states: Sequence[Array]) -> list[Array]:
    """Returns the next states, before any projection. A GRU has the sums of its input and of its state apart."""
    if kind == "lstm":
        enter, forget, candidate, show = jnp.split(sums[0], 4, -1)
        memory = lax.logistic(forget) * states[1] + lax.logistic(enter) * jnp.tanh(candidate)
        return [lax.logistic(show) * jnp.tanh(memory), memory]
    if kind == "gru":
        of_input, of_state = (jnp.split(each, 3, -1) for each in sums)
        reset, keep = (lax.logistic(of_input[gate] + of_state[gate]) for gate in (0, 1))
        candidate = jnp.tanh(of_input[2] + reset * of_state[2])
        return [(states[0] - candidate) * keep + candidate]
    return [jnp.tanh(sums[0]) if kind == "rnn_tanh" else jnp.where(sums[0] <= 0, 0, sums[0])]


def _product(pattern: str, left: Array, right: Array) -> Array:
    return jnp.einsum(pattern, left.astype(right.dtype), right, preferred_element_type=working(right.dtype))


def _like(arrays: Sequence[Array], models: Sequence[Array]) -> list[Array]:
    return [array.astype(model.dtype) for array, model in zip(arrays, models, strict=True)]


def _parts(weights: Sequence[Array]) -> tuple[Array, Array, Sequence[Array], Array | None]:
    """Returns the matrices of the input and of the state, their biases if they have any, and an LSTM's projection."""
    return weights[0], weights[1], weights[2:4] if len(weights) > 3 else (), weights[-1] if len(weights) % 2 else None


@translation("meshcut::recur")
def recur(kind: str, reverse: bool, x: Array, states: list[Array], weights: list[Array]) -> list[Array]:
    """Returns the outputs and the last states, and for the backward pass each step's earlier states and sums."""
    of_input, of_state, biases, projection = _parts(weights)
    of_state = of_state.T

    def step(states: list[Array], inputs: Array) -> Any:
        terms = [widened(inputs), _product("bh,hg->bg", states[0], of_state)]
        terms = [term + bias for term, bias in zip(terms, biases, strict=False)] or terms
        sums = [each.astype(x.dtype) for each in (terms if kind == "gru" else [terms[0] + terms[1]])]
        new = _cell(kind, list(map(widened, sums)), list(map(widened, states)))
        new[0] = new[0] if projection is None else _product("bh,ph->bp", new[0], projection)
        new = _like(new, states)
        return new, [new[0], *states, *sums]

    last, (outputs, *saved) = lax.scan(step, states, jnp.einsum("tbi,gi->tbg", x, of_input), reverse=reverse)
    return [outputs, *last, *saved]


@translation("meshcut::recur_backward")
def recur_backward(
    kind: str, reverse: bool, x: Array, states: list[Array], weights: list[Array], *rest: list[Array]
) -> list[Array]:
    """Returns the gradients of the input, of the first states and of the weights."""
    (of_input, of_state, biases, projection), (saved, (gradients, *of_last)) = _parts(weights), rest
    earlier, sums = saved[: len(states)], saved[len(states) :]

    def step(carried: list[Array], row: Any) -> Any:
        gradient, *operands = jax.tree.map(widened, row)
        new, pull_back = jax.vjp(partial(_cell, kind), *operands)
        total = carried[0] + gradient
        inner = total if projection is None else _product("bp,ph->bh", total, projection)
        of_sums, of_states = pull_back([inner, *carried[1:]])
        of_sums = _like(of_sums, sums)
        through_sums = _product("bg,gh->bh", of_sums[-1], of_state)
        of_states[0] = of_states[0] + through_sums if kind == "gru" else through_sums
        return of_states, (of_sums, [] if projection is None else _like([total, new[0]], [x, x]))

    rows = (gradients, sums, earlier)
    of_first, (of_sums, projected) = lax.scan(step, list(map(widened, of_last)), rows, reverse=not reverse)
    outer = partial(_product, "tbg,tbh->gh")
    found = [outer(of_sums[0], x), outer(of_sums[-1], earlier[0].astype(x.dtype))]
    of_biases = [widened(each).sum((0, 1)) for each in of_sums]
    found += [of_biases[0], of_biases[-1]] if biases else []
    found += [outer(*projected)] if projected else []
    return [_product("tbg,gi->tbi", of_sums[0], of_input), *of_first, *found]


@translation("meshcut::recur_derivative")
def recur_derivative(kind: str, reverse: bool, counts: list[int], arrays: list[Array]) -> list[Array]:
    """Differentiates the recurrence once for each count, which is the number of arguments of the order before."""
    if not counts:
        return recur(kind, reverse, *_grouped(kind, arrays))[: 1 + _count_states(kind)]
    _, pull_back = jax.vjp(partial(recur_derivative, kind, reverse, counts[:-1]), arrays[: counts[-1]])
    return list(pull_back(arrays[counts[-1] :])[0])
