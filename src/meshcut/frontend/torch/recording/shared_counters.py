"""Gives an optimizer one count of its steps, where PyTorch keeps an equal one for each parameter.

Adam's bias correction is then computed once, and not for each of a thousand parameters. That removes a third of the
step's operations, and leaves the updates of all layers alike, so that they can be rolled into a loop.

A count must stay with the moments that it has counted. So a parameter with new moments, as when a fork unfreezes it,
has a new count of its own. One with saved moments goes on with the saved count, or else the job is refused.
"""

from collections import defaultdict
from collections.abc import Collection, Hashable, Mapping, Sequence

from meshcut.errors import BadInput
from meshcut.frontend.torch.symbolic.recordings import Numbering
from meshcut.frontend.torch.symbolic.values import Call, Value


def shared_leaves(
    leaves: Mapping[Call, str],
    initial: Mapping[Call, Value],
    steps: Sequence[Mapping[str, Value]],
    saved: Collection[str],
) -> dict[Call, str]:
    """Returns a common name, such as "optimizer/step", for scalars that are equal in every step.

    They are if they start equal, and if each of the `steps` that finds them equal leaves them so. `saved` names the
    leaves of the state that the run goes on from.
    """
    start, groups = Numbering(), defaultdict[tuple[str, Hashable, Hashable], list[Call]](list)
    for call, name in leaves.items():
        if name.startswith("optimizer/") and not call.arrays[0].shape:
            key = name.rpartition("/")[2]
            groups[key, call.arrays[0].dtype, start(initial[call]) if call in initial else None].append(call)
    largest = {key[0]: group for key, group in sorted(groups.items(), key=lambda item: len(item[1]))}
    apart = _kept_apart(leaves.values(), saved)
    largest = {key: [call for call in group if leaves[call] not in apart] for key, group in largest.items()}
    equal = {key: group for key, group in largest.items() if len(group) + (f"optimizer/{key}" in saved) > 1}
    while True:
        number = Numbering({call: key for key, group in equal.items() for call in group})
        proven = {
            key: group
            for key, group in equal.items()
            if all(len({number(results[leaves[x]]) for x in group}) == 1 for results in steps)
        }
        if len(proven) == len(equal):
            break
        equal = proven
    shared = {call: f"optimizer/{key}" for key, group in equal.items() for call in group}
    _refuse_restarts({leaves[call] for group in groups.values() for call in group if call not in shared} - apart, saved)
    return shared


def _refuse_restarts(unshared: Collection[str], saved: Collection[str]) -> None:
    """Refuses scalars that would start again from `init`, although the saved state has them in a common leaf."""
    for name in sorted(unshared):
        if (common := f"optimizer/{name.rpartition('/')[2]}") in saved:
            raise BadInput(
                f"The saved state has one {common} for its parameters, and this job does not keep theirs equal. So "
                f"{name} would start again while the rest of the optimizer's state went on. Export the run with "
                "--only ^params/, and start a new run from that with --init-from."
            )


def _kept_apart(names: Collection[str], saved: Collection[str]) -> set[str]:
    """Returns the leaves that are saved by themselves, and those that are new although their common leaf is saved."""
    owners = {name: name.rpartition("/")[0] for name in names}
    common = {name for name in names if f"optimizer/{name.rpartition('/')[2]}" in saved}
    newcomers = {owners[name] for name in names if name not in common}
    newcomers -= {owners[name] for name in names if name in saved}
    return {name for name in names if name in saved or (name in common and owners[name] in newcomers)}
