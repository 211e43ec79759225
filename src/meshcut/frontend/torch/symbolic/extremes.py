"""Gives Python's `max` and `min` of two tensors the gradients of the `if` that they are.

Python drops the operand that loses from autograd's graph, where `torch.where` sends zeros into it. Zeros may turn into
NaN on their way, and an optimizer takes a step with them that it does not take with None. So before a backward pass,
each node gets the condition under which eager PyTorch would run it. What a node passes on counts only if that holds,
and so do the effects of its hooks, and the update of a weight that only it reaches (losers.py).
"""

import contextlib
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextvars import ContextVar
from functools import cache, partial, reduce
from typing import Any, NamedTuple
from unittest import mock

import torch
from jax.extend import source_info_util
from torch.utils.hooks import RemovableHandle

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import callers, refusals, tensors
from meshcut.frontend.torch.symbolic.conditionals import enclosing
from meshcut.project.own_code import is_model_file
from meshcut.support.contexts import setting

Condition = frozenset[tuple[Any, ...]]
"""It holds if any of its terms does. A term has a condition, a choice's node, and which operand must win there."""
_ALWAYS: Condition = frozenset({()})
GIVE_ZEROS = "Use torch.maximum, torch.minimum or clamp, which give zeros."
MAY_BE_NONE = refusals.Untraceable(
    "This uses a gradient that eager PyTorch may leave as None, since Python's `max` or `min` drops the operand that "
    "loses, and nothing else needs this tensor.",
    GIVE_ZEROS,
)
_WRITES_AGAIN = refusals.Untraceable(
    "A checkpoint writes to a tensor as it is recomputed, which may not happen if its operand of Python's `max` or "
    "`min` loses.",
    GIVE_ZEROS,
)
present_choices: ContextVar["Extremes | None"] = ContextVar("present_choices", default=None)
run_only_if: ContextVar[Callable[[torch.Tensor, Callable[[], Any]], Any]] = ContextVar("run_only_if")
"""Calls a function, and keeps its effects only if a condition holds."""


class _Presence(NamedTuple):
    """Whether eager PyTorch has a gradient. It marks the storage as "unsure", and so does True if that is not known."""

    holds: torch.Tensor
    owner: "Extremes"


