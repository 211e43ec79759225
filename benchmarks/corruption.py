"""Makes real workers compute wrongly, and prints what `--audit` catches and what it costs.

    python -m benchmarks.corruption flips --engine jax    single bits in repeated steps, with new spares as needed
    python -m benchmarks.corruption one-in-ten            a machine that spoils a tenth of its runs, at the default rate
    python -m benchmarks.corruption cost                  the main job's repeated steps against its ordinary ones

The first two train the tiny decoder on this host.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from benchmarks.local_disks import free_address
from benchmarks.runs import Case, WrongAnswer

from checker.lab.wrong_bits import WrongBits
from meshcut import rpc
from meshcut.runtime.history.events import EventTail

TINY = Case("decoder", "data=2,model=2", "tiny")
ENDLESS = 10**9
PATIENCE_S = 600


class Trial(contextlib.ExitStack):
    """One run and its commands. Leaving the block ends them."""

    def __init__(self, engine: str) -> None:
        super().__init__()
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        self.wrong_bits = WrongBits(self.folder / "orders")
        self.agents: dict[str, subprocess.Popen] = {}
        self._engine, self._address, self._names = engine, free_address(), map("host{}".format, itertools.count())
        self._tail, self._events = EventTail(self.folder / "run"), []
        rpc.Secret.generate().write(self.folder / "secret")

    def train(self, case: Case, *flags: str) -> None:
        self.command = self._start("train", *case.arguments(), f"--listen={self._address}", *flags)

    def add_machine(self) -> None:
        name = next(self._names)
        self.agents[name] = self._start("agent", f"--coordinators={self._address}", f"--machine={name}", "--workers=2")
        self.wait(lambda: self.events("agent_started", host=name))

    def events(self, kind: str, since: float = 0.0, **fields: object) -> list[dict]:
        self._events += map(json.loads, self._tail.read())
        wanted = {"event": kind, **fields}.items()
        return [event for event in self._events if event["time"] >= since and wanted <= event.items()]

    def wait(self, condition: Callable):
        deadline = time.monotonic() + PATIENCE_S
        while not (result := condition()):
            if time.monotonic() > deadline or (self.command.poll() is not None and not condition()):
                raise WrongAnswer((self.folder / "output").read_text()[-2000:])
            time.sleep(0.05)
        return result

    def finish(self) -> None:
        if self.command.wait():
            raise WrongAnswer((self.folder / "output").read_text()[-2000:])

    def _start(self, *words: str) -> subprocess.Popen:
        flags = ["--run-dir=run", "--secret-file=secret", "--rehearsal", f"--engine={self._engine}"]
        environment = os.environ | self.wrong_bits.environment(os.environ.get("PYTHONPATH"))
        with open(self.folder / "output", "ab") as output:
            command = [sys.executable, "-m", "meshcut.cli", *words, *flags]
            process = subprocess.Popen(command, cwd=self.folder, stdout=output, stderr=output, env=environment)
        self.callback(lambda: (process.kill(), process.wait()))
        return process


def flip_once(trial: Trial, draws: random.Random) -> tuple[str, str]:
    """Flips one bit in either run of a step, and returns where that was and what came of it."""
    worker = trial.events("worker_started", rank=draws.randrange(4))[-1]
    where, earlier = draws.choice(["state", "batch", "result"]), len(trial.wrong_bits.done(worker["pid"]))
    trial.wrong_bits.order(worker["pid"], where, draws.getrandbits(32), chance=0.5)
    (flipped_at,) = trial.wait(lambda: trial.wrong_bits.done(worker["pid"])[earlier:])
    trial.wait(lambda: trial.events("corruption", flipped_at) or len(trial.events("step", flipped_at)) > 3)
    named = [(event["rank"], event["host"]) for event in trial.events("corruption", flipped_at)]
    if not named:
        return where, "not reported"
    (resume,) = trial.wait(lambda: trial.events("resume", flipped_at)[:1])
    for _, host in named:
        if agent := trial.agents.pop(host, None):
            agent.kill()
            trial.add_machine()
    trial.wait(lambda: trial.events("step", resume["time"]))
    return where, "caught, with the right rank" if named == [(worker["rank"], worker["host"])] else "BLAMED ON OTHERS"


def flips(args: argparse.Namespace) -> None:
    """A flip that is not reported must have changed nothing, so every commit must be that of an undisturbed run."""
    draws, tally, flags = random.Random(args.seed), Counter(), ["--workers-per-machine=2"]
    with Trial(args.engine) as trial:
        trial.train(TINY, *flags, f"--steps={ENDLESS}", "--commit-every=20", "--audit=1", "--workers=0")
        for _ in range(4):
            trial.add_machine()
        trial.wait(lambda: trial.events("step"))
        for number in range(1, args.flips + 1):
            tally[flip_once(trial, draws)] += 1
            print(f"{number} flips", end="\r", file=sys.stderr)
        last = trial.events("step")[-1]["step"]
        trial.wait(lambda: any(commit["step"] > last for commit in trial.events("commit")))
        digests = {commit["step"]: commit["digest"] for commit in trial.events("commit")}
        alarms = len(trial.events("corruption"))
    for (where, outcome), count in sorted(tally.items()):
        print(f"{args.engine}: {count:4} flips in the {where:6} were {outcome}")
    with Trial(args.engine) as undisturbed:  # It commits every step, since a run that keeps failing commits early.
        undisturbed.train(TINY, *flags, f"--steps={max(digests)}", "--commit-every=1", "--audit=0", "--workers=4")
        undisturbed.finish()
        wrong = digests.items() - {(commit["step"], commit["digest"]) for commit in undisturbed.events("commit")}
    print(f"{alarms} alarms in all. {len(wrong)} of {len(digests)} commits differ from those of an undisturbed run.")
    if wrong or any(outcome.isupper() for _, outcome in tally):
        sys.exit(1)


def one_in_ten(args: argparse.Namespace) -> None:
    """A wrong batch on this mesh leaves all replicas equal, so no save gives it away, and only a repeat can."""
    for seed in range(args.seed, args.seed + args.repeats):
        with Trial(args.engine) as trial:
            trial.train(Case("decoder", "data=4,model=1", "tiny"), "--steps=5000")
            trial.wait(lambda: trial.events("step"))
            rank, where = seed % 4, "batch"
            pid = trial.events("worker_started", rank=rank)[-1]["pid"]
            trial.wrong_bits.order(pid, where, seed, chance=0.1, once=False)
            code = trial.command.wait()
            found = [f"rank {event['rank']} at step {event['step']}" for event in trial.events("corruption")]
            print(f"rank {rank} spoils its {where}: exit code {code}, and reports of {', '.join(found) or 'nothing'}")


def cost(args: argparse.Namespace) -> None:
    """Every other step is repeated, so that both kinds meet the same load on this machine."""
    with Trial(args.engine) as trial:
        flags = [f"--steps={args.steps}", f"--commit-every={args.steps}", "--audit=0.5", "--memory=none"]
        trial.train(Case("decoder", args.mesh, args.size), *flags)
        trial.finish()
        periods_s = {False: [], True: []}
        for earlier, later in itertools.pairwise(trial.events("step")[2:]):
            periods_s["repeated" in later].append(later["time"] - earlier["time"])
    once_s, twice_s = map(statistics.median, periods_s.values())
    print(f"A step takes {once_s:.3g} s, and a repeated one {twice_s:.3g} s.")
    print(f"So the default audit costs {0.01 * (twice_s / once_s - 1):.2%}. The target is 1.5%.")


if __name__ == "__main__":
    trials = {"flips": flips, "one-in-ten": one_in_ten, "cost": cost}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trial", choices=trials)
    parser.add_argument("--engine", default="native")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--flips", type=int, default=200)
    parser.add_argument("--repeats", type=int, default=10, help="of one-in-ten")
    parser.add_argument("--mesh", default="data=4,model=4", help="for cost")
    parser.add_argument("--size", default="small", help="for cost")
    parser.add_argument("--steps", type=int, default=24, help="for cost")
    arguments = parser.parse_args()
    trials[arguments.trial](arguments)
