"""Watches a run from outside and writes down what it sees. It judges nothing, and needs only the standard library."""

import contextlib
import hashlib
import json
import os
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

from checker import processes
from checker.record import Line, Log, parse_line

POLL_S = 0.05
USAGE_EVERY_S = 20.0
EXPORT_LIMIT_S = 300.0
OUTPUT_TAIL_BYTES = 3000


class Command:
    """A running command. Its start, exit code, output and JSON result go into the record."""

    def __init__(self, log: Log, host: str, argv: Sequence[str], output: Path, **popen):
        self.argv, self._log, self._output = list(argv), log, output
        self._line = {"host": host, "started": time.time(), "verb": _verb(argv)}
        with output.open("wb") as file:
            self.process = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=file, stderr=file, **popen)
        log.write({"saw": "start", "time": time.time(), "pid": self.process.pid, "argv": self.argv, **self._line})
        self._waiter = threading.Thread(target=self._record_exit, daemon=True)
        self._waiter.start()

    @property
    def running(self) -> bool:
        return self._waiter.is_alive()

    def wait(self, timeout_s: float | None = None) -> int | None:
        self._waiter.join(timeout_s)
        return self.process.returncode

    def _record_exit(self) -> None:
        code = self.process.wait()
        text = self._output.read_text(errors="replace")
        line = {"saw": "exit", "time": time.time(), "code": code, "output": text[-OUTPUT_TAIL_BYTES:], **self._line}
        self._log.write({**line, "result": _json_result(text)})


def _verb(argv: Sequence[str]) -> str:
    return next((word for word in argv if word in ("train", "agent", "etcd", "plan")), "other")


def _json_result(output: str) -> Line | None:
    for text in reversed(output.splitlines()):
        if text.startswith("{") and text.endswith("}"):
            return json.loads(text)
    return None


class EventFile:
    """Follows an events.jsonl, which may be cut short or replaced. The file is never held open."""

    def __init__(self, path: Path):
        self._path, self._offset, self._last = path, 0, b""

    def new_lines(self) -> list[bytes]:
        try:
            with self._path.open("rb") as file:
                file.seek(self._offset - len(self._last))
                if file.read(len(self._last)) != self._last:
                    self._offset, self._last = file.seek(0), b""
                data = file.read()
        except OSError:
            return []
        lines = data[: data.rfind(b"\n") + 1].splitlines(keepends=True)
        if lines:
            self._offset += sum(map(len, lines))
            self._last = lines[-1]
        return lines


class Recorder:
    """Copies events as they appear, so that a lost disk cannot take a report back, and reads memory from the kernel."""

    def __init__(
        self,
        log: Log,
        run_dirs: Sequence[Path],
        is_local: Callable[[str], bool] = lambda host: True,
        history: bool = True,
    ):
        """Without `history`, events that are already there are passed over: their pids may be someone else's by now."""
        self.log = log
        self.events: list[Line] = []
        self.reading = threading.RLock()
        self.temporary_folders: list[Path] = []
        """For a run in a bucket, where each command makes a directory for its machine's events."""
        self._files = {run_dir: EventFile(run_dir / "events.jsonl") for run_dir in run_dirs}
        if not history:
            for file in self._files.values():
                file.new_lines()
        self._is_local = is_local
        self._seen: set[int] = set()
        self._watched: dict[int, tuple[processes.Followed, Line]] = {}
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)

    def __enter__(self) -> "Recorder":
        self._thread.start()
        return self

    def __exit__(self, *_) -> None:
        self._stopping.set()
        self._thread.join()
        self.read_events()
        self.read_usage()

    def watch(self, pid: int, host: str, role: str) -> None:
        with self.reading:
            if pid not in self._watched or self._watched[pid][0].has_ended():
                self._watched[pid] = processes.Followed(pid), {"host": host, "pid": pid, "time": 0.0, "peak_bytes": 0}
            self._watched[pid][1]["role"] = role

    def read_events(self) -> None:
        with self.reading:
            for folder in self.temporary_folders:
                with contextlib.suppress(OSError):
                    for found in folder.glob("meshcut-events-*"):
                        self._files.setdefault(found, EventFile(found / "events.jsonl"))
            for text in [text for file in self._files.values() for text in file.new_lines()]:
                if hash(text) not in self._seen:
                    self._seen.add(hash(text))
                    self._note(text)

    def read_usage(self) -> None:
        with self.reading:
            for pid, (process, known) in list(self._watched.items()):
                now, usage = time.time(), process.usage()
                if usage is None:
                    del self._watched[pid]
                    self.log.write({"saw": "gone", "time": now, "host": known["host"], "pid": pid})
                elif usage["peak_bytes"] > known["peak_bytes"] or now > known["time"] + USAGE_EVERY_S:
                    known.update(usage, time=now)
                    self.log.write({"saw": "usage", **known})

    def _note(self, text: bytes) -> None:
        event = parse_line(text)
        if event is None:
            self.log.write({"saw": "garbled", "time": time.time(), "text": text[:300].decode(errors="replace")})
            return
        self.log.write(event)
        self.events.append(event)
        if event["event"].endswith("_started") and self._is_local(event["host"]):
            self.watch(event["pid"], event["host"], event["event"].removesuffix("_started"))

    def _run(self) -> None:
        polls = 0
        while not self._stopping.wait(POLL_S):
            self.read_events()
            if polls % 10 == 0:
                self.read_usage()
            polls += 1


