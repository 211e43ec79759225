"""Joins routed matmuls that share their experts into expert blocks, so that rows travel to their experts only once.

    gate = routed_dot(x, w0, e)
    up = routed_dot(x, w1, e)             ->      y = expert_block(e, x, w0, w1, w2)
    y = routed_dot(silu(gate) * up, w2, e)

This follows all the rewrites. So in a backward pass, what is recomputed and what makes gradients share one block.
"""

from collections import defaultdict
from dataclasses import replace

from meshcut.ir import Op, Region, Value
from meshcut.ir.build import in_dependency_order
from meshcut.ir.graph import renamed
from meshcut.passes.floats.copies import number_values
from meshcut.rules import rule_for
from meshcut.rules.factors import Factor
from meshcut.rules.ops.stages import PerStage, in_one_stage
from meshcut.rules.rounding import is_elementwise, may_end_in_product, name_of
from meshcut.rules.routing.block import Block, expert_block_p
from meshcut.rules.routing.operation import ROUTED

_ON_COLUMNS = ("broadcast_in_dim", "concatenate", "pad", "slice", "split")


def has_routed_matmuls(graph: Region) -> bool:
    return any(name_of(op) in ROUTED for op in graph.walk())


def join_expert_blocks(graph: Region) -> None:
    """Puts every routed matmul of a graph into a block."""
    numbers = number_values(graph)
    for region in [each for each in graph.walk_regions() if any(name_of(op) in ROUTED for op in each.ops)]:
        view, alike = _OneStage(region), defaultdict(list)
        for op in (op for op in view.region.ops if op.name in ROUTED):
            experts, is_staged = view.values[op.operands[2]], view.of_all_stages(op).name != op.name
            alike[numbers[experts], is_staged, op.params["count"], op.phase].append(op)
        for matmuls in alike.values():
            _Joiner(view.region, matmuls).join()
        region.ops = list(map(view.of_all_stages, view.region.ops))


class _Joiner:
    """Makes the blocks for some matmuls that have the same experts."""

    def __init__(self, region: Region, matmuls: list[Op]):
        self.region, self.matmuls, self.users = region, set(matmuls), region.users()
        (self.rows,) = matmuls[0].operands[2].shape
        self.candidates = [op for op in region.ops if op in self.matmuls or self._is_row_by_row(op)]

    def join(self) -> None:
        blocks = self._convex_parts(self._with_neighbours(self._between_matmuls()))
        joined = {ops[-1]: self._joined(ops) for ops in blocks}
        inside = {op for ops in blocks for op in ops[:-1]}
        self.region.ops = in_dependency_order([joined.get(op, op) for op in self.region.ops if op not in inside])

    def _has_rows(self, value: Value) -> bool:
        return value.rank == 2 and value.shape[0] == self.rows and not (value.type.is_key or value.type.is_packed)

    def _is_row_by_row(self, op: Op) -> bool:
        if not all(map(self._has_rows, op.results)) or not (is_elementwise(op) or op.name in _ON_COLUMNS):
            return False
        rule = rule_for(op)
        rows = rule and rule.results[0][0]
        if not (rule and isinstance(rows, Factor)) or rows.comm_fraction:
            return False
        return all(
            dims[0] is rows if self._has_rows(each) else not each.rank or (each.rank, each.shape[0]) == (2, 1)
            for each, dims in zip(op.operands, rule.operands, strict=True)
        )

    def _between_matmuls(self) -> set[Op]:
        """Returns the matmuls, and the candidates on a path from one to another."""
        later, made = [], set[Value]()
        for op in self.candidates:
            if op in self.matmuls or not made.isdisjoint(op.operands):
                later.append(op)
                made.update(op.results)
        found = set(self.matmuls)
        for op in reversed(later):
            if not found.isdisjoint(self._readers(op)):
                found.add(op)
        return found

    def _with_neighbours(self, members: set[Op]) -> set[Op]:
        """Adds other candidates, if fewer bytes then enter or leave the block."""
        at_hand, possible = {each for op in members for each in (*op.operands, *op.results)}, []
        for op in self.candidates:
            if op not in members and all(each in at_hand for each in op.operands if self._has_rows(each)):
                possible.append(op)
                at_hand.update(op.results)
        choices = (self._with_feeders(members, among) for among in (possible, self.candidates))
        members = min(choices, key=self._entering_bytes)
        made = {each for op in members for each in op.results}
        for op in (op for op in possible if op not in members):
            spared = [each for each in made.intersection(op.operands) if {*members, op}.issuperset(self.users[each])]
            if sum(each.type.bytes for each in spared) > sum(each.type.bytes for each in op.results):
                members.add(op)
                made.update(op.results)
        return members

    def _with_feeders(self, members: set[Op], among: list[Op]) -> set[Op]:
        """Returns the members, and those of some other operations that work for them alone."""
        found = set(members)
        for op in reversed(among):
            if found.issuperset(self._readers(op)):
                found.add(op)
        return found

    def _entering_bytes(self, members: set[Op]) -> int:
        read = {each for op in members for each in op.operands} - {each for op in members for each in op.results}
        return sum(each.type.bytes for each in read if self._has_rows(each))

    def _readers(self, op: Op) -> list[Op | None]:
        return [user for result in op.results for user in self.users.get(result, ())]

    def _convex_parts(self, members: set[Op]) -> list[list[Op]]:
        """Divides the members by how often a path to each has left the block, since no block can wait for itself."""
        inside, outside = defaultdict[Value, int](int), defaultdict[Value, int](int)
        levels, parts = dict[Op, int](), defaultdict(list)
        for op in self.region.ops:
            level = max(((inside if op in members else outside)[each] for each in op.operands), default=0)
            if op in members:
                levels[op] = level
            for result in op.results:
                outside[result] = level + (op in members)
                inside[result] = level if result.rank == 2 else outside[result]
        for op in reversed(self._making_biases(members)):  # These could run at once, but belong with their readers.
            if members.issuperset(readers := self._readers(op)):
                levels[op] = min((levels[each] for each in readers if each), default=levels[op])
        for op, level in levels.items():
            parts[level].append(op)
        return [self._without_strays(ops) for ops in parts.values() if not self.matmuls.isdisjoint(ops)]

    def _making_biases(self, members: set[Op]) -> list[Op]:
        """Returns the members that look up biases (biases.py), with the ones that they multiply, and their casts."""
        lookups = {op for op in self.matmuls if op.params.get("is_bias") and op.results[0].rank == 2}
        casts = {each for op in lookups for each in self._readers(op) if each and len(each.operands) == 1}
        feeders = {op for op in members if not lookups.isdisjoint(self._readers(op))}
        return [op for op in self.region.ops if op in members and (op in lookups or op in casts or op in feeders)]

    def _without_strays(self, part: list[Op]) -> list[Op]:
        """Leaves out what follows from none of a part's matmuls and is read elsewhere, as a later part's zeros are.

        A block needs an array of rows. So if none would enter it, all that follows from no matmul is left out.
        """
        made, kept = set[Value](), set(part)
        for op in part:
            if op in self.matmuls or not made.isdisjoint(op.operands):
                made.update(op.results)
        has_rows = self._entering_bytes(kept) > 0
        for op in reversed(part):
            if made.isdisjoint(op.results) and not (has_rows and kept.issuperset(self._readers(op))):
                kept.remove(op)
        return [op for op in part if op in kept]

    def _joined(self, ops: list[Op]) -> Op:
        first = next(op for op in ops if op in self.matmuls)
        made = [each for op in ops for each in op.results]
        leaving = [each for each in made if not {*ops}.issuperset(self.users.get(each, ()))]
        results = sorted(leaving, key=lambda each: each.rank)
        experts = first.operands[2]
        ops = [replace(op, operands=[*op.operands[:2], experts]) if op in self.matmuls else op for op in ops]
        read = [each for each in dict.fromkeys(x for op in ops for x in op.operands) if each not in (*made, experts)]
        rows, matrices = list(filter(self._has_rows, read)), [each for each in read if each.rank == 3]
        shared = [each for each in read if each not in (*rows, *matrices) and (each.rank or each.constant is None)]
        operands = [experts, *rows, *matrices, *shared]
        block = Block(
            Region(operands, ops, results).copy(), len(rows), len(matrices), tuple(map(may_end_in_product, ops))
        )
        return Op(expert_block_p.name, operands, results, {"block": block}, first.source, expert_block_p)


