"""Runs the GRPO example's loop on three agents, kills a process in each phase of a round, and then kills itself."""

import os
import runpy
import signal
import sys
import threading
from pathlib import Path

import meshcut
from meshcut.rpc import Address
from meshcut.runtime import read_events
from tests.runtime.commands import eventually

EXAMPLE = Path(__file__).parents[2] / "examples" / "own_loop" / "grpo.py"
FAULTS = {
    (3, "sample"): ("worker_started", "host1"),
    (6, "score"): ("worker_started", "host2"),
    (9, "train"): ("worker_started", "host0"),
    (12, "sample"): ("coordinator_started", "host0"),
    (15, "train"): ("agent_started", "host1"),
    (20, "commit"): ("worker_started", "host2"),
}
"""For a number of finished rounds and a phase, the event that names the victim, and its machine."""
COMMITTED, LAST = 20, 23


def open_run(grpo: dict, folder: Path, port: int) -> meshcut.Run:
    cluster = meshcut.Cluster(Address(port=port), secret_file=folder / "secret", workers=1, machine="host0")
    return meshcut.open(grpo["build"]({"data": 3}), run_dir=folder / "run", cluster=cluster, commit_every=1000)


def main(folder: Path, port: int) -> None:
    grpo, killed = runpy.run_path(str(EXAMPLE)), set()

    def living(event: str, host: str) -> list[int]:
        found = [
            each["pid"] for each in read_events(folder / "run") if (each["event"], each.get("host")) == (event, host)
        ]
        return [pid for pid in found[-1:] if pid not in killed and os.path.exists(f"/proc/{pid}")]

    def disturb(phase: str) -> None:
        """The victim is paused first, so that the phase cannot end before it has died."""
        if fault := FAULTS.get((run.steps_done, phase)):
            killed.add(pid := eventually(lambda: living(*fault))[0])
            os.kill(pid, signal.SIGSTOP)
            (timer := threading.Timer(0.1, os.kill, (pid, signal.SIGKILL))).start()
            if phase == "score":
                timer.join()

    with open_run(grpo, folder, port) as run:
        for number in range(LAST):
            disturb("sample")
            samples = run.call(grpo["generate"], grpo["prompts_of"](number), number)
            disturb("score")
            batch = grpo["score"](samples)
            disturb("train")
            run.step(batch)
            if run.steps_done == COMMITTED:
                disturb("commit")
                assert run.commit() == COMMITTED
        os.kill(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
