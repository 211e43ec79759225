"""The rows of the goodput table that one machine can measure. Each runs the two systems alternately."""

import runpy
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import hand_plans
import numpy as np
import runs
from runs import Case, Jax, Meshcut, Run

MAIN = Case("decoder", "data=4,model=4", "small")
WORKERS = 16
COMMIT_EVERY = 10


@dataclass(frozen=True)
class Figure:
    """One number from each repeat."""

    name: str
    values: list[float]
    higher_is_better: bool
    target: float | None = None

    @property
    def median(self) -> float:
        return statistics.median(self.values)

    @property
    def worst(self) -> float:
        return min(self.values) if self.higher_is_better else max(self.values)

    @property
    def met(self) -> bool | None:
        if self.target is None:
            return None
        return self.median >= self.target if self.higher_is_better else self.median <= self.target


def higher(name: str, values, target: float | None = None) -> Figure:
    return Figure(name, [float(value) for value in values], True, target)


def lower(name: str, values, target: float | None = None) -> Figure:
    return Figure(name, [float(value) for value in values], False, target)


@dataclass
class Bench:
    cores: list[int]
    scratch: Path
    meshcut: Meshcut
    baseline: str | None
    experts: list[str]
    examples: list[str]
    repeats: int
    steps: int
    long_steps: int
    kill_every_s: float
    fault_commit_every: int
    jax: Jax = field(init=False)

    def __post_init__(self):
        self.jax = Jax(self.experts[0])

    def empty_cache(self) -> Path:
        return Path(tempfile.mkdtemp(dir=self.scratch))

    def train(self, system, case: Case = MAIN, cache: Path | None = None, **options) -> Run:
        return runs.train(system, case, self.cores, cache or self.scratch, **options)

    def alternate(self, variants: list[dict], **common) -> list[list[Run]]:
        """For each variant, its runs. All variants run once before any runs again, so that they meet the same noise."""
        rounds = [[self.train(**common, **variant) for variant in variants] for _ in range(self.repeats)]
        runs.check_agreement([run for one_round in rounds for run in one_round])
        return [list(column) for column in zip(*rounds, strict=True)]


def each(measure: str, some_runs: list[Run]) -> np.ndarray:
    return np.array([getattr(run, measure) for run in some_runs])


def step_time(bench: Bench) -> Iterator[Figure]:
    """The first part of goodput: fault-free step time, against the best of JAX's expert styles in each round."""
    earlier = [Meshcut(name="baseline", program=bench.baseline)] if bench.baseline else []
    systems = [bench.meshcut, *earlier, *map(Jax, bench.experts)]
    times = [
        each("median_step_s", column) for column in bench.alternate([{"system": s} for s in systems], steps=bench.steps)
    ]
    for system, seconds in zip(systems, times, strict=True):
        yield lower(f"{system.name}: step, s", seconds)
    yield higher("speed-up over JAX's best", np.min(times[-len(bench.experts) :], axis=0) / times[0], 1.7)

    on_one_core = ["taskset", "-c", str(bench.cores[0]), sys.executable, runs.PEER / "matmul_peak.py"]
    peak = runs.last_json_line(subprocess.check_output(on_one_core, text=True))
    flops = hand_plans.decoder_matmul_flops(hand_plans.config("decoder", MAIN.size))
    limit_s = flops / (min(WORKERS, len(bench.cores)) * max(peak.values()) * 1e9)
    yield higher("share of the matmul limit", limit_s / times[0], 0.7)


def other_examples(bench: Bench) -> Iterator[Figure]:
    """Both systems get the job's own annotations and no others."""
    speed_ups = []
    for example in bench.examples:
        mesh = runpy.run_path(str(runs.EXAMPLES / f"{example}.py"))["MESHES"]["small"][0]
        case = Case(example, ",".join(f"{axis}={size}" for axis, size in mesh.items()), "small")
        ours, theirs = bench.alternate([{"system": bench.meshcut}, {"system": Jax()}], case=case, steps=bench.steps)
        speed_ups.append(each("median_step_s", theirs) / each("median_step_s", ours))
        yield lower(f"{example}, meshcut: step, s", each("median_step_s", ours))
        yield higher(f"{example}: speed-up over JAX", speed_ups[-1], 1)
    yield higher("geometric mean speed-up over JAX", np.exp(np.log(speed_ups).mean(axis=0)), 1.5)


def commits(bench: Bench) -> Iterator[Figure]:
    """What saving costs, on average and in the slowest steps."""
    variants = [{"commit_every": COMMIT_EVERY}, {"commit_every": None}]
    saving, plain = bench.alternate(variants, system=bench.meshcut, steps=bench.long_steps)
    within = [run.lost_s(COMMIT_EVERY) / sum(run.periods_s) for run in saving]
    between = [1 - sum(without.periods_s) / sum(run.periods_s) for run, without in zip(saving, plain, strict=True)]
    yield lower(f"lost to a commit every {COMMIT_EVERY} steps, within a run", within, 0.02)
    yield lower("the same, against a run without commits", between, 0.02)
    tails = [np.percentile(run.periods_s, 99) / run.median_step_s for run in saving]
    yield lower("99th percentile step over the median, with saves", tails, 1.25)