class _OneStage:
    """Shows a region as one pipeline stage sees it, with the operations that "per_stage" wraps in its place."""

    def __init__(self, region: Region):
        self._outer: dict[Op, Op] = {}
        self._dims: dict[Value, int | None] = {}
        unwrapped = set(filter(self._agrees, sorted(region.ops, key=lambda op: op.name != "per_stage")))
        self._views = {x: in_one_stage(x, dim) for x, dim in self._dims.items()}
        for op in region.ops:
            operands, results = renamed(op.operands, self._views), renamed(op.results, self._views)
            params = {key: each for key, each in op.params.items() if key != "per_stage"}
            name = name_of(op) if op in unwrapped else "opaque"
            self._outer[Op(name, operands, results, params, op.source, op.primitive, context=op.context)] = op
        self.region = Region([], list(self._outer), renamed(region.results, self._views))
        self.values = {view: value for value, view in self._views.items()}

    def _agrees(self, op: Op) -> bool:
        """Records where an operation's arrays have their stages, and returns whether the others agree with that."""
        if not (is_elementwise(op) or name_of(op) in (*ROUTED, *_ON_COLUMNS)):
            return False
        wrapped, values = op.params.get("per_stage"), (*op.operands, *op.results)
        dims = (*wrapped.stage_dims, *[0] * len(op.results)) if wrapped else [None] * len(values)
        return all(self._dims.setdefault(value, dim) == dim for value, dim in zip(values, dims, strict=True))

    def of_all_stages(self, op: Op) -> Op:
        """Returns the region's own operation for one of the view's, which may be a new block."""
        if op in self._outer:
            return self._outer[op]
        op = replace(op, operands=renamed(op.operands, self.values), results=renamed(op.results, self.values))
        if self._dims[op.results[0]] is None:
            return op
        wrapped = PerStage(op.name, tuple(map(self._dims.get, op.operands)))
        return replace(op, name="per_stage", params=op.params | {"per_stage": wrapped})
