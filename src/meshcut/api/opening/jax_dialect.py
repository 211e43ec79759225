"""Takes what a caller gives an open run of a JAX job, by `jax.jit`'s rules."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from functools import partial, wraps
from typing import Any

from meshcut.api.jitting.calls import Call, Parameters
from meshcut.frontend.jax.retracing import CheckedBatches
from meshcut.job import Job
from meshcut.job.calls import Arguments, Translated
from meshcut.job.target_devices import on_host

_ALL_TRACED = Parameters((), (), (), ())


class JaxDialect:
    """Takes pytrees of arrays, and gives them back with NumPy's."""

    def __init__(self, job: Job) -> None:
        self._batches = CheckedBatches(job, "step", "batch")
        if job.batch_shapes is None:
            with on_host():
                self._batches(0)

    def opened(self) -> AbstractContextManager[object]:
        return nullcontext()

    def batch(self, given: Any, step: int) -> Any:
        return self._batches.check(given, "The batch")

    def tensor(self, array: Any) -> Any:
        return array

    def arguments(self, args: tuple[Any, ...], kwargs: dict[str, Any], title: str, step: int) -> Arguments:
        call = Call(_ALL_TRACED, args, kwargs)
        return Arguments(call.arguments, call.signature, partial(_translate, call), None)


def _translate(call: Call, function: Callable[..., Any]) -> Translated:
    @wraps(function)
    def with_state(state: Any, *arrays: Any) -> Any:
        return call.bind(partial(function, state))(*arrays)

    return Translated(with_state, lambda results: results)
