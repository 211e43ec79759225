"""Names a plan's parallelism in the field's terms, such as "FSDP over 256 devices with 2-way tensor parallelism".

The planner has no notion of these strategies, so they are read off afterwards, from each heavy forward operation that
combines a weight with an activation. Every factor that the operation splits is of one kind:

    x[batch, sequence, in] @ w[in, out]

    in the activation only, and its first     data parallelism; FSDP if the weight is stored split along it
    in the activation only, a later one       sequence parallelism (or spatial, for images)
    in the weight, and not in everything      tensor parallelism
    in weight, activation and result          expert parallelism
    the dimension that stages add             pipeline parallelism
"""

import re
from collections import Counter, defaultdict
from typing import NamedTuple

from meshcut.ir import Value
from meshcut.planner.explain.explanation import Explanation
from meshcut.planner.problem import Node, Problem
from meshcut.rules.factors import StageFactor
from meshcut.sharding import SubAxes, num_shards

LEAST_FRACTION = 0.05
"""A way of splitting is mentioned only if it covers this fraction of the arithmetic on weights."""
MOST_NAMES = 5


class _Parallelism(NamedTuple):
    """How many ways one operation is split, by kind."""

    data: int
    sequence: int
    tensor: int
    expert: int
    pipeline: int
    gathers_weight: bool

    def __str__(self) -> str:
        kinds = {"sequence": self.sequence, "tensor": self.tensor, "expert": self.expert, "pipeline": self.pipeline}
        others = [f"{ways}-way {kind} parallelism" for kind, ways in kinds.items() if ways > 1]
        if self.data == 1:
            return " and ".join(others) or "no splitting"
        first = f"{'FSDP' if self.gathers_weight else 'data parallelism'} over {self.data:,} devices"
        return f"{first} with {' and '.join(others)}" if others else first


def describe_parallelism(plan: Explanation) -> list[str]:
    """Returns one sentence for each way in which the weights are used, starting with the one that has most work."""
    leaves = _leaves_behind(plan.problem)
    work_s: dict[_Parallelism, float] = defaultdict(float)
    weights: dict[_Parallelism, list[str]] = defaultdict(list)
    for index, node in enumerate(plan.problem.nodes):
        for port in (ports := _weight_ports(node, leaves)):
            kind = _classify(plan, index, port, leaf := leaves[node.values[port]])
            work_s[kind] += node.trips * plan.target.seconds(node.rule.work) / len(ports)
            weights[kind].append(leaf.name)
    kinds = sorted(work_s, key=work_s.__getitem__, reverse=True)
    kinds = [kind for kind in kinds if work_s[kind] >= LEAST_FRACTION * sum(work_s.values())]
    short = _short_names([name for names in weights.values() for name in names])
    phrases = [f"{kind} for {_listed([short[name] for name in weights[kind]])}" for kind in kinds]
    return [f"{text[0].upper()}{text[1:]}." for text in (map(str, kinds) if len(kinds) == 1 else phrases)]


def _weight_ports(node: Node, leaves: dict[Value, Value]) -> list[int]:
    """Returns where a matmul of the forward pass reads its weight, or an expert block its matrices."""
    if not node.rule.is_heavy or node.source.is_backward:
        return []
    ports = [port for port in range(node.num_operands) if node.values[port] in leaves]
    if node.rule.travelling_operands:
        return [port for port in ports if node.values[port].rank >= 3]
    ports = [port for port in ports if port < 2]
    return ports if len(ports) == 1 and node.num_operands > 1 else []


def _leaves_behind(problem: Problem) -> dict[Value, Value]:
    """Maps each value that depends on the state alone, such as a cast of a weight, to the largest leaf behind it."""
    leaves = {leaf: leaf for leaf in problem.graph.params[: problem.boundary.carried]}
    for node in problem.nodes:
        operands = [value for value in node.values[: node.num_operands] if value.constant is None and value.rank]
        if node.op and node.op.name == "read_row":
            operands = operands[:1]  # The other is a pipeline's schedule.
        if operands and all(value in leaves for value in operands):
            leaf = max((leaves[value] for value in operands), key=lambda each: each.type.size)
            leaves.update((value, leaf) for value in node.values[node.num_operands :] if value not in leaves)
    return leaves


def _classify(plan: Explanation, index: int, weight_port: int, leaf: Value) -> _Parallelism:
    rule, strategy = plan.problem.nodes[index].rule, plan.strategies[index]
    stages = [slot for slot, factor in enumerate(rule.factors) if isinstance(factor, StageFactor)]
    weight, activation, result = (
        [slot for dim in rule.ports[port].dims for slot in dim if slot not in stages]
        for port in (weight_port, int(weight_port == 0), -1)
    )

    def sub_axes(slots: list[int]) -> SubAxes:
        return tuple(sub_axis for slot in slots for sub_axis in strategy[slot])

    own = [slot for slot in activation if slot not in weight]
    shared = [slot for slot in weight if slot in activation and slot in result]
    examples = len(own) if rule.travelling_operands else 1  # All of a block's rows lie in one dimension.
    splits = (own[:examples], own[examples:], [slot for slot in weight if slot not in shared], shared, stages)
    data, sequence, tensor, expert, pipeline = (num_shards(sub_axes(slots)) for slots in splits)
    stored = plan.sharding(*plan.problem.producers[leaf]).split_sub_axes
    return _Parallelism(
        data, sequence, tensor, expert, pipeline, gathers_weight=not set(stored).isdisjoint(sub_axes(own))
    )


def _short_names(paths: list[str]) -> dict[str, str]:
    """Shortens each path to the parts that tell it from the others, so "layers/3/mlp/up/kernel/value" becomes "up"."""
    parts = {path: tuple(part for part in re.split(r"[/.]", path) if not part.isdigit()) or (path,) for path in paths}
    while generic := _generic_endings(set(parts.values())):
        parts = {path: each[:-1] if each in generic else each for path, each in parts.items()}
    distinct = set(parts.values())

    def shortest(own: tuple[str, ...]) -> str:
        others = distinct - {own}
        length = next((n for n in range(1, len(own)) if all(other[-n:] != own[-n:] for other in others)), len(own))
        return "/".join(own[-length:])

    names = {own: shortest(own) for own in distinct}
    return {path: names[own] for path, own in parts.items()}


def _generic_endings(paths: set[tuple[str, ...]]) -> set[tuple[str, ...]]:
    """Returns the paths whose last part says nothing: it has no sibling, and most of the paths end in it."""
    endings, parents = Counter(each[-1] for each in paths), Counter(each[:-1] for each in paths)
    return {
        each for each in paths if each[1:] and parents[each[:-1]] == 1 and endings[each[-1]] > max(len(paths) / 2, 1)
    }


def _listed(names: list[str]) -> str:
    names = list(dict.fromkeys(names))
    if len(names) > MOST_NAMES:
        names[MOST_NAMES - 1 :] = [f"{len(names) - MOST_NAMES + 1} other weights"]
    return names[0] if len(names) == 1 else f"{', '.join(names[:-1])} and {names[-1]}"
