"""Measures the machines at hand, and describes them as a `Target` for the planner. This is `meshcut calibrate`.

It trains the job in `probes`, whose steps each do one kind of work, and reads the rates off the steps' durations.
"""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import replace
from pathlib import Path

from meshcut.diagnose.calibration import probes
from meshcut.diagnose.calibration.deadline import train_in_time
from meshcut.errors import BadInput
from meshcut.hardware.target import Link, Target
from meshcut.planner.cost import transfer_seconds
from meshcut.runtime.history.events import Event
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.sharding import Mesh, Sharding, Transfer

ROUNDS = 5
"""The number of times that each probe is timed, after one run that warms up. The median is used."""
ITEM_BYTES = 4
LEAST_S = 1e-7
"""The floor on a measured time, which noise could otherwise make zero or negative."""


def calibrate(
    machines: int, workers_per_machine: int, run_dir: Path, cluster: Cluster, say: Callable[[str], None]
) -> Target:
    """Runs the probes on this many machines and workers, in a new `run_dir`, and returns the target that fits them."""
    mesh = Mesh.of({probes.BETWEEN: machines, probes.INSIDE: workers_per_machine})
    chosen = probes.probes(mesh.sizes)
    guess = replace(Target.for_machines(workers_per_machine), inner_axis=probes.INSIDE)
    steps, ends_s = (ROUNDS + 1) * len(chosen), dict[int, float]()

    def note(event: Event) -> None:
        if event["event"] == "step":
            ends_s[event["step"]] = event["time"]
        elif event["event"] in ("waiting", "save_failed"):
            say(str(event.get("reason")))

    options = {"target": guess, "memory": None}
    training = Training(probes.__file__, mesh.sizes, steps, run_dir, compiler_options=options, commit_every=steps)
    if train_in_time(training, cluster, note).stopped_by:
        raise KeyboardInterrupt
    if len(ends_s) < steps:
        raise BadInput(f"{run_dir} holds an earlier calibration. Give --run-dir a new directory.")
    taken_s = defaultdict(list)
    for step, name in zip(range(len(chosen), steps), itertools.cycle(chosen)):
        taken_s[name].append(ends_s[step + 1] - ends_s[step])
    idle_s = statistics.median(taken_s.pop("idle"))
    each_s = {name: max(statistics.median(s) - idle_s, LEAST_S) / chosen[name].repeats for name, s in taken_s.items()}
    return fit(each_s, mesh, guess)


def fit(each_s: Mapping[str, float], mesh: Mesh, guess: Target) -> Target:
    """Returns the target that explains the seconds for one repeat of each probe. An unmeasured link keeps its guess."""
    target = replace(
        guess,
        flops_per_s=_rounded(2 * probes.WIDTH**3 / each_s["matmul"]),
        memory_bytes_per_s=_rounded(2 * probes.STREAMED_ELEMENTS * ITEM_BYTES / each_s["memory"]),
    )
    inside, between = (_fit_link(axis, each_s, mesh, target) for axis in (probes.INSIDE, probes.BETWEEN))
    return replace(target, inside=inside or guess.inside, between=between or guess.between, inner_axis=None)


def _fit_link(axis: str, each_s: Mapping[str, float], mesh: Mesh, target: Target) -> Link | None:
    """Returns the bandwidth and latency with which the planner's cost model gives the measured times along an axis.

    The model is linear in both. So a link with a latency of 1 s and endless bandwidth makes it count the rounds, and
    one of 1 byte a second with no latency makes it count the bytes. The tail is what waiting for each gather adds.
    """
    if mesh.sizes[axis] == 1:
        return None

    def modelled_s(size: str, link: Link) -> float:
        probe = probes.probes(mesh.sizes)[f"{axis} {size}"]
        other, gathered = (mesh.sub_axes_of(name) for name in probe.sharding)
        gather = Transfer(probe.shape, Sharding((other, gathered, ())), Sharding((other, (), ())))
        return transfer_seconds(gather, ITEM_BYTES, mesh, replace(target, inside=link, between=link))

    small_s, large_s = each_s[f"{axis} small"], each_s[f"{axis} large"]
    rounds, sent_bytes = modelled_s("small", Link(1e30, 1.0)), modelled_s("large", Link(1.0, 0.0))
    tail_s = max(each_s.get(f"{axis} in step", large_s) - large_s, 0)
    return Link(*map(_rounded, (sent_bytes / max(large_s - small_s, large_s / 2), small_s / rounds, tail_s)))


def _rounded(figure: float) -> float:
    return float(f"{figure:.3g}")