def record_history(log: Log, host: str, run_dir: Path) -> None:
    """Records which lines of a finished run's events.jsonl a plain JSON parser rejects."""
    record_lines(log, host, (run_dir / "events.jsonl").read_bytes())


def record_lines(log: Log, host: str, history: bytes, may_repeat: bool = True) -> None:
    counts = Counter(history.splitlines())
    rejected = [f"twice: {text[:80]!r}" for text, count in counts.items() if count > 1 and not may_repeat]
    for text in history.splitlines():
        try:
            json.loads(text.decode())
        except ValueError:
            rejected.append(text[:80].decode(errors="replace"))
    log.write({"saw": "history", "time": time.time(), "host": host, "rejected": rejected})


def record_export(
    log: Log,
    argv: Callable[[Path], Sequence[str]],
    keep: Path | None = None,
    wanted: Callable[[], bool] = lambda: True,
    **popen,
) -> None:
    """Run `meshcut export`, given as a function of the file to write, and record a hash of what it gave.

    A failure is left out if the export is no longer `wanted`: with local disks, nothing serves it once the job ends.
    """
    with tempfile.TemporaryDirectory() as scratch:
        path = keep or Path(scratch, "state.safetensors")
        line: Line = {"saw": "export", "started": time.time(), "chosen_step": "--step" in argv(path)}
        try:
            done = subprocess.run(argv(path), capture_output=True, text=True, timeout=EXPORT_LIMIT_S, **popen)
            line |= {"code": done.returncode, "output": (done.stdout + done.stderr)[-400:]}
        except subprocess.TimeoutExpired:
            line |= {"code": None, "output": "It did not end."}
        line["time"] = time.time()
        if path.exists():
            line |= describe_export(path)
        if line["code"] == 0 or wanted():
            log.write(line)


def describe_export(path: Path) -> Line:
    """The step that a safetensors file claims to be, and one hash of its leaves' names, types and bytes."""
    digest = hashlib.sha256()
    with path.open("rb") as file:
        header = json.loads(file.read(int.from_bytes(file.read(8), "little")))
        step, base = int(header.pop("__metadata__")["step"]), file.tell()
        for name, leaf in sorted(header.items()):
            start, end = leaf["data_offsets"]
            digest.update(repr((name, leaf["dtype"], leaf["shape"])).encode())
            for offset in range(start, end, 2**24):
                digest.update(os.pread(file.fileno(), min(2**24, end - offset), base + offset))
    return {"step": step, "state": digest.hexdigest()[:32]}
