"""Times several training commands on the same cores, each paused while another has its turn.

    python benchmarks/turns.py "a=meshcut train JOB --mesh data=8" "b=python benchmarks/peer/torch_train.py JOB ..."

A virtual machine's speed drifts by tens of percent from one run to the next, and short turns cancel that. A command is
given `--steps` and `--run-dir`, and must write its steps to `events.jsonl` there, as Meshcut and the peers do. The
metrics of the first steps must agree.
"""

import argparse
import contextlib
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import psutil
import runs

TURN_S = 0.5
"""This is far below the pause that counts as a fault, and far above the time in which the caches fill again."""
ENDLESS_STEPS = 1_000_000


@dataclass
class Training:
    """A running command, and the turns that it has had."""

    name: str
    command: psutil.Popen
    log: Path
    turns: list[tuple[float, float]] = field(default_factory=list)

    def so_far(self) -> runs.Run:
        return runs.Run(runs.Meshcut(name=self.name), self.command.create_time(), events=runs.read_events(self.log))

    def has_begun(self) -> bool:
        return len(self.so_far().select("step")) >= runs.COMPARED_STEPS

    def send(self, number: signal.Signals) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            send([self.command, *self.command.children(recursive=True)], number)

    def ends_in_turns(self) -> list[float]:
        """Returns the times at which steps have ended, from its first turn to its last."""
        ends = (step["time"] for step in self.so_far().select("step"))
        return [each for each in ends if self.turns and self.turns[0][0] < each < self.turns[-1][1]]

    def mean_step_s(self) -> float:
        """Returns the time in its turns for each step that began and ended among them."""
        (began, ended), ends = np.transpose(self.turns), self.ends_in_turns()
        if any(began[0] < each["time"] for each in self.so_far().select("resume")):
            raise RuntimeError(f"{self.name} took a pause for a fault.")
        return float(np.sum(ended.clip(ends[0], ends[-1]) - began.clip(ends[0], ends[-1])) / (len(ends) - 1))


def send(processes: list[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


@contextlib.contextmanager
def training(name: str, command: Sequence[str]) -> Iterator[Training]:
    with tempfile.TemporaryDirectory(prefix="meshcut-bench-", ignore_cleanup_errors=True) as folder:
        arguments = [*command, "--steps", str(ENDLESS_STEPS), "--run-dir", f"{folder}/run"]
        environment = os.environ | {"MESHCUT_REHEARSAL": "1"}
        with (
            open(f"{folder}/output", "w") as output,
            psutil.Popen(arguments, stdout=output, stderr=output, env=environment) as process,
        ):
            started = Training(name, process, Path(folder, "run", "events.jsonl"))
            try:
                yield started
            finally:
                if process.poll() is not None:
                    print(f"{name} has failed:", Path(output.name).read_text()[-2000:], file=sys.stderr)
                started.send(signal.SIGKILL)


def await_first_steps(trainings: list[Training]) -> list[Training]:
    """Waits until all are stepping or have failed, and returns the former. They mostly pause while others start."""
    while True:
        alive = [each for each in trainings if each.command.poll() is None]
        stepping = [each for each in alive if each.has_begun()]
        if len(stepping) == len(alive):
            return alive
        for each in stepping:
            each.send(signal.SIGSTOP)
        time.sleep(2 * TURN_S)
        for each in stepping:
            each.send(signal.SIGCONT)
        time.sleep(TURN_S / 5)


def one_round(trainings: list[Training], seconds: float) -> list[float]:
    """Returns each one's mean step, after turns of `seconds` in all, or as many more as a whole step takes."""
    trees = [[each.command, *each.command.children(recursive=True)] for each in trainings]
    send([process for tree in trees for process in tree], signal.SIGSTOP)
    for each in trainings:
        each.turns.clear()
    while len(trainings[0].turns) * TURN_S < seconds or any(len(each.ends_in_turns()) < 2 for each in trainings):
        for each, tree in zip(trainings, trees, strict=True):
            if each.command.poll() is not None:
                raise subprocess.CalledProcessError(each.command.returncode, each.command.args)
            began = time.time()
            send(tree, signal.SIGCONT)
            time.sleep(TURN_S)
            send(tree, signal.SIGSTOP)
            each.turns.append((began, time.time()))
    return [each.mean_step_s() for each in trainings]


def steps_s(
    commands: Mapping[str, Sequence[str]], seconds: float, rounds: int = 1, unchecked: Sequence[str] = ()
) -> dict[str, list[float]]:
    """Returns each command's mean step in each round of `seconds`. Those in `unchecked` may give other answers.

    A command that fails to start is reported and left out.
    """
    with contextlib.ExitStack() as stack:
        trainings = await_first_steps([stack.enter_context(training(*each)) for each in commands.items()])
        runs.check_agreement([each.so_far() for each in trainings if each.name not in unchecked])
        times = np.round([one_round(trainings, seconds) for _ in range(rounds)], 4)
        return {each.name: column for each, column in zip(trainings, times.T.tolist(), strict=True)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("commands", nargs="+", metavar="NAME=COMMAND")
    parser.add_argument("--seconds", type=float, default=10, help="of turns for each command in each round")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    commands = {name: shlex.split(command) for name, command in (each.split("=", 1) for each in args.commands)}
    times = steps_s(commands, args.seconds, args.rounds)
    first = next(iter(times.values()))
    for name, each in times.items():
        print(f"{name:<20} steps, s: {each}  over the first: {np.divide(each, first).round(3).tolist()}")


if __name__ == "__main__":
    main()
