"""Gives one machine other data at a drawn step, and changes a run's inputs between resumes.

The case's job gets one more leaf in its batch and in its state. Those depend on a data file, on two settings and on a
helper module, so every change is sure to matter. No such command may exit with 0 unless it names the change.
"""

import math
from random import Random

import numpy as np
import psutil

from tests.fuzz.jobs.case import Case
from tests.fuzz.jobs.commands import Outcome, Workspace
from tests.fuzz.jobs.judge import expect, require
from tests.support.ports import free_ports

MARKED_JOB = """
import os
import helper, jax.numpy as jnp, numpy as np, types
from jax.sharding import PartitionSpec as P
from meshcut.data import Rows

build_unmarked = build

def maybe_lazy(marks):
    return Rows(marks.shape, marks.dtype, marks.__getitem__) if %r else marks

def build(mesh, shift="0", factor="3"):
    job, marks = build_unmarked(mesh), np.load(os.environ.get("MARKS", "marks.npy"))

    def step(state, batch):
        new, metrics = job.step(state[0], batch[0])
        return (new, state[1] * int(factor) * helper.FACTOR + batch[1].sum(dtype=jnp.int32)), metrics

    def moved(rules):
        return {"^0/?" + pattern.removeprefix("^"): spec for pattern, spec in rules.items()}

    return types.SimpleNamespace(
        init=lambda key: (job.init(key), jnp.int32(0)),
        batch=lambda n: (job.batch(n), maybe_lazy(marks[n] + np.int32((int(shift) + helper.SHIFT) * (n > 0)))),
        step=step,
        state_rules=moved(job.state_rules),
        batch_rules=moved(job.batch_rules) | {"^1$": P(tuple(mesh)) if %r else P()},
    )
"""
HELPER = "SHIFT, FACTOR = {shift}, {factor}\n"
MARKS = np.arange(8 * 16, dtype=np.int32).reshape(8, 16)
AGENT_PATIENCE_S = 60


def change_inputs(case: Case, workspace: Workspace) -> None:
    """Runs the whole sequence in a workspace of its own, and raises a `Finding` if a change goes unnoticed."""
    rng, directory = Random(f"{case.seed}-inputs"), workspace.directory
    with (directory / "job.py").open("a") as file:
        file.write(MARKED_JOB % (rng.random() < 0.5, rng.random() < 0.5))
    steps, mesh = rng.randint(2, 5), ",".join(f"{axis}={size}" for axis, size in case.mesh.items())

    def train(last_step: int, *flags: object) -> Outcome:
        common = "--run-dir", "run", "--mesh", mesh, "--on-nan", "continue", "--steps", last_step
        return workspace.meshcut("train", "job.py", *common, *flags)

    def write_inputs(marks: np.ndarray = MARKS, shift: int = 0, factor: int = 1) -> tuple[()]:
        np.save(directory / "marks.npy", marks)
        (directory / "helper.py").write_text(HELPER.format(shift=shift, factor=factor))
        return ()

    def altered(first_step: int, last_step: int) -> np.ndarray:
        marks = MARKS.copy()
        marks[first_step - 1 : last_step, rng.randrange(MARKS.shape[1])] += 1
        return marks

    write_inputs()
    if (workers := math.prod(case.mesh.values())) > 1:
        wrong_step, own = rng.randint(1, steps), rng.randint(1, workers - 1)
        np.save(directory / "stale.npy", altered(wrong_step, wrong_step))
        address = f"127.0.0.1:{free_ports(1)}"
        with workspace.agent(address, "stale-machine", workers - own, {"MARKS": "stale.npy"}) as (secret, agent):
            outcome = train(steps, "--listen", address, "--workers", own, "--secret-file", secret)
            expect(outcome, 1, "machines trained on different data")
            _, left = psutil.wait_procs([agent], AGENT_PATIENCE_S)
            require(not left, "an agent outlived the run", f"by over {AGENT_PATIENCE_S} s")
            require(agent.returncode == 1, "an agent hid the failure of its run", f"exit code {agent.returncode}")
        reported, committed = ([event["step"] for event in outcome.named(name)] for name in ("step", "commit"))
        require(max(reported, default=0) < wrong_step, "machines trained on different data", str(reported))
        require(max(committed, default=0) == wrong_step - 1, "lost steps", f"{committed} before step {wrong_step}")
        require("stale-machine" in outcome.errors and '"1"' in outcome.errors, "unclear refusal", outcome.errors)
    expect(train(steps), 0, "train failed")

    def alter_one_batch() -> tuple[()]:
        nonlocal late_step
        step = rng.randint(1, steps)
        late_step = step if 1 < step < steps else None
        return write_inputs(marks=altered(step, step))

    late_step = None  # Only the audit sees a change between the first batch and the last.
    changes = [
        ("data", lambda: write_inputs(marks=altered(rng.randint(1, steps), len(MARKS)))),
        ("data", alter_one_batch),
        ("data", lambda: write_inputs(shift=100)),
        ("data", lambda: ("--set", "shift=1")),
        ("program", lambda: write_inputs(factor=500)),
        ("program", lambda: ("--set", "factor=7")),
    ]
    rng.shuffle(changes)
    for name, change in changes:
        write_inputs()
        if late_step:
            expect(train(steps, "--from-step", steps), 0, "advice does not work")
        late_step = None
        flags, other = change(), rng.choice(sorted({"data", "program", "mesh", "plan", "seed"} - {name}))
        outcome = train(steps + 1, *flags, "--allow-change", other)
        if late_step:
            expect(outcome, 1, "a change went unnoticed")
            is_clear = f"step {late_step} trained" in outcome.errors and f"--from-step {steps}" in outcome.errors
            require(is_clear, "unclear refusal", outcome.errors)
            continue
        expect(outcome, 2, "a change went unnoticed")
        require(f"  {name}: " in outcome.errors, "unclear refusal", outcome.errors)
    expect(train(steps + 1, *flags, "--allow-change", name), 0, "advice does not work")
