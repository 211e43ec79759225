"""Lets a loop make its own piece of an array that light work expands from much smaller ones, such as a causal mask.

Other code may need the same array whole, so the loop gets a copy of that work. And JAX hoists such arrays out of a scan
when it differentiates it, so the copy may have to be brought in through scans, branches and barriers:

    mask = iota >= iota                                 scan(x) {
    scan(mask, x) {                           ->            mask = iota >= iota
        ... = select(barrier(mask), scores)                 ... = select(mask, scores)
    }                                                   }
"""

from meshcut.ir import Barrier, Cond, Op, Region, Scan, Value
from meshcut.ir.control_flow import Const
from meshcut.ir.graph import Renaming, renamed
from meshcut.passes.decisions import Decisions
from meshcut.passes.recompute import slice_for
from meshcut.rules import rule_for


def copy_expansions(graph: Region, region: Region, members: set[Op]) -> set[Op]:
    """Gives some operations of a region private copies of the expansions that they read, and returns those copies.

    It leaves dead code behind.
    """
    parents = {inner: (outer, op) for outer in graph.walk_regions() for op in outer.ops for inner in op.regions}

    decisions = Decisions(graph)
    # A copy of one of these might round differently, and no loop around the original has the copy's trips.
    unique = {decisions.producers[value] for value in decisions.in_cones if decisions.may_vary_itself(value)}

    def copies_in(inner: Region, skipped: set[Op]) -> _Copies:
        outer, op = parents.get(inner, (graph, None))
        brought_in = _bring_in(op, inner, copies_in(outer, set())) if isinstance(op, Scan | Cond) else {}
        return _Copies(inner, brought_in, skipped | unique)

    copies = copies_in(region, members)
    for op in members:
        op.operands = renamed(op.operands, copies.of)
    used = set(slice_for(copies.ops, (operand for op in members for operand in op.operands)))
    unused = set(copies.ops) - used
    region.ops = [op for op in region.ops if op not in unused]
    return used


class _Copies:
    """Adds to a region a second copy of each of its expansions. No copy reads the result of an original."""

    def __init__(self, region: Region, brought_in: dict[Value, list[Op]], skipped: set[Op]):
        self.ops: list[Op] = []
        self.of: Renaming = {}
        """Maps each expanded array to the result of its copy."""
        self._source_size: dict[Value, int] = {}
        for param, ops in brought_in.items():
            for op in ops:
                self._add(op)
            self.of[param] = ops[-1].results[0]
        merged = list(self.ops)
        for op in region.ops:
            merged.append(op)
            if isinstance(op, Barrier):
                pairs = zip(op.operands, op.results, strict=True)
                self.of.update((new, self.of[old]) for old, new in pairs if old in self.of)
            elif op not in skipped and self._is_expansion(op):
                merged.append(self._add(op.clone(self.of)))
        region.ops = merged

    def _add(self, copy: Op) -> Op:
        self._source_size[copy.results[0]] = self._largest_source(copy)
        self.ops.append(copy)
        return copy

    def _largest_source(self, op: Op) -> int:
        return max((self._source_size.get(each, each.type.size) for each in renamed(op.operands, self.of)), default=0)

    def _is_expansion(self, op: Op) -> bool:
        is_larger = len(op.results) == 1 and op.results[0].type.size >= 2 * self._largest_source(op)
        return is_larger and op.primitive is not None and (rule := rule_for(op)) is not None and not rule.is_heavy


def _bring_in(op: Scan | Cond, inner: Region, outside: _Copies) -> dict[Value, list[Op]]:
    """Returns, for each parameter of a region that is an expansion, operations that make it from smaller new ones."""
    entering = op.consts if isinstance(op, Scan) else list(zip(op.operands[1:], inner.params, strict=True))
    added, found = list[Const](), {}
    for operand, param in entering:
        if operand in outside.of:
            ops = slice_for(outside.ops, [outside.of[operand]])
            made = {each.results[0] for each in ops}
            sources = (value for each in ops for value in each.operands if value not in made and value.constant is None)
            renaming = {source: Value(source.type) for source in sources}
            added += map(Const._make, renaming.items())
            found[param] = [each.clone(renaming) for each in ops]
    if isinstance(op, Scan):
        op.rewire(consts=[*op.consts, *added])
    else:
        for operand, param in added:
            op.add_operand(operand)
            inner.params[-1] = param
    return found
