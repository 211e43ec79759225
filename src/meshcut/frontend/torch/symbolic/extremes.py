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
from meshcut.frontend.torch.symbolic import callers, refusals, tensors
from meshcut.frontend.torch.symbolic.conditionals import enclosing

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
        self._running: dict[Any, Condition] = {}
        """The nodes of the present backward pass. A reentrant checkpoint adds those of a pass of its own."""
        self._certain = {_ALWAYS}
        self._lacking: dict[torch.Tensor, list[Condition]] = {}
        """The leaves that may have had no gradient before that pass, with the conditions under which it gives one."""

    def chosen(self, holds: torch.Tensor, one: Any, other: Any) -> torch.Tensor:
        """Returns `one if holds else other`."""
        result = torch.where(holds, one, other)
        if result.grad_fn:
            self._tests[result.grad_fn] = holds
        return result

    def backward(self, run: Callable[..., Any], outputs: Any, *args: Any, **kwargs: Any) -> Any:
        """Stands in for `run`, which is autograd's engine."""
        if not self._tests:
            return run(outputs, *args, **kwargs)
        outer = self._running.get(private.backward_node())
        conditions, inputs = self._conditions(outputs, outer or _ALWAYS), set(map(_node_of, args[3] or ()))
        ends = {node for node in conditions if not any(_following(node))}
        value_of = cache(lambda x: self._value(x, value_of))
        if not outer:  # If no end is reached, eager PyTorch raises an error.
            reaches_any = _either(conditions[node] for node in ends)
            self._running, self._certain, self._lacking = {}, {_ALWAYS, reaches_any}, {}
            if reaches_any != _ALWAYS and not all(self._is_indifferent(getattr(x, "variable", None)) for x in ends):
                private.assert_in_step(value_of(reaches_any), "after `max` or `min` the loss needs no gradient")
        self._running |= conditions
        unsure, handles = {node: each for node, each in conditions.items() if each not in self._certain}, []
        for node in conditions if kwargs["accumulate_grad"] else ():
            if hasattr(node, "variable") and (node in inputs or not inputs):
                self._note_leaf(node.variable, conditions[node])
        for node, condition in unsure.items():
            leaves = [x and (x in ends or x in inputs or conditions[x] != condition) for x in _following(node)]
            handles += [node.register_hook(partial(self._gated, value_of(condition), leaves))] if any(leaves) else []
        try:
            results = run(outputs, *args, **kwargs)
        finally:
            for handle in handles:
                handle.remove()
        for given, result in zip(args[3] or (), results or (), strict=False):
            if result is not None and _node_of(given) in unsure:
                tensors.forbid(result.untyped_storage(), _MAY_BE_NONE)
        for leaf, each in () if outer else self._lacking.items():
            if leaf.grad is not None and _either(each) not in self._certain:
                vars(leaf.grad.untyped_storage())["unsure"] = True
                if not self._is_indifferent(leaf):
                    tensors.forbid(leaf.grad.untyped_storage(), _MAY_BE_NONE)
        return results

    def _note_leaf(self, leaf: torch.Tensor, condition: Condition) -> None:
        """Lets the pass add to a gradient that may be None. That makes it certain, unless the pass is in a branch."""
        if condition not in self._certain and any(getattr(leaf, name) for name in private.TENSOR_HOOKS):
            raise _MAY_BE_NONE.at(source_info_util.current().traceback)
        notes = {} if leaf.grad is None else vars(leaf.grad.untyped_storage())
        if was_unsure := not enclosing.get() and notes.pop("unsure", False):
            notes.pop("refusal", None)
        if was_unsure or leaf.grad is None or leaf in self._lacking:
            self._lacking.setdefault(leaf, []).append(condition)

    def _conditions(self, outputs: Iterable[Any], first: Condition) -> dict[Any, Condition]:
        """Returns the condition of each node. A node is younger than all that follow it, but for the leaves."""
        arriving = {_node_of(each): [first] for each in outputs}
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

    def _value(self, condition: Condition, value_of: Callable[[Condition], torch.Tensor]) -> torch.Tensor:
        terms = []
        for outer, node, is_first in sorted(condition, key=lambda term: (private.node_number(term[1]), term[2])):
            own = self._tests[node] if is_first else ~self._tests[node]
            terms.append(own if outer == _ALWAYS else value_of(outer) & own)
        return reduce(torch.logical_or, terms)

    def _gated(self, holds: torch.Tensor, leaves: list[Any], gradients: Any, _: Any) -> tuple[Any, ...]:
        pairs = zip(gradients, leaves, strict=True)
        return tuple(self.chosen(holds, x, 0) if is_leaving and x is not None else x for x, is_leaving in pairs)

    def _is_indifferent(self, leaf: Any) -> bool:
        """Tells whether a leaf's optimizer takes zeros for None. Only SGD does, with neither momentum nor decay."""
        groups = [(x, group) for x in self._optimizers for group in x.param_groups if leaf in set(group["params"])]
        settings = [group.get(name) for _, group in groups for name in ("momentum", "weight_decay")]
        is_sgd = {type(optimizer) for optimizer, _ in groups} == {torch.optim.SGD}
        return is_sgd and all(type(each) in (int, float) and not each for each in settings)


def require_certain(gradient: torch.Tensor) -> None:
    """Refuses to show the user's code a gradient that may be None, since that code may only test for that."""
    if "unsure" in vars(gradient.untyped_storage()) and callers.is_called_by_model():
        raise _MAY_BE_NONE.at(source_info_util.current().traceback)


def _node_of(output: Any) -> Any:
    return (torch.autograd.graph.get_gradient_edge(output) if torch.is_tensor(output) else output).node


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
