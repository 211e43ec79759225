"""Recording one machine of a real cluster, where something else starts the commands and injects the faults."""

import signal
import sys
import time
from pathlib import Path

from checker.record import Log
from checker.recorder import Command, Recorder, record_export


def record_machine(argv: list[str], out: Path, export_every_s: float | None) -> int:
    """Run a `meshcut train` or `meshcut agent` command line under a recorder, and return its exit code."""
    machine, run_dir = _option(argv, "--machine"), _option(argv, "--run-dir")
    if run_dir is None:
        raise ValueError("The command has no --run-dir.")
    name = f"{machine or 'machine'}-{time.time():.0f}"
    log, output = Log(out / f"{name}.jsonl"), out / f"{name}.out"
    with Recorder(log, [Path(run_dir)], is_local=lambda host: machine in (None, host), history=False):
        command = Command(log, machine or "machine", argv, output)
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, lambda received, _: command.process.send_signal(received))
        while (code := command.wait(export_every_s)) is None:
            record_export(log, lambda path: _export_command(argv, run_dir, path), wanted=lambda: command.running)
    sys.stdout.write(output.read_text(errors="replace")[-4000:])
    return code if code >= 0 else 128 - code


def _export_command(argv: list[str], run_dir: str, path: Path) -> list[str]:
    meshcut = argv[: next(place for place, word in enumerate(argv) if word in ("train", "agent"))]
    flags = ("--secret-file", "--etcd", "--etcd-name", "--etcd-tls")
    return [*meshcut, "export", run_dir, str(path), *(f"{f}={_option(argv, f)}" for f in flags if _option(argv, f))]


def _option(argv: list[str], flag: str) -> str | None:
    for word, following in zip(argv, [*argv[1:], None], strict=True):
        if word == flag:
            return following
        if word.startswith(f"{flag}="):
            return word.partition("=")[2]
    return None
