"""Defines the rule for reductions by a `ReduceOp`, such as a sum or a maximum. selection.py has the others."""

from meshcut.ir import Op
from meshcut.rules.factors import Rule, parallel
from meshcut.rules.registry import rule
from meshcut.sharding import ReduceOp


@rule(*(f"reduce_{reduce_op.value}" for reduce_op in ReduceOp))
def reduce(op: Op) -> Rule:
    """Lets each device reduce its own block. The result is partial, and the planner decides where it is completed."""
    reduce_op = ReduceOp(op.name.removeprefix("reduce_"))
    dims = parallel(op.operands[0].shape)
    kept = [factor for dim, factor in enumerate(dims) if dim not in op.params["axes"]]
    return Rule([dims], [kept], reduce_op, linear=[[0]] if reduce_op is ReduceOp.SUM else [])
