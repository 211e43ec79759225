"""Reads the three kinds of host callback that workers can stand in for: prints, checkify's checks and Equinox's.

Each only formats a text. To learn how, its own Python is run once while compiling, with a `_Slot` for each array, and
what it makes becomes a template for `str.format`.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax.extend.core import Literal

from meshcut.backends.effects import AsJaxPrints, Effect
from meshcut.errors import BadInput
from meshcut.frontend.effects import NOT_HAPPENED, EffectOp
from meshcut.frontend.sources import model_frames
from meshcut.ir import Op, Source, Value
from meshcut.ir.jaxprs import constant_like
from meshcut.ir.keys import to_stored
from meshcut.support.objects import closure_of

Inline = Callable[[Callable[..., Any], Sequence[Value]], list[Value]]
"""Adds a JAX function of some values to the graph, and returns its results."""

_OPEN, _CLOSE = "\0", "\1"
_TO_TEMPLATE = str.maketrans({"{": "{{", "}": "}}", _OPEN: "{", _CLOSE: "}"})
_PRINT_OPTIONS = ("precision", "threshold", "edgeitems", "linewidth", "suppress", "floatmode", "sign")


class _Slot:
    """Stands for an array while a text is made, and leaves a replacement field in it."""

    def __init__(self, field: str) -> None:
        self._field = field

    def __format__(self, spec: str) -> str:
        return f"{_OPEN}{self._field}:{spec}{_CLOSE}"

    def __str__(self) -> str:
        return f"{_OPEN}{self._field}!s{_CLOSE}"

    def __repr__(self) -> str:
        return f"{_OPEN}{self._field}!r{_CLOSE}"

    def __getitem__(self, index: int) -> "_Slot":
        return _Slot(f"{self._field}[{index}]")

    def __getattr__(self, name: str) -> "_Slot":
        if name.startswith("_"):
            raise AttributeError(name)
        return _Slot(f"{self._field}.{name}")


def _slots(count: int) -> list[_Slot]:
    return [_Slot(str(position)) for position in range(count)]


def read_print(op: Op, inline: Inline) -> EffectOp:
    """Returns the effect of a `jax.debug.print`."""
    leaves: list[Any] = _slots(len(op.operands))
    for position, value in sorted(op.params["static_args"], key=lambda pair: pair[0]):
        leaves.insert(position, value)
    fmt, (positional, named) = op.params["fmt"], jax.tree.unflatten(op.params["in_tree"], leaves)
    text = fmt.format(*positional, **named) if op.params["has_placeholders"] else " ".join(map(str, (fmt, *positional)))
    options = {name: value for name, value in op.params["np_printoptions"] if name in _PRINT_OPTIONS}
    arguments = inline(lambda *arrays: list(map(to_stored, arrays)), op.operands)
    effect = Effect(False, {0: _template(text, arguments, op.source)}, is_conditional=False, print_options=options)
    return EffectOp(arguments, [], source=op.source, effect=effect)


def read_checks(op: Op, inline: Inline) -> Iterator[EffectOp]:
    """Yields an effect for each kind of error that a `checkify.check` or `checkify.check_error` may raise."""
    if op.params["debug"]:  # A `debug_check` counts only under `checkify.checkify`.
        return
    error = jax.tree.unflatten(op.params["err_tree"], op.operands)
    for kind, has_failed in error._pred.items():
        choice, *payload = inline(_first_failure, [has_failed, error._code[kind], *error._payload[kind]])
        templates = {}
        for code, tree in error._metadata.items():
            if tree.num_leaves == len(payload) and tree.node_data()[0] is kind.error_type:
                exception = jax.tree.unflatten(tree, _slots(len(payload)))
                frames = model_frames(exception.traceback_info)
                source = Source(*frames[-1][:2]) if frames else op.source
                templates[code] = f"{source}: {str(exception).strip()}".translate(_TO_TEMPLATE)
        effect = Effect(True, templates, is_conditional=True)
        yield EffectOp([choice, *payload], [], source=op.source, effect=effect)


def _first_failure(has_failed: Any, code: Any, *payload: Any) -> list[Any]:
    """Returns an error's code, or NOT_HAPPENED, and its payload. Under `vmap` they are the first failing row's."""
    arrays = [jnp.where(has_failed, code.astype(np.int32), NOT_HAPPENED), *payload]
    if not has_failed.ndim:
        return arrays
    first = jnp.argmax(has_failed.ravel())
    return [array.reshape(has_failed.size, *array.shape[has_failed.ndim :])[first] for array in arrays]


def read_error_if(cond: Op, inline: Inline) -> Callable[[list[Value]], EffectOp] | None:
    """If a conditional is Equinox's `error_if`, returns a function from the results of its branch 0 to its effect."""
    if len(cond.params["branches"]) != 2:
        return None
    raising = cond.params["branches"][1].jaxpr
    for equation in raising.eqns:
        function = getattr(equation.params.get("callback"), "callback_func", None)
        if function and (function.__module__, getattr(function, "__name__", "")) == ("equinox._errors", "raises"):
            (atom,) = equation.invars
            if isinstance(atom, Literal):
                index = constant_like(atom.val, atom.aval)
            elif atom in raising.invars:
                index = cond.operands[1 + raising.invars.index(atom)]
            else:
                return None
            (choice,) = inline(lambda way, index: _first_failure(way > 0, index), [cond.operands[0], index])
            messages = enumerate(closure_of(function)["msgs"])
            templates = {code: f"{cond.source}: {text}".translate(_TO_TEMPLATE) for code, text in messages}
            return partial(_guarding, Effect(True, templates, is_conditional=True), choice, cond.source)
    return None


def _guarding(effect: Effect, choice: Value, source: Source, values: list[Value]) -> EffectOp:
    return EffectOp([*values, choice], [Value(value.type) for value in values], source=source, effect=effect)


def _template(text: str, arguments: Sequence[Value], source: Source) -> str:
    """Returns the template for a text with slots, and refuses one that could not be filled."""
    template = text.translate(_TO_TEMPLATE)
    try:
        template.format(*(AsJaxPrints(np.broadcast_to(np.zeros((), each.dtype), each.shape)) for each in arguments))
    except (TypeError, ValueError, LookupError, AttributeError) as error:
        types = ", ".join(str(each.type) for each in arguments)
        raise BadInput(f"{source} cannot format its arguments ({types}): {error}. Change the format.") from None
    return template
