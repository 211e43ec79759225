"""Chooses a command's policy, so that a resume which leaves out a flag goes on as the run was started."""

from collections.abc import Mapping

from msgspec import UNSET

from meshcut import commits
from meshcut.commits.records import Bar
from meshcut.errors import BadInput
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.protocol.policy import Policy


def choose_policy(training: Training, cluster: Cluster, log: commits.CommitLog) -> tuple[Policy, list[str]]:
    """Returns the policy, and the flags that were left out and are taken from the run and not from the defaults."""
    flags = [field for field in Policy.__struct_fields__ if field != "lifted_bars"]
    asked = {field: getattr(cluster if field in ("copies", "survive") else training, field) for field in flags}
    given = {field: value for field, value in asked.items() if value is not UNSET}
    remembered, default = Policy.of(log.run), Policy()
    inherited = [name for name in asked if name not in given and getattr(remembered, name) != getattr(default, name)]
    given["lifted_bars"] = tuple(dict.fromkeys((*remembered.lifted_bars, *_lifted_bars(training, cluster, log))))
    return remembered.choosing(given), [remembered.describe(field) for field in inherited]


def with_options_of_job(policy: Policy, training: Training, options: Mapping[str, int], is_new: bool) -> Policy:
    """Returns the policy with a job's `run_options`, which a new run takes where the command gives none."""
    if training.inspect or training.caller_port:
        return policy
    if training.steps > options.get("steps", training.steps):
        raise BadInput(
            f"--steps is {training.steps}, and the job's schedule ends at step {options['steps']}. "
            "Give that, or lengthen the schedule, as with a trainer's max_steps."
        )
    if not is_new:
        return policy
    return policy.choosing({name: value for name, value in options.items() if getattr(training, name) is UNSET})


def _lifted_bars(training: Training, cluster: Cluster, log: commits.CommitLog) -> tuple[Bar, ...]:
    """Returns the bars that this command lifts. A command that no other machine can join lifts its own machine's."""
    names = training.readmit if cluster.secret_file else {*training.readmit, cluster.machine}
    return tuple(bar for bar in log.bars if bar.machine in names)
