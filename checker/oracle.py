"""The undisturbed run that other runs are held against, and its own comparison with one device."""

import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker.record import Log, Record
from checker.recorder import Command, Recorder, record_export
from checker.system import REPOSITORY, System, Workload

LIMIT_S = 900
LEAST_STEPS = 500
"""Enough for the memory of its workers to be read several times."""


def record_undisturbed(system: System, workload: Workload, others: list[Record], out: Path, lanes: int) -> None:
    """Train as far as any of the `others` got, and export every step that any of them exported."""
    exported = {line["step"] for record in others for line in record.saw("export") if "step" in line}
    reached = [event["step"] for record in others for event in record.events("step")]
    last = max([*exported, *reached, 1 if workload.is_large else LEAST_STEPS])
    every = workload.commit_every if workload.is_large else 1  # A signal can bring a commit at any step.
    exported = {step for step in exported if step % every == 0}
    log = Log(out / "record.jsonl")
    with tempfile.TemporaryDirectory(dir=out) as scratch:
        run_dir = Path(scratch, "run")
        flags = [f"--steps={last}", f"--run-dir={run_dir}", f"--commit-every={every}", "--keep=0", "--json"]
        flags += system.train_flags(workload)
        argv = [*system.command, "train", *workload.arguments(pace_s="0"), f"--engine={system.engine}", *flags]
        with Recorder(log, [run_dir]):
            train = Command(log, "undisturbed", argv, out / "train.out", env=system.environment())
            if train.wait(LIMIT_S) is None:
                train.process.kill()
                train.wait()
        with ThreadPoolExecutor(lanes) as pool:
            files = list(pool.map(lambda step: export_step(system, run_dir, step, log, Path(scratch)), exported))
        _compare_with_one_device(system, workload, [file for file in files if file.exists()], out)


def export_step(system: System, run_dir: Path, step: int, log: Log, directory: Path) -> Path:
    file = directory / f"{step}.safetensors"
    argv = [*system.command, "export", str(run_dir), str(file), "--step", str(step)]
    record_export(log, lambda _: argv, keep=file, env=system.environment())
    return file


def _compare_with_one_device(system: System, workload: Workload, exports: list[Path], out: Path) -> None:
    settings = [f"--set={name}={value}" for name, value in {**workload.settings, "pace_s": "0"}.items()]
    compare = [sys.executable, "-m", "checker", "compare", workload.path, *exports]
    settings += [f"--mesh={workload.mesh}", f"--out={out}"]
    if exports:
        subprocess.run([*compare, *settings], cwd=REPOSITORY, env=system.environment(), check=True)
