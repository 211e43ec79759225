"""Gives an optimizer one count of its steps, where PyTorch keeps an equal one for each parameter.

Adam's bias correction is then computed once, and not for each of a thousand parameters. That removes a third of the
step's operations, and leaves the updates of all layers alike, so that they can be rolled into a loop.
"""

from collections import defaultdict
from collections.abc import Hashable, Mapping

from meshcut.frontend.torch.recordings import Numbering
from meshcut.frontend.torch.values import Call, Value


def shared_leaves(
    leaves: Mapping[Call, str], initial: Mapping[Call, Value], results: Mapping[str, Value]
) -> dict[Call, str]:
    """Returns a common name, such as "optimizer/step", for scalars that are equal in every step.

    They are if they start equal, and if a step that finds them equal leaves them so.
    """
    start, groups = Numbering(), defaultdict[tuple[str, Hashable, Hashable], list[Call]](list)
    for call, name in leaves.items():
        if name.startswith("optimizer/") and not call.arrays[0].shape:
            key = name.rpartition("/")[2]
            groups[key, call.arrays[0].dtype, start(initial[call]) if call in initial else None].append(call)
    largest = {key[0]: group for key, group in sorted(groups.items(), key=lambda item: len(item[1]))}
    equal = {key: group for key, group in largest.items() if len(group) > 1}
    while True:
        number = Numbering({call: key for key, group in equal.items() for call in group})
        proven = {key: group for key, group in equal.items() if len({number(results[leaves[x]]) for x in group}) == 1}
        if len(proven) == len(equal):
            return {call: f"optimizer/{key}" for key, group in equal.items() for call in group}
        equal = proven
