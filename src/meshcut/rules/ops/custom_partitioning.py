"""Defines the rule for functions that bring their own, through JAX's `custom_partitioning`.

Such a function has a body for whole arrays, a `sharding_rule` such as "b i, i j -> b j", and a `partition` callback
that returns the code for one device's shards. A body of ordinary JAX code is inlined, since Meshcut's own rules can
then split it in every way. The declared rule is used for a body that holds a kernel or a foreign call.
"""

import logging
import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import cache, partial
from itertools import combinations, starmap
from typing import Any

import jax
from jax.extend.core import ClosedJaxpr, JaxprEqn, jaxpr_as_fun, jaxprs_in_params
from jax.sharding import NamedSharding, PartitionSpec

from meshcut import jax_compat
from meshcut.hardware.target import Work
from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Factor, Rule
from meshcut.rules.pallas.interpreting import interpreted_on_cpu
from meshcut.rules.pallas.kernel import nested_equations
from meshcut.rules.registry import DECOMPOSITIONS, RULES, decomposition, rule
from meshcut.sharding import Transfer, num_shards
from meshcut.sharding.mesh import divisors

logger = logging.getLogger(__name__)

Names = list[list[str | None]]
"""The factor of each dimension of each operand and then each result, or None where it cannot be split."""


@decomposition(
    "custom_partitioning",
    params="call in_tree out_tree static_args partition sharding_rule decode_shardings propagate_user_sharding "
    "infer_sharding_from_operands",
)
def body(op: Op) -> Callable[..., Any] | None:
    """Inlines the body, unless Meshcut cannot see into it and the declared rule splits it."""
    equations = op.params["call"].jaxpr.eqns
    is_opaque = any(map(_is_opaque, (*equations, *nested_equations(equations))))
    return None if is_opaque and _usable_factors(op) else jaxpr_as_fun(op.params["call"])


@rule("custom_partitioning")
def custom_partitioning(op: Op) -> Rule:
    """Splits evenly along the declared factors for which the `partition` callback needs no communication.

    A callback may accept two factors only one at a time. If a plan splits both, the operands are gathered along one of
    them for the call, as JAX would do.
    """
    names, values = _declared_names(op), (*op.operands, *op.results)

    @cache
    def code_for(*shards: tuple[str, int]) -> ClosedJaxpr | None:
        return _code_if_accepted(op, names, dict(shards)) if shards else op.params["call"]

    def price(name: str, size: int, count: int) -> float:
        return 0 if count == 1 or (size % count == 0 and code_for((name, count))) else math.inf

    factors = {name: Factor(size, partial(price, name, size)) for name, size in _usable_factors(op).items()}
    dims = [[factors.get(name or "") for name in array] for array in names]

    def lower(context: ShardContext, *blocks: jax.Array) -> Any:
        counts = {name: num_shards(context.sub_axes(factor)) for name, factor in factors.items()}
        split = [(name, count) for name, count in counts.items() if count > 1]
        subsets = [subset for size in range(len(split) + 1) for subset in combinations(split, size)]
        subsets.sort(key=lambda subset: -math.prod(count for _, count in subset))
        kept, code = next((dict(subset), code) for subset in subsets if (code := code_for(*subset)))

        def moved(port: int, block: jax.Array) -> jax.Array:
            planned = context.rule.ports[port].sharding(context.strategy)
            named = zip(planned.dims, names[port], strict=True)
            for_call = replace(planned, dims=tuple(dim if name in kept else () for dim, name in named))
            ends = (planned, for_call) if port < len(blocks) else (for_call, planned)
            return block if for_call == planned else context.transfer(Transfer(values[port].shape, *ends), block)

        results = interpreted_on_cpu(jaxpr_as_fun(code), *starmap(moved, enumerate(blocks)))
        return list(starmap(moved, enumerate(results, len(blocks))))

    work = Work(sum(value.type.size for value in values))
    return Rule(dims[: len(op.operands)], dims[len(op.operands) :], work=work, lower=lower)