def start_up(bench: Bench) -> Iterator[Figure]:
    rounds = []
    for _ in range(bench.repeats):
        cache = bench.empty_cache()
        cold_then_warm = [bench.meshcut, bench.jax] * 2
        rounds.append([bench.train(system, cache=cache, steps=runs.COMPARED_STEPS) for system in cold_then_warm])
    runs.check_agreement([run for one_round in rounds for run in one_round])
    cold, jax_cold, warm, jax_warm = np.transpose([each("first_step_s", one_round) for one_round in rounds])
    yield lower("meshcut: cold start to first step, s", cold)
    yield lower("jax: cold start to first step, s", jax_cold)
    yield lower("cold start over JAX's", cold / jax_cold, 0.75)
    yield lower("meshcut: warm start to first step, s", warm, 4)
    yield lower("jax: warm start to first step, s", jax_warm)


def faults(bench: Bench) -> Iterator[Figure]:
    """The other two parts of goodput, and goodput itself: tokens in committed steps an hour, from submission."""
    systems = [bench.meshcut, bench.jax]
    length = {"steps": bench.long_steps, "commit_every": bench.fault_commit_every}
    undisturbed = bench.train(bench.meshcut, **length)
    bench.train(bench.jax, steps=1)  # so that its cache is warm too
    columns = bench.alternate([{"system": system} for system in systems], kill_every_s=bench.kill_every_s, **length)
    runs.check_agreement([undisturbed, *columns[0]])
    config = hand_plans.config("decoder", MAIN.size)
    millions_of_tokens = bench.long_steps * config.batch * config.length / 1e6
    goodputs = []
    for system, faulty in zip(systems, columns, strict=True):
        kills = np.array([len(run.kills) for run in faulty])
        if not kills.all():
            raise ValueError("A run ended before its first failure. Raise --long-steps or lower --kill-every-s.")
        ours = system is bench.meshcut
        lost_s = np.array([run.lost_s(bench.fault_commit_every) for run in faulty])
        faulty_s = each("wall_s", faulty)
        recoveries = [statistics.median(run.recoveries_s) for run in faulty]
        goodputs.append(millions_of_tokens * 3600 / faulty_s)
        yield higher(f"{system.name}: failures in a run", kills)
        yield lower(f"{system.name}: crash to the next step's start, s", recoveries, 1 if ours else None)
        yield lower(f"{system.name}: lost per failure, saves included, s", lost_s / kills)
        yield higher(f"{system.name}: goodput kept", 1 - lost_s / faulty_s, 0.95 if ours else None)
        yield higher(f"{system.name}: goodput under faults, M tokens/h", goodputs[-1])
    yield higher("goodput under faults over JAX's", goodputs[0] / goodputs[1])


def short_jobs(bench: Bench) -> Iterator[Figure]:
    """Twelve jobs one after another, on 8 cores and from empty caches. Most are one user's program with a new seed."""
    mesh = "data=4,model=2"
    frequent, occasional = Case("decoder", mesh, "tiny"), Case("demo", mesh)
    stream = [frequent, occasional, frequent, frequent, Case("quickstart", mesh), frequent]
    stream += [occasional, frequent, Case("decoder_unrolled", mesh, "tiny"), frequent, occasional, frequent]
    rates = []
    for _ in range(bench.repeats):
        cache = bench.empty_cache()
        pairs = [
            [runs.train(system, case, bench.cores[:8], cache, steps=20, seed=seed) for system in (bench.meshcut, Jax())]
            for seed, case in enumerate(stream)
        ]
        for pair in pairs:
            runs.check_agreement(pair)
        rates.append(len(stream) * 3600 / sum(each("wall_s", pair) for pair in pairs))
    ours, theirs = np.transpose(rates)
    yield higher("meshcut: jobs an hour", ours)
    yield higher("jax: jobs an hour", theirs)
    yield higher("jobs an hour over JAX's", ours / theirs, 3)


def prediction(bench: Bench) -> Iterator[Figure]:
    links = str(bench.scratch / "links.json")
    calibrate = [runs.MESHCUT, "calibrate", links, "--workers-per-machine", str(WORKERS)]
    subprocess.run(["taskset", "-c", ",".join(map(str, bench.cores)), *calibrate], stdout=sys.stderr, check=True)
    [measured] = bench.alternate([{"system": Meshcut(("--links", links))}], steps=bench.steps)
    yield lower("predicted step after calibration, s", [run.summary["predicted_step_s"] for run in measured])
    yield lower("measured step with those links, s", each("median_step_s", measured))
    errors = [abs(run.summary["predicted_step_s"] / run.median_step_s - 1) for run in measured]
    yield lower("error of the predicted step time", errors, 0.25)


ROWS = {
    "step": step_time,
    "faults": faults,
    "examples": other_examples,
    "commits": commits,
    "start": start_up,
    "stream": short_jobs,
    "prediction": prediction,
}
