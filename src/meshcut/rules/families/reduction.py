"""Reductions. Each device reduces its block, and the planner decides where the partial results meet."""

from meshcut.ir import Op
from meshcut.layout import Combiner
from meshcut.rules.factors import Rule, parallel
from meshcut.rules.registry import rule


@rule(*(f"reduce_{combiner.value}" for combiner in Combiner))
def reduce(op: Op) -> Rule:
    combiner = Combiner(op.name.removeprefix("reduce_"))
    dims = parallel(op.operands[0].shape)
    kept = [factor for dim, factor in enumerate(dims) if dim not in op.params["axes"]]
    return Rule([dims], [kept], combiner, linear=[[0]] if combiner is Combiner.SUM else [])
