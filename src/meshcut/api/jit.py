"""`meshcut.jit`: like `jax.jit`, for a mesh of workers."""

import weakref
from collections.abc import Callable, Hashable, Mapping
from typing import TYPE_CHECKING, Any

import jax
import numpy as np

from meshcut.api.arguments import sizes_of
from meshcut.compiler import Options, compile_function
from meshcut.frontend.jaxprs import shape_of, weakly_typed
from meshcut.ir import ArrayType
from meshcut.ir.keys import from_stored, to_stored
from meshcut.report.plan import Plan
from meshcut.target import Target
from meshcut.units import parse_cap

if TYPE_CHECKING:
    from meshcut.runtime import LocalPool


class Partitioned:
    """Call it like the function. Its workers start at the first call, and stay until `close` or the end of a `with`."""

    def __init__(
        self,
        function: Callable[..., Any],
        mesh: dict[str, int],
        in_shardings: Any,
        out_shardings: Any,
        options: Options,
    ):
        self._function, self._mesh, self._options = function, mesh, options
        self._shardings = (in_shardings, out_shardings)
        self._plans: dict[Hashable, Plan] = {}
        self._workers: LocalPool | None = None
        self._loaded: Plan | None = None

    def plan(self, *arguments: Any) -> Plan:
        """Compiles for arrays or `jax.ShapeDtypeStruct`s like these, and runs nothing."""
        leaves, structure = jax.tree.flatten(jax.tree.map(shape_of, arguments))
        key = (structure, *((leaf.shape, leaf.dtype, leaf.weak_type) for leaf in leaves))
        if key not in self._plans:
            compiled = compile_function(self._function, arguments, self._mesh, *self._shardings, self._options)
            self._plans[key] = Plan(compiled, getattr(self._function, "__name__", "function"))
        return self._plans[key]

    def __call__(self, *arguments: Any) -> Any:
        """Whole arrays go in, and whole NumPy arrays come out."""
        from meshcut.runtime import LocalPool

        plan = self.plan(*arguments)
        if self._workers is None:
            self._workers, self._loaded = LocalPool(self._options.engine), None
            weakref.finalize(self, self._workers.close)
        if self._loaded is not plan:
            self._workers.load(plan.compiled.bundle)
            self._loaded = plan
        function, leaves = plan.compiled.main.function, plan.compiled.bundle.functions["call"].inputs
        inputs = [
            np.asarray(to_stored(given), leaf.dtype)
            for given, leaf in zip(jax.tree.leaves(arguments), leaves, strict=True)
        ]
        shapes, structure = jax.tree.flatten(function.result_shapes)
        return jax.tree.unflatten(structure, map(_result, self._workers.call(inputs), shapes))

    def close(self) -> None:
        if self._workers:
            self._workers.close()
        self._workers = None

    def __enter__(self) -> "Partitioned":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _result(data: np.ndarray, shape: jax.ShapeDtypeStruct) -> Any:
    """NumPy has no typed keys and no weak types, so those results are JAX arrays."""
    if shape.weak_type:
        return weakly_typed(data)
    return from_stored(data, ArrayType(shape.shape, shape.dtype))


def jit(
    function: Callable[..., Any],
    mesh: Mapping[str, int] | jax.sharding.AbstractMesh,
    in_shardings: Any = None,
    out_shardings: Any = None,
    memory: int | str | None = None,
    target: Target = Target(),
    engine: str = "native",
) -> Partitioned:
    """Shardings are `PartitionSpec`s, in prefixes of the arguments' and results' pytrees. None leaves the choice open."""  # noqa: E501
    return Partitioned(
        function, sizes_of(mesh), in_shardings, out_shardings, Options(parse_cap(memory), target, engine)
    )