def _is_opaque(equation: JaxprEqn) -> bool:
    """Tells whether an equation is a kernel, or a primitive that has no rule and wraps no other code."""
    name = equation.primitive.name
    is_known = name in RULES or name in DECOMPOSITIONS or any(True for _ in jaxprs_in_params(equation.params))
    return name == "pallas_call" or not is_known


def _usable_factors(op: Op) -> dict[str, int]:
    """Returns the size of each factor that every result has, and that the callback splits when it is asked to."""
    if op.params["sharding_rule"] is None:
        return {}
    names, sizes = _declared_names(op), defaultdict(set)
    for array, value in zip(names, (*op.operands, *op.results), strict=True):
        for name, size in zip(array, value.shape, strict=True):
            sizes[name].add(size)
    return {
        name: size
        for name, (size, *other_sizes) in sizes.items()
        if name and not other_sizes and all(name in result for result in names[len(op.operands) :])
        if size <= 1 or any(_code_if_accepted(op, names, {name: count}) for count in divisors(size))
    }


def _code_if_accepted(op: Op, names: Names, shards: Mapping[str, int]) -> ClosedJaxpr | None:
    try:
        return _code_for_shards(op, names, shards)
    except Exception as error:  # The callback is the user's, and may refuse a sharding in any way.
        logger.debug("custom_partitioning at %s does not split into %s: %s", op.source, shards, error)
        return None


def _declared_names(op: Op) -> Names:
    """Reads the `sharding_rule`. Factors that it marks as special, or puts in a compound dimension, are left out."""
    declared = jax_compat.declared_sharding_rule(op.params)
    mappings = (*declared.operand_mappings, *declared.result_mappings)
    excluded = {*declared.reduction_factors, *declared.need_replication_factors, *declared.permutation_factors}
    excluded.update(name for mapping in mappings for dim in mapping if not isinstance(dim, str) for name in dim)
    names: Names = []
    for mapping, value in zip(mappings, (*op.operands, *op.results), strict=True):
        dims = list(mapping)
        if dims and dims[0][0] == "…":  # JAX's spelling of "...", which stands for any number of leading dimensions.
            dims[:1] = [f"{dims[0]}_{index}" for index in range(value.rank - len(dims) + 1)]
        names.append([dim if isinstance(dim, str) and dim not in excluded else None for dim in dims])
    return names


def _code_for_shards(op: Op, names: Names, shards: Mapping[str, int]) -> ClosedJaxpr:
    """Asks the `partition` callback for one device's code, on a mesh with an axis for each factor that is split.

    It raises an exception if the callback wants other shardings, or if its code names a mesh axis in a collective.
    """
    params, mesh = op.params, jax_compat.abstract_mesh(shards)
    wholes = []
    for array, value in zip(names, (*op.operands, *op.results), strict=True):
        spec = PartitionSpec(*(name if name in shards else None for name in array))
        wholes.append(jax.ShapeDtypeStruct(*value.type, sharding=NamedSharding(mesh, spec)))
    arguments = params["in_tree"].unflatten(wholes[: len(op.operands)])
    results = params["out_tree"].unflatten(wholes[len(op.operands) :])
    _, function, result_shardings, shardings = params["partition"](*params["static_args"], mesh, arguments, results)

    blocks = [jax.ShapeDtypeStruct(each.sharding.shard_shape(each.shape), each.dtype) for each in wholes]
    for whole, block, chosen in zip(wholes, blocks, jax.tree.leaves((shardings, result_shardings)), strict=True):
        if chosen.shard_shape(whole.shape) != block.shape:
            raise ValueError(f"it asks for {chosen.spec} in place of {whole.sharding.spec}")
    return jax.make_jaxpr(function)(*params["in_tree"].unflatten(blocks[: len(op.operands)]))
