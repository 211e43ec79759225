"""Names the parts of a `pallas_call`, and evaluates its kernel with other program ids."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from jax.extend.core import Jaxpr, JaxprEqn, Literal, jaxprs_in_params

from meshcut.ir.settings import applied, context_of

GRID_QUERIES = ("program_id", "num_programs")


@dataclass(frozen=True)
class Kernel:
    """The parameters of a `pallas_call`. These are the arguments of its three kinds of function:

        the call        dynamic grid sizes, tables, inputs
        the kernel      refs to: tables, inputs, outputs, scratch
        an index map    program ids, refs to tables

    "Tables" are the operands for scalar prefetch. "Arrays" are the inputs and then the outputs, which have block specs.
    """

    params: Mapping[str, Any]

    @property
    def jaxpr(self) -> Jaxpr:
        return self.params["jaxpr"]

    @property
    def mapping(self) -> Any:
        """JAX's `GridMapping`, which holds the grid and one `BlockMapping` for each array."""
        return self.params["grid_mapping"]

    @property
    def num_tables(self) -> int:
        return self.mapping.num_index_operands

    @property
    def outputs(self) -> range:
        """The positions of the outputs among the arrays."""
        return range(self.mapping.num_inputs, len(self.mapping.block_mappings))

    @property
    def array_refs(self) -> list[Any]:
        return self.jaxpr.invars[self.num_tables :][: len(self.mapping.block_mappings)]

    @property
    def scratch_refs(self) -> list[Any]:
        return self.jaxpr.invars[self.num_tables + len(self.mapping.block_mappings) :]

    @property
    def visible_axes(self) -> list[int]:
        """The grid axes that the kernel's author wrote. `program_id` does not count those that `vmap` added."""
        return [axis for axis in range(len(self.mapping.grid)) if axis not in self.mapping.vmapped_dims]

    def queried_axis(self, equation: JaxprEqn) -> int | None:
        """Returns the grid axis that a `program_id` or `num_programs` asks about, and None for other equations."""
        return self.visible_axes[equation.params["axis"]] if equation.primitive.name in GRID_QUERIES else None

    def block_size(self, array: int, dim: int) -> int | None:
        """Returns how many elements a block has along a dimension, or None unless blocks tile it without overlap."""
        block = self.mapping.block_mappings[array].block_shape[dim]
        return {"Squeezed": 1, "Blocked": getattr(block, "block_size", None)}.get(type(block).__name__)

    def is_declared_parallel(self, axis: int) -> bool:
        """Tells whether `vmap` or the kernel's `dimension_semantics` promises that an axis's steps are independent."""
        if axis in self.mapping.vmapped_dims:
            return True
        semantics = getattr(self.params["compiler_params"], "dimension_semantics", None) or ()
        axes = self.visible_axes if len(semantics) == len(self.visible_axes) else range(len(semantics))
        declared = dict(zip(axes, semantics, strict=True)).get(axis)
        return getattr(declared, "value", declared) == "parallel"

    @property
    def can_prefetch(self) -> bool:
        """Whether the kernel can be given more tables. Pallas's GPU backends have no scalar prefetch."""
        backend = type(self.params["compiler_params"]).__module__
        is_for_gpus = (self.params["metadata"] or {}).get("platform") == "cuda" and not self.params["interpret"]
        return not is_for_gpus and "triton" not in backend and "gpu" not in backend


def nested_equations(equations: Sequence[JaxprEqn]) -> Iterator[JaxprEqn]:
    """Yields the equations inside the loops, branches and calls among `equations`, at any depth."""
    for equation in equations:
        for jaxpr in jaxprs_in_params(equation.params):
            yield from jaxpr.eqns
            yield from nested_equations(jaxpr.eqns)


def may_never_end(kernel: Kernel) -> bool:
    """Tells whether a kernel has a loop that is not sure to end for every input."""
    equations = (*kernel.jaxpr.eqns, *nested_equations(kernel.jaxpr.eqns))
    return any(each.primitive.name == "while" and not _counts_up(each) for each in equations)


def _counts_up(loop: JaxprEqn) -> bool:
    """Tells whether a `while` adds one to a counter until that reaches a fixed bound, as `fori_loop` does."""
    test, body = loop.params["cond_jaxpr"].jaxpr, loop.params["body_jaxpr"].jaxpr
    if [each.primitive.name for each in test.eqns] != ["lt"]:
        return False
    carries = zip(body.invars[loop.params["body_nconsts"] :], body.outvars, strict=True)
    carried = dict(zip(test.invars[loop.params["cond_nconsts"] :], carries, strict=True))
    counter, bound = (None if isinstance(atom, Literal) else carried.get(atom) for atom in test.eqns[0].invars)
    if counter is None or counter[0].aval.dtype.kind not in "iu" or (bound and bound[0] is not bound[1]):
        return False
    step = next((each for each in body.eqns if counter[1] in each.outvars and each.primitive.name == "add"), None)
    return bool(step and step.invars[0] is counter[0] and getattr(step.invars[1], "val", None) == 1)


def variables(atoms: Sequence[Any]) -> list[Any]:
    """Returns the atoms that are not literals."""
    return [atom for atom in atoms if not isinstance(atom, Literal)]


def needed_for(jaxpr: Jaxpr, atoms: Sequence[Any]) -> list[JaxprEqn]:
    """Returns the equations that the atoms are computed by, in order."""
    wanted, needed = set(variables(atoms)), []
    for equation in reversed(jaxpr.eqns):
        if wanted.intersection(equation.outvars):
            needed.append(equation)
            wanted.update(variables(equation.invars))
    return needed[::-1]


def bind(equation: JaxprEqn, operands: Sequence[Any]) -> list[Any]:
    """Applies an equation's primitive to other operands."""
    with applied(context_of(equation)):
        results = equation.primitive.bind(*operands, **equation.primitive.get_bind_params(equation.params))
    return list(results) if equation.primitive.multiple_results else [results]


def evaluate(
    equations: Sequence[JaxprEqn],
    arguments: Mapping[Any, Any],
    results: Sequence[Any],
    apply: Callable[[JaxprEqn, list[Any]], list[Any]] = bind,
) -> list[Any]:
    """Runs equations on the values of some variables, and returns the values of the atoms `results`."""
    values = dict(arguments)

    def read(atoms: Sequence[Any]) -> list[Any]:
        return [atom.val if isinstance(atom, Literal) else values[atom] for atom in atoms]

    for equation in equations:
        values.update(zip(equation.outvars, apply(equation, read(equation.invars)), strict=True))
    return read(results)
