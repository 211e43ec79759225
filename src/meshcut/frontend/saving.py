"""Makes intermediate values of a step into further leaves of its state, for `meshcut replay --save`.

Such a leaf is sharded, bounded, committed and exported like any other, so a value may be larger than any machine.
"""

import os
from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace

from meshcut.backends.executable import SAVED_PREFIX
from meshcut.errors import BadInput
from meshcut.frontend.effects import filled, lift_values
from meshcut.frontend.function import AnnotatedLeaf, TracedFunction
from meshcut.ir import Loop, Op, Region, Source, Spec, Value


def keep_in_state(
    step: Region, carried: int, wanted: Sequence[str], named: Mapping[str, list[Value]]
) -> list[AnnotatedLeaf]:
    """Has a step carry the wanted values after its state, and returns their leaves.

    A value is wanted by a name that `checkpoint_name` gave it, or by the line that computes it, as in "model.py:57".
    """
    leaves: list[AnnotatedLeaf] = []
    for name in dict.fromkeys(wanted):
        if not (lifted := lift_values(step, named.get(name) or _made_at(step, name, step.results))):
            known = f"It has the names {', '.join(sorted(named))}." if named else "It names none."
            raise BadInput(
                f'The step has no value "{name}" to save. {known}\nName one with jax.ad_checkpoint.checkpoint_name, '
                "or give the line that computes it, as in model.py:57."
            )
        for number, value in enumerate(lifted):
            leaf = AnnotatedLeaf(
                SAVED_PREFIX + name + f"/{number}" * (len(lifted) > 1), value.type, Spec.open(value.rank)
            )
            step.params.insert(carried + len(leaves), Value(leaf.type, leaf.name))
            step.results.insert(carried + len(leaves), value)
            leaves.append(leaf)
    return leaves


def with_leaves_of(step: TracedFunction, function: TracedFunction) -> TracedFunction:
    """Returns `init` or `derive` with zeros for the leaves that the step's state has gained."""
    graph, at = function.graph, len(function.outputs)
    gained, inputs = step.outputs[at : step.carried], list(function.inputs)
    graph.results += [filled(leaf.type, 0, Source(), graph.ops) for leaf in gained]
    if function.carried:
        graph.params[at:at], inputs[at:at] = [Value(leaf.type, leaf.name) for leaf in gained], gained
    return replace(
        function, inputs=inputs, outputs=function.outputs + gained, carried=function.carried and step.carried
    )


def _made_at(region: Region, place: str, handed_on: Collection[Value]) -> list[Value]:
    """Returns what a line hands on to the rest of the forward pass, and not what it keeps for the backward pass."""
    file, _, line = place.rpartition(":")

    def is_there(op: Op) -> bool:
        frames = (frame for frame in op.source.stack if str(frame.line) == line)
        return any(frame.file.endswith(os.path.join(os.sep, file)) for frame in frames)

    forward = [op for op in region.ops if not op.source.is_backward]
    used = {*handed_on, *(operand for op in forward if not is_there(op) for operand in op.operands)}
    found = []
    for op in forward:
        if is_there(op):
            found += [result for result in op.results if result in used]
            continue
        for inner in op.regions:
            pairs = enumerate(zip(inner.results, op.results, strict=False))
            carries = op.num_carry if isinstance(op, Loop) else 0
            found += _made_at(inner, place, {value for at, (value, outer) in pairs if at < carries or outer in used})
    return found
