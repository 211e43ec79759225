"""The pure functions that say, from the checks of one step, who has computed wrongly or is slow."""

import statistics
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from meshcut.backends.self_test import CPU_ANSWER
from meshcut.runtime.protocol.repeats import Checks

SLOW_SELF_TEST = 1.3
"""A machine is slow if its self-test takes this many times as long as the median machine's."""


class Verdict(NamedTuple):
    """Something has computed wrongly."""

    ranks: tuple[int, ...]
    """The workers at fault. There are none if they cannot be told from the others."""
    reason: str
    """What each of them did, as a predicate. If there are none, it is a whole clause."""
    is_repeatable: bool = False
    """Whether they may be wrong in the same way each time, so that their repeated steps prove nothing."""


def judge_self_test(answers: Mapping[int, int]) -> Verdict | None:
    """Holds the vote on the ranks' answers."""
    votes = Counter(answers.values())
    if len(votes) <= 1:
        return None
    right = CPU_ANSWER if CPU_ANSWER in votes else votes.most_common(1)[0][0]
    if right != CPU_ANSWER and 2 * votes[right] <= len(answers):
        return Verdict((), "the devices give different answers to the self-test, and none has a majority")
    outvoted = tuple(sorted(rank for rank, answer in answers.items() if answer != right))
    return Verdict(outvoted, "gave another answer to the self-test than the other devices", is_repeatable=True)


def judge_decay(ranks: tuple[int, ...], step: int) -> Verdict | None:
    """Blames the ranks that no longer hold what a repeated step made."""
    return Verdict(ranks, f"found that the state of step {step} had changed in its memory") if ranks else None


def judge_three_runs(by_agent: Mapping[str, Checks], step: int) -> Verdict:
    """Settles a step whose first two runs differed.

    If two runs agree, the step can be repeated, and whoever made the third differ is at fault. If none do, the step may
    not be a function of its inputs. So then the blame must single out one worker, or one machine among several.
    """
    mesh = Checks.merge(list(by_agent.values()))
    machines = sum(bool(checks.origins) for checks in by_agent.values())
    if len(mesh.odd_runs) == 1:
        odd = f"in run {min(mesh.odd_runs)} of step {step} than in the other two"
        if mesh.origins:
            return Verdict(mesh.origins, f"computed other bits {odd}")
        return Verdict((), f"a collective delivered other bits {odd}")
    if len(mesh.origins) == 1 or machines == 1 < len(by_agent):
        return Verdict(mesh.origins, f"made three runs of step {step} all end with different bits")
    return Verdict((), f"three runs of step {step} all ended with different bits (--audit 0 would not compare them)")


def slow_in_self_test(seconds: Mapping[str, float]) -> dict[str, float]:
    """Returns the agents whose self-test was slow, and how many times the median's time each took."""
    median_s = statistics.median_low(seconds.values())
    return {agent: own_s / median_s for agent, own_s in seconds.items() if own_s > SLOW_SELF_TEST * median_s > 0}
