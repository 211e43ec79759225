"""Gives Python's `max` and `min` of two tensors the gradients of the `if` that they are.

Python drops the operand that loses from autograd's graph, where `torch.where` sends zeros into it. Zeros may turn into
NaN on their way, and an optimizer takes a step with them that it does not take with None. So before a backward pass,
each node gets the condition under which eager PyTorch would run it. What a node passes on counts only if that holds.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import cache, partial, reduce
from typing import Any

import torch
from jax.extend import source_info_util

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import refusals, tensors

Condition = frozenset[tuple[Any, ...]]
"""It holds if any of its terms does. A term has a condition, a choice's node, and which operand must win there."""
_ALWAYS: Condition = frozenset({()})
_MAY_BE_NONE = refusals.Untraceable(
    "This uses a gradient that eager PyTorch may leave as None, since Python's `max` or `min` drops the operand that "
    "loses, and nothing else needs this tensor.",
    "Use torch.maximum, torch.minimum or clamp, which give zeros.",
)


class Extremes:
    """The choices in one call of the user's code."""

    def __init__(self, optimizers: Sequence[torch.optim.Optimizer]) -> None:
        self._optimizers, self._tests = optimizers, dict[Any, torch.Tensor]()

    def chosen(self, holds: torch.Tensor, one: Any, other: Any) -> torch.Tensor:
        """Returns `one if holds else other`."""
        result = torch.where(holds, one, other)
        if result.grad_fn:
            self._tests[result.grad_fn] = holds
        return result

    def backward(self, run: Callable[..., Any], outputs: Any, *args: Any, **kwargs: Any) -> Any:
        """Stands in for `run`, which is autograd's engine."""
        conditions = self._conditions(outputs) if self._tests else {}
        if all(each is _ALWAYS for each in conditions.values()):
            self._unsure_gradients(conditions)
            return run(outputs, *args, **kwargs)
        inputs = [] if kwargs["accumulate_grad"] else list(map(_node_of, args[3]))
        ends = {node for node in conditions if not any(_following(node))}
        reaches_any = _either(conditions[node] for node in ends)
        unsure = {node: each for node, each in conditions.items() if each not in (_ALWAYS, reaches_any)}
        if any(private.is_checkpoint(node) or _has_hooks(node) for node in unsure):  # These would not wait for the end.
            raise _MAY_BE_NONE.at(source_info_util.current().traceback)
        lacking, value_of = (
            [] if inputs else self._unsure_gradients(conditions),
            cache(lambda x: self._value(x, value_of)),
        )
        if reaches_any != _ALWAYS and not all(self._takes_zeros_for_none(getattr(x, "variable", None)) for x in ends):
            private.assert_in_step(
                value_of(reaches_any), "after `max` or `min` the loss needs no gradient, so use clamp"
            )
        handles = []
        for node, condition in unsure.items():
            leaves = [
                x is not None and (x in ends or x in inputs or conditions[x] != condition) for x in _following(node)
            ]
            handles += [node.register_hook(partial(self._gated, value_of(condition), leaves))] if any(leaves) else []
        try:
            results = run(outputs, *args, **kwargs)
        finally:
            for handle in handles:
                handle.remove()
        gradients = [each for node, each in zip(inputs, results or (), strict=True) if node in unsure]
        gradients += [x.variable.grad for x in lacking if x in unsure and not self._takes_zeros_for_none(x.variable)]
        for each in filter(torch.is_tensor, gradients):
            tensors.forbid(each.untyped_storage(), _MAY_BE_NONE)
        return results

    def _conditions(self, outputs: Iterable[Any]) -> dict[Any, Condition]:
        """Returns the condition of each node. A node is younger than all that follow it, but for the leaves."""
        arriving = {_node_of(each): [_ALWAYS] for each in outputs}
        nodes = list(arriving)
        for node in nodes:
            for each in filter(None, _following(node)):
                if each not in arriving:
                    arriving[each] = []
                    nodes.append(each)
        conditions = {}
        for node in sorted(nodes, key=lambda x: (hasattr(x, "variable"), -private.node_number(x))):
            conditions[node] = own = _either(arriving[node])
            for at, each in enumerate(_following(node)):
                if each is not None:
                    arriving[each].append(frozenset({(own, node, not at)}) if node in self._tests else own)
        return conditions

    def _unsure_gradients(self, nodes: Iterable[Any]) -> list[Any]:
        """Returns the nodes of the leaves that may have no gradient yet, and lets the pass add to theirs."""
        found = []
        for node in (each for each in nodes if hasattr(each, "variable")):
            notes = {} if (gradient := node.variable.grad) is None else vars(gradient.untyped_storage())
            if gradient is None or (notes.get("refusal") is _MAY_BE_NONE and notes.pop("refusal")):
                found.append(node)
        return found

    def _value(self, condition: Condition, value_of: Callable[[Condition], torch.Tensor]) -> torch.Tensor:
        terms = []
        for outer, node, is_first in sorted(condition, key=lambda term: (private.node_number(term[1]), term[2])):
            own = self._tests[node] if is_first else ~self._tests[node]
            terms.append(own if outer == _ALWAYS else value_of(outer) & own)
        return reduce(torch.logical_or, terms)

    def _gated(self, holds: torch.Tensor, leaves: list[bool], gradients: Any, _: Any) -> tuple[Any, ...]:
        pairs = zip(gradients, leaves, strict=True)
        return tuple(self.chosen(holds, x, 0) if is_leaving and x is not None else x for x, is_leaving in pairs)

    def _takes_zeros_for_none(self, leaf: Any) -> bool:
        """Only SGD does, with neither momentum nor decay."""
        groups = [(x, group) for x in self._optimizers for group in x.param_groups if leaf in set(group["params"])]
        settings = [group.get(name) for _, group in groups for name in ("momentum", "weight_decay")]
        is_sgd = {type(optimizer) for optimizer, _ in groups} == {torch.optim.SGD}
        return is_sgd and all(type(each) in (int, float) and not each for each in settings)


def _node_of(output: Any) -> Any:
    return (torch.autograd.graph.get_gradient_edge(output) if torch.is_tensor(output) else output).node


def _has_hooks(node: Any) -> bool:
    return hasattr(node, "variable") and any(getattr(node.variable, name) for name in private.TENSOR_HOOKS)


def _following(node: Any) -> list[Any]:
    return [each for each, _ in node.next_functions]


def _either(conditions: Iterable[Condition]) -> Condition:
    """Returns a condition that holds if any of these does. Both sides of a choice add up to that choice's own."""
    terms = set[Any]().union(*conditions)

    def is_implied(term: Any) -> bool:
        return bool(term) and all(each in terms or is_implied(each) for each in term[0])

    while () not in terms and (both := [x for x in terms if x[2] and (*x[:2], False) in terms and not is_implied(x)]):
        terms.update(*(term[0] for term in both))
    return _ALWAYS if () in terms else frozenset(term for term in terms if not is_implied(term))
