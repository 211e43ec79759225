"""Lets code that is being traced read the values of its arrays, as it could if it ran eagerly."""

import itertools
from collections.abc import Callable
from typing import Any

import jax
import numpy as np
from jax._src import core, source_info_util
from jax._src.interpreters import partial_eval

_READERS = ("__array__", "__bool__", "__int__", "__float__", "__index__", "item", "tolist", "tobytes")


def answer_reads(value_of: Callable[[Any], np.ndarray]) -> None:
    """Has the current trace's arrays get their values from `value_of`, which is given a jaxpr that computes one.

    This cannot be undone, so it is only for a process that is thrown away.
    """
    trace: Any = core.trace_ctx.trace

    def reader(name: str) -> Callable[..., Any]:
        usual = getattr(partial_eval.DynamicJaxprTracer, name, None)

        def read(tracer: Any, *arguments: Any, **keywords: Any) -> Any:
            if tracer._trace is not trace:
                return (usual or core.Tracer.__array__)(tracer, *arguments, **keywords)
            names = trace.frame.debug_info.with_unknown_names()
            jaxpr, constants = trace.to_jaxpr([tracer], names, source_info_util.current())
            jaxpr, kept = partial_eval.dce_jaxpr(partial_eval.convert_constvars_jaxpr(jaxpr), [True])
            needed = list(itertools.compress(constants, kept))
            closed = jax.make_jaxpr(lambda: core.eval_jaxpr(jaxpr, [], *needed))()
            return getattr(value_of(closed), name)(*arguments, **keywords)

        return read

    for name in _READERS:
        setattr(partial_eval.DynamicJaxprTracer, name, reader(name))


def evaluate_now(jaxpr: Any) -> np.ndarray:
    """Returns the result of a jaxpr that has no arguments, even inside a trace."""
    with core.eval_context():
        return np.asarray(core.eval_jaxpr(jaxpr.jaxpr, jaxpr.consts)[0])