class Extremes:
    """The choices in one call of the user's code."""

    def __init__(self, optimizers: Sequence[torch.optim.Optimizer]) -> None:
        self._optimizers, self._tests = optimizers, dict[Any, torch.Tensor]()
        self._running: dict[Any, Condition] = {}
        """The nodes of the present backward pass. A reentrant checkpoint adds those of a pass of its own."""
        self._certain = {_ALWAYS}
        self._lacking: dict[torch.Tensor, list[Condition]] = {}
        """The leaves that may have had no gradient before that pass, with the conditions under which it gives one."""
        self._before: dict[torch.Tensor, Any] = {}
        """The mark that each of those has had."""
        self._handles: list[RemovableHandle] = []
        self.unsure = set[Any]()
        """The nodes that eager PyTorch may have left out of a pass."""
        self.has_told_classes = False
        """Whether the code has got an answer from mixed.py. An `if` may then choose as `max` does."""

    @contextlib.contextmanager
    def followed(self) -> Iterator[None]:
        """Returns the context of that call."""
        with setting(present_choices, self), private.running_backward_by(self._backward), noting_hooks(self._handles):
            yield

    def chosen(self, holds: torch.Tensor, one: Any, other: Any) -> torch.Tensor:
        """Returns `one if holds else other`."""
        result = torch.where(holds, one, other)
        if result.grad_fn:
            self._tests[result.grad_fn] = holds
        return result

    @property
    def has_choices(self) -> bool:
        """Whether any choice has been part of autograd's graph."""
        return bool(self._tests)

    def has_gradient(self, tensor: torch.Tensor) -> torch.Tensor | None:
        """Returns whether a tensor requires a gradient in eager PyTorch, if a choice decides that."""
        if tensor.grad_fn is None:
            return None
        conditions = self._conditions([tensor], _ALWAYS)
        reaches_any = _either(each for node, each in conditions.items() if not any(_following(node)))
        value_of = cache(lambda x: self._value(x, value_of))
        return None if reaches_any == _ALWAYS else value_of(reaches_any)

    def _backward(self, run: Callable[..., Any], outputs: Any, *args: Any, **kwargs: Any) -> Any:
        """Stands in for `run`, which is autograd's engine."""
        if not self._tests:
            return run(outputs, *args, **kwargs)
        outer = self._running.get(private.backward_node())
        conditions, inputs = self._conditions(outputs, outer or _ALWAYS), set(map(_node_of, args[3] or ()))
        ends = {node for node in conditions if not any(_following(node))}
        value_of = cache(lambda x: self._value(x, value_of))
        if not outer:  # If no end is reached, eager PyTorch raises an error.
            reaches_any = _either(conditions[node] for node in ends)
            self._running, self._certain, self._lacking, self._before = {}, {_ALWAYS, reaches_any}, {}, {}
            if reaches_any != _ALWAYS and not all(self._is_indifferent(getattr(x, "variable", None)) for x in ends):
                private.assert_in_step(value_of(reaches_any), "after `max` or `min` the loss needs no gradient")
        self._running |= conditions
        unsure = {node: each for node, each in conditions.items() if each not in self._certain}
        self.unsure.update(unsure)
        for node in conditions if kwargs["accumulate_grad"] else ():
            if hasattr(node, "variable") and (node in inputs or not inputs):
                self._note_leaf(node.variable, conditions[node])
        with contextlib.ExitStack() as stack:
            if unsure:
                self._watch_effects({node: value_of(condition) for node, condition in unsure.items()}, stack)
            for node, condition in unsure.items():
                leaves = [x and (x in ends or x in inputs or conditions[x] != condition) for x in _following(node)]
                if any(leaves):
                    stack.enter_context(node.register_hook(partial(self._gated, value_of(condition), leaves)))
            results = run(outputs, *args, **kwargs)
        for given, result in zip(args[3] or (), results or (), strict=False):
            if result is not None and _node_of(given) in unsure:
                tensors.forbid(result.untyped_storage(), MAY_BE_NONE)
        for leaf, each in () if outer else self._lacking.items():
            if leaf.grad is not None and _either(each) not in self._certain:
                vars(leaf.grad.untyped_storage())["unsure"] = self._presence(leaf, value_of(_either(each)))
        return results

    def _presence(self, leaf: torch.Tensor, is_reached: torch.Tensor) -> _Presence | bool:
        if (before := self._before.get(leaf)) is None:
            return _Presence(is_reached, self)
        return _Presence(is_reached | before.holds, self) if getattr(before, "owner", None) is self else True

    def _watch_effects(self, unsure: Mapping[Any, torch.Tensor], stack: contextlib.ExitStack) -> None:
        """Has the Python that autograd calls for some nodes count only if their conditions hold."""

        def only_if_reached(function: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
            node, call = private.backward_node(), partial(function, *args, **kwargs)
            if node not in unsure or private.recomputation(node) is not None:
                return call()
            return run_only_if.get()(unsure[node], call)

        def put_back(hooks: dict[int, Any], number: int, hook: Any) -> None:
            hooks.update({number: hook} if number in hooks else {})

        def note_write(tensor: torch.Tensor, _: tensors.Contents | None) -> None:
            storage, node = tensor.untyped_storage(), private.backward_node()
            if not tensors.contents_of(tensor):
                made.add(storage)
            elif node in unsure and storage not in made and private.recomputation(node) is not None:
                raise _WRITES_AGAIN

        made = weakref.WeakSet[torch.UntypedStorage]()
        stack.enter_context(setting(tensors.before_writes, (*tensors.before_writes.get(), note_write)))
        for handle in self._handles:
            if handle.id in (hooks := handle.hooks_dict_ref() or {}):
                stack.callback(put_back, hooks, handle.id, hooks[handle.id])
                hooks[handle.id] = partial(only_if_reached, hooks[handle.id])
        for node in unsure:
            if (code := private.own_backward(node)) and is_model_file(code.co_filename):
                stack.enter_context(mock.patch.dict(vars(node), apply=partial(only_if_reached, node.apply)))

    def _note_leaf(self, leaf: torch.Tensor, condition: Condition) -> None:
        """Lets the pass add to a gradient that may be None. That makes it certain, unless the pass is in a branch."""
        if condition not in self._certain and any(getattr(leaf, name) for name in private.TENSOR_HOOKS):
            raise MAY_BE_NONE.at(source_info_util.current().traceback)
        notes = {} if leaf.grad is None else vars(leaf.grad.untyped_storage())
        if "unsure" in notes and enclosing.get():
            self._before[leaf] = notes["unsure"] = True
        elif "unsure" in notes:
            self._before[leaf] = notes.pop("unsure")
        if leaf in self._before or leaf.grad is None or leaf in self._lacking:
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
        is_sgd = {type(optimizer) for optimizer, _ in groups} == {torch.optim.SGD}
        return is_sgd and all(takes_zeros_for_none(group) for _, group in groups)


def takes_zeros_for_none(of_sgd: Mapping[str, Any]) -> bool:
    """Tells whether SGD with these settings leaves a weight alone whose gradient is zeros."""
    return all(type(each) in (int, float) and not each for each in map(of_sgd.get, ("momentum", "weight_decay")))


def noting_hooks(handles: list[RemovableHandle]) -> contextlib.AbstractContextManager[Any]:
    """Returns a context in which the handle of each new hook is added to a list. Only C++ may know of that hook."""

    def make_handle(handle: RemovableHandle, *args: Any, **kwargs: Any) -> None:
        plain(handle, *args, **kwargs)
        handles.append(handle)

    plain = RemovableHandle.__init__
    return mock.patch.object(RemovableHandle, "__init__", make_handle)


def is_unsure(gradient: torch.Tensor) -> bool:
    """Tells whether eager PyTorch may have None in place of a leaf's gradient."""
    return "unsure" in vars(gradient.untyped_storage())


def presence_of(gradient: torch.Tensor) -> torch.Tensor:
    """Returns whether eager PyTorch has such a gradient, unless an earlier step or a branch has decided that."""
    mark: _Presence | bool = vars(gradient.untyped_storage())["unsure"]
    if isinstance(mark, bool) or mark.owner is not present_choices.get():
        raise MAY_BE_NONE.at(source_info_util.current().traceback)
    return mark.holds


def require_certain(tensor: torch.Tensor, gradient: torch.Tensor) -> None:
    """Refuses to show the user's code a gradient that may be None, since that code may only test for that."""
    is_retained = (choices := present_choices.get()) and choices.unsure and tensor.grad_fn in choices.unsure
    if (is_retained or is_unsure(gradient)) and callers.is_called_by_model():
        raise MAY_BE_NONE.at(source_info_util.current().traceback)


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
