"""Stores the values that XLA or the partitioner could otherwise compute twice on the way to a decision or a meeting.

A graph may have a single copy of `h` in `h == max(h)`, and the executable still have two. XLA may repeat a cheap
operation inside each of its users, and round it differently in each. And if `h` is a partial sum, each user may add up
its terms in another order. A "materialize" operation completes the sum and stores it, which rules out both.
"""

from collections.abc import Iterable, Iterator

from jax import lax

from meshcut.ir import Barrier, Identity, Op, Region, Value
from meshcut.passes.floats.decisions import Decisions
from meshcut.passes.floats.meetings import find_forks
from meshcut.rules.ops.elementwise import MATERIALIZE
from meshcut.rules.rounding import is_elementwise, is_opaque, name_of, outcomes_of

Users = dict[Value, list[Op | None]]
_COMPARING = ("div", "eq", "ge", "gt", "le", "lt", "ne", "sub")
_RESHAPING = ("broadcast_in_dim", "reshape", "squeeze", "transpose")


def materialize_decided_values(graph: Region) -> None:
    """Adds the operations. Only `AddReshardPoints` calls this, so that they hinder no other pass."""
    decisions = Decisions(graph)
    chosen = {*_needed_by_meetings(decisions), *_needed_by_twins(decisions), *_needed_by_opaque(decisions)}
    if not (decisions.examined or chosen):
        return
    users = {value: each for region in graph.walk_regions() for value, each in region.users().items()}
    chosen |= {value for decision in decisions.examined for value in _needed_by(decision, decisions, users)}
    for region in graph.walk_regions():
        ops: list[Op] = []
        stored = {value: Value(value.type, value.name) for value in region.users() if value in chosen}
        region.substitute(stored)
        for op in (None, *region.ops) if stored else ():
            ops += [op] if op else []
            for value in filter(stored.__contains__, op.results if op else region.params):
                source = (op or users[value][0] or region.ops[0]).source
                ops.append(Op(MATERIALIZE, [value], [stored[value]], {}, source, lax.optimization_barrier_p))
        region.ops = ops or region.ops


def _needed_by_meetings(decisions: Decisions) -> Iterator[Value]:
    """Yields the values that meet a sum or a selection of their own elements, and the terms of such differences."""
    for fork, meeting in find_forks(decisions):
        terms = _fusible_terms(meeting.operands, decisions) if name_of(meeting) in ("add", "sub") else []
        yield from (value for value in (fork, *terms) if _is_storable(value) and decisions.is_computed(value))


def _needed_by_twins(decisions: Decisions) -> Iterator[Value]:
    """Yields each step of a function whose results for an array and for one of its elements are compared.

    XLA may simplify the steps on one side only. Storing each of them leaves it no choice on either.
    """
    for op in decisions.nests:
        if name_of(op) in _COMPARING and len(twins := decisions.twin_operations(op)) > 2:
            results = (result for each in twins for result in each.results)
            yield from (value for value in results if decisions.is_rounded(value) and _is_storable(value))


def _needed_by_opaque(decisions: Decisions) -> Iterator[Value]:
    """Yields what a user's own primitive reads, since it may compare an operand with that operand's maximum."""
    operands = (value for op in filter(is_opaque, decisions.nests) for value in op.operands)
    return (value for value in operands if _is_storable(value) and _fusible_terms([value], decisions))


def _fusible_terms(values: Iterable[Value], decisions: Decisions) -> list[Value]:
    """Returns the terms that a fused multiply-add could leave unrounded, such as a square in `e * e - min(e) ** 2`."""
    terms = decisions.sources_of(values)
    return [value for value in terms if decisions.is_rounded(value) and is_elementwise(decisions.producers[value])]


def _needed_by(decision: Op, decisions: Decisions, users: Users) -> Iterator[Value]:
    """Yields the values to store for the sake of one decision."""
    examined = decisions.examined[decision]
    cone = decisions.cone(decision)
    forks = [value for value, on_the_way in cone.items() if len(on_the_way) > 1]
    meetings = {op for known in filter(None, map(decisions.cancellation_in, cone)) for op in known.meetings}
    forks += _fusible_terms((value for op in meetings for value in op.operands), decisions)
    # Other code reads these from memory, and may repeat the decision.
    saved = [
        value
        for value in decisions.sources_of(examined)
        if value in decisions.producers and any(isinstance(user, Barrier) for user in users[value])
    ]
    yield from (value for value in (*forks, *saved) if _is_storable(value) and decisions.is_computed(value))
    # XLA does not repeat a reduction or a matmul, and what is stored already cannot vary.
    varying = filter(decisions.may_vary_itself, decisions.sources_of(examined, known=forks))
    if not any(is_elementwise(decisions.producers[value]) for value in varying):
        return
    if not is_elementwise(decision):  # Its rule may read a block twice, such as once here and once to send a halo.
        yield from filter(_is_storable, examined)
    else:
        outcomes = (value for value in outcomes_of(decision) if value.rank and _is_storable(value))
        yield from (value for value in outcomes if _fans_out(value, users))


def _is_storable(value: Value) -> bool:
    return value.type.size > 0 and not value.type.is_packed


def _fans_out(value: Value, users: Users) -> bool:
    """Returns whether a value has several users, directly or after operations that XLA would repeat along with it."""
    while len(readers := set(users.get(value, ()))) == 1:
        (user,) = readers
        if user is None or user.regions or isinstance(user, Barrier):
            return False
        if not isinstance(user, Identity) and not is_elementwise(user) and user.name not in _RESHAPING:
            return False
        value = user.results[0]
    return len(readers) > 1
