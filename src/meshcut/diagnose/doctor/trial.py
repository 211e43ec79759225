"""Trains the doctor's job on real workers, kills one of them, and judges what the run's events show."""

import os
import signal
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

import jax
import numpy as np

from meshcut.diagnose.calibration.probes import BETWEEN, INSIDE
from meshcut.diagnose.doctor import attention, job
from meshcut.diagnose.doctor.findings import Finding
from meshcut.errors import MeshcutError
from meshcut.hardware.target import Link, Target
from meshcut.runtime.history.events import Event
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.launch.train import train
from meshcut.support.units import describe_bytes

ABORT_BOUND_S = 10
LOSS_TOLERANCE = 1e-4
TIMED_S = 0.2
"""How long a step should spend on a link, if that is as fast as the target says."""
SLOW_LINK = 0.25
"""A link that reaches less than this fraction of the target's figure gets a warning."""


class Trial:
    """One run of the doctor's job. `request` has the target, the engine, the run directory and the mesh."""

    def __init__(self, request: Training, target: Target, cluster: Cluster, say: Callable[[str], None]) -> None:
        self._request, self._cluster, self._say = request, cluster, say
        self._mesh = request.mesh
        self._links: dict[str, Link] = {INSIDE: target.inside, BETWEEN: target.between}
        self._gathered_bytes = 1 << (26 if target.accelerator and not request.stand_in else 21)
        most = 500 if target.accelerator and not request.stand_in else 50
        self._repeats = {
            axis: int(np.clip(TIMED_S * link.bytes_per_s / self._gathered_bytes, 2, most)) * (self._mesh[axis] > 1)
            for axis, link in self._links.items()
        }
        self._events: list[Event] = []
        self._victim: Event | None = None
        self._struck_at = float("inf")

    def run(self) -> Iterator[Finding]:
        """Trains, and then yields the findings."""
        with tempfile.TemporaryDirectory(prefix="meshcut-doctor-") as folder:
            self._gate = Path(folder, "gate")
            self._gate.touch()
            settings = {
                "gathered_bytes": str(self._gathered_bytes),
                "repeats": f"{self._repeats[INSIDE]},{self._repeats[BETWEEN]}",
                "gate": str(self._gate),
            }
            try:
                result = train(
                    replace(self._request, settings=settings, uses_slots=False), self._cluster, [self._observe]
                )
            except MeshcutError as error:
                if error.exit_code > 128:
                    raise
                yield Finding("workers", "failed", str(error))
                yield from self._judge_saves()
                return
        if result.stopped_by:
            raise KeyboardInterrupt
        hosts = {event["host"] for event in self._named("worker_started")}
        yield Finding("workers", "ok", f"{len(self._ranks)} ran the program, on {', '.join(sorted(hosts))}")
        yield from self._judge_answers()
        yield from (self._judge_link(axis) for axis in self._links if self._repeats[axis])
        yield from self._judge_saves() or self._judge_recovery()

    def _judge_saves(self) -> list[Finding]:
        return [Finding("saving", "failed", event["reason"]) for event in self._named("save_failed")[:1]]

    def _observe(self, event: Event) -> None:
        """Once a commit has steps after it, which will have to be replayed, kills one of this machine's workers."""
        self._events.append(event)
        if event["event"] in ("waiting", "slow"):
            self._say(str(event.get("reason")))
        if event["event"] == "save_failed":  # No commit may ever come.
            self._gate.unlink(missing_ok=True)
        is_ready = self._named("commit") and any(each["step"] == job.LAST_STEP - 1 for each in self._named("step"))
        if is_ready and self._gate.exists():
            latest = {each["rank"]: each for each in self._named("worker_started")}
            self._victim = next((each for each in latest.values() if each["host"] == self._cluster.machine), None)
            if self._victim:
                self._struck_at = time.time()
                os.kill(self._victim["pid"], signal.SIGKILL)
            self._gate.unlink()

    def _judge_answers(self) -> Iterator[Finding]:
        """Compares the first run of every step with a plain loop on one CPU device."""
        got, wanted = self._first_runs(), _on_one_device(self._mesh)
        for name in job.COLLECTIVES if len(self._ranks) > 1 else ():
            wrong = sum(got[step]["metrics"][name] != metrics[name] for step, metrics in wanted.items())
            detail = f"wrong in {wrong} of {len(wanted)} steps" if wrong else f"exact in {len(wanted)} steps"
            yield Finding.judged(name, not wrong, detail, "Do not train here. Try fewer machines to find the fault.")
        error = np.max([abs(got[step]["metrics"]["loss"] / metrics["loss"] - 1) for step, metrics in wanted.items()])
        detail = f"over {len(wanted)} steps, the loss differs from one device's by at most {error:.1e}"
        yield Finding.judged("training", bool(error < LOSS_TOLERANCE), detail, "Do not train here.")
        yield self._judge_attention(got[job.ATTENDING_STEP]["metrics"], wanted[job.ATTENDING_STEP])

    def _judge_attention(self, got: Mapping[str, Any], wanted: Mapping[str, Any]) -> Finding:
        errors = attention.errors(got["attention"], wanted["attention"])
        listed = ", ".join(f"{error:.1%} if {mask}" for mask, error in errors.items())
        is_right = all(error < attention.TOLERANCE for error in errors.values())
        detail = f"the fused kernel differs from plain code by {listed}"
        return Finding.judged("attention", is_right, detail, "Train with --as-written, and report this.")

    def _judge_link(self, axis: str) -> Finding:
        ends_s = {step: event["time"] for step, event in self._first_runs().items()}

        def median_s(turn: str | None) -> float:
            steps = range(1 + job.TURNS.index(turn), job.LAST_STEP, len(job.TURNS))
            return statistics.median(ends_s[step] - ends_s[step - 1] for step in steps[1:])  # The first warms up.

        sent_bytes = self._repeats[axis] * self._gathered_bytes * (1 - 1 / self._mesh[axis])
        rate, assumed = sent_bytes / max(median_s(axis) - median_s(None), 1e-3), self._links[axis].bytes_per_s
        detail = f"about {describe_bytes(rate)}/s a worker, and plans assume {describe_bytes(assumed)}/s"
        if rate >= SLOW_LINK * assumed:
            return Finding(f"link {axis}", "ok", detail)
        return Finding(
            f"link {axis}", "warning", f"{detail}. If the machines were idle, put the real rate in --target."
        )

    def _judge_recovery(self) -> Iterator[Finding]:
        if unprovoked := [each for each in self._named("abort") if each["time"] < self._struck_at]:
            yield Finding("stability", "failed", f"A step was aborted by itself: {unprovoked[0]['reason']}")
        if self._victim is None:
            yield Finding("abort", "warning", "Not checked, because this machine was a spare. Start fewer agents.")
            return
        if others := self._ranks - {self._victim["rank"]}:
            aborts = reversed(self._named("abort", self._struck_at))
            delays_s = {each["rank"]: each["time"] - self._struck_at for each in aborts if each["rank"] in others}
            latest_s = max(delays_s.values(), default=0.0)
            detail = f"{len(delays_s)} of {len(others)} workers stopped, within {latest_s:.1f} s of a kill"
            is_in_time = delays_s.keys() == others and latest_s <= ABORT_BOUND_S
            yield Finding.judged("abort", is_in_time, detail, "Check the machines' load, and that their clocks agree.")
        first, resumed_at = self._first_runs(), self._named("resume", self._struck_at)[0]["time"]
        replayed = [each for each in self._named("step", resumed_at) if each is not first[each["step"]]]
        same = sum(each["metrics"] == first[each["step"]]["metrics"] for each in replayed)
        took_s = self._named("step", resumed_at)[0]["time"] - self._struck_at
        detail = f"training again after {took_s:.1f} s, and {same} of {len(replayed)} replayed steps had the same bits"
        yield Finding.judged("recovery", 0 < same == len(replayed), detail, "Runs here will not be reproducible.")

    @property
    def _ranks(self) -> set[int]:
        return set(range(self._mesh[BETWEEN] * self._mesh[INSIDE]))

    def _named(self, name: str, since: float = 0.0) -> list[Event]:
        return [each for each in self._events if each["event"] == name and each["time"] >= since]

    def _first_runs(self) -> dict[int, Event]:
        return {each["step"]: each for each in reversed(self._named("step"))}


def _on_one_device(mesh: Mapping[str, int]) -> dict[int, dict[str, Any]]:
    """Returns the metrics of each step."""
    reference = job.build(mesh)
    state, step, metrics = jax.jit(reference.init)(jax.random.key(0)), jax.jit(reference.step), {}
    for number in range(job.LAST_STEP):
        state, metrics[number + 1] = step(state, reference.batch(number))
    return jax.tree.map(lambda metric: metric.tolist(), metrics)
