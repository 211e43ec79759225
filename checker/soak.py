"""A long run without faults, on twice as many busy workers as cores."""

import os
import signal
import time
from pathlib import Path

from checker import processes
from checker.record import Log
from checker.recorder import Command, Recorder, record_export
from checker.system import System, Workload

EXPORT_EVERY_S = 60.0


def soak(system: System, out: Path, seconds: float, cores: list[int]) -> Path:
    """Returns the record's directory."""
    workload = Workload(
        mesh=f"data={len(cores)},model=2",
        workers_per_machine=2 * len(cores),
        settings={"pace_s": "0", "rows": str(1000 * len(cores) + 1), "rounds": "40"},
    )
    log, run_dir, environment = Log(out / "record" / "soak.jsonl"), out / "run", system.environment()
    pinned = ["taskset", "--cpu-list", ",".join(map(str, cores)), *system.command]
    flags = [f"--steps={10**9}", f"--run-dir={run_dir}", "--commit-every=20", f"--engine={system.engine}", "--json"]
    flags += system.train_flags(workload)
    with Recorder(log, [run_dir]) as recorder:
        started = time.time()
        train = Command(log, "soak", [*pinned, "train", *workload.arguments(), *flags], out / "out", env=environment)
        recorder.watch(train.process.pid, "soak", "command")
        while train.wait(min(EXPORT_EVERY_S, seconds / 2)) is None and time.time() < started + seconds:
            record_export(log, lambda path: [*pinned, "export", str(run_dir), str(path)], env=environment)
        log.write({"saw": "soak", "time": time.time(), "started": started, "load": os.getloadavg()[2]})
        stopped = time.time()
        train.process.terminate()
        if train.wait(120) is None:
            processes.send_signal(processes.family(train.process.pid), signal.SIGKILL)
        log.write({"fault": "stop-command", "time": stopped, "until": time.time(), "hosts": ["soak"]})
    return out / "record"
