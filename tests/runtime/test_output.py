"""What only reports can neither fail a run nor hold it up."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
import threading
import time

import pytest
from tensorboardX.record_writer import RecordWriter

from meshcut.compiler import cache
from meshcut.report.run_metrics import RunMetrics
from meshcut.report.tensorboard import TensorBoard
from meshcut.runtime import read_events
from meshcut.system import streams
from tests.runtime.commands import JOB, PATIENCE_S, eventually
from tests.runtime.test_monitoring import tensorboard_scalars
from tests.support.needs import needs_etcd
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes


@contextlib.contextmanager
def running(*arguments, **files):
    with subprocess.Popen([sys.executable, "-m", "meshcut.cli", *map(str, arguments)], **files) as process:
        try:
            yield process
        finally:
            process.kill()


def training(run_dir, steps, *arguments, **files):
    return running(
        "train", JOB, "--mesh", "data=1,model=1", "--steps", steps, "--run-dir", run_dir, *arguments, **files
    )


def named(run_dir, name):
    return [event for event in read_events(run_dir) if event["event"] == name]


def test_output_that_cannot_be_written_does_not_change_the_exit_code(tmp_path):
    with open("/dev/full", "w") as full, training(tmp_path, 3, stdout=full, stderr=full) as train:
        assert train.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("kind", [streams._Lossy, streams._Impatient], ids=["output", "error"])
def test_a_log_file_on_a_hung_mount_holds_up_nothing_and_gets_its_lines_later(tmp_path, monkeypatch, kind):
    """The thread that prints is the one that restarts a command's processes."""
    answers, write = threading.Event(), os.write
    with open(tmp_path / "log", "wb") as log:
        monkeypatch.setattr(os, "write", lambda *arguments: write(*arguments) if answers.wait(20) else 99)
        stream, began_at = kind(log.fileno()), time.monotonic()
        for line in (b"one\n", b"two\n"):
            stream.write(line)
        assert time.monotonic() - began_at < 3 * streams.STALL_S
        answers.set()
        eventually(lambda: (tmp_path / "log").read_bytes() == b"one\ntwo\n")


def test_a_reader_that_stops_reading_holds_up_nothing(tmp_path, slowly):
    unread, pipe = os.pipe()
    filler = os.open(f"/proc/self/fd/{pipe}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(filler, b" " * 4096)
    with training(tmp_path / "run", 600, *slowly, stderr=pipe):
        eventually(lambda: named(tmp_path / "run", "step"))
        os.kill(named(tmp_path / "run", "coordinator_started")[-1]["pid"], signal.SIGKILL)
        eventually(lambda: len(named(tmp_path / "run", "coordinator_started")) == 2)
    for descriptor in (unread, pipe, filler):
        os.close(descriptor)


def test_the_history_goes_on_after_a_disk_was_full_for_it_and_for_the_log_file(tmp_path, slowly, hurry):
    history = tmp_path / "run/events.jsonl"
    with open("/dev/full", "w") as full, training(tmp_path / "run", 600, *slowly, stderr=full) as train:
        eventually(lambda: named(tmp_path / "run", "step"))
        (tmp_path / "full").symlink_to(tmp_path / "nowhere/events")
        (tmp_path / "full").replace(history)
        committed = len(list((tmp_path / "run/log").rglob("*.json")))
        eventually(lambda: len(list((tmp_path / "run/log").rglob("*.json"))) > committed + 1)
        history.unlink()
        hurry.touch()
        assert train.wait(PATIENCE_S) == 0
    assert named(tmp_path / "run", "commit")[-1]["step"] == 600


@needs_etcd
def test_etcd_runs_with_nowhere_to_write_its_notices(tmp_path):
    command = "etcd", tmp_path / "etcd", "--members", f"127.0.0.1:{free_ports(2)}"
    with open("/dev/full", "w") as full, running(*command, stdout=full, stderr=full) as etcd:
        eventually(lambda: etcd.poll() is not None or list(tmp_path.rglob("*.wal")))
        time.sleep(5)  # It prints once it serves.
        assert etcd.poll() is None
        etcd.terminate()
        etcd.wait(PATIENCE_S)


def test_tensorboard_outlasts_a_disk_that_fails(tmp_path, monkeypatch):
    run, failed, write = RunMetrics(3), threading.Event(), RecordWriter.write

    def write_unless_full(self, data):
        if b"doomed" in data:
            failed.set()
            raise OSError(errno.ENOSPC, "No space left on device")
        write(self, data)

    monkeypatch.setattr(RecordWriter, "write", write_unless_full)
    board = TensorBoard(run, tmp_path)
    for step, name in enumerate(("loss", "doomed", "loss"), 1):
        for observer in (run, board):
            observer({"event": "step", "time": 1000.0 + step, "step": step, "metrics": {name: 0.5}})
    assert failed.wait(PATIENCE_S)
    closing = threading.Thread(target=board.close, daemon=True)
    closing.start()
    closing.join(30)
    assert sorted(tensorboard_scalars(tmp_path)["train/loss"]) == [(1, 0.5), (3, 0.5)]


def test_a_user_with_no_home_directory_has_no_cache(monkeypatch):
    monkeypatch.delenv("XDG_CACHE_HOME", raising=False)
    monkeypatch.delenv("HOME", raising=False)
    monkeypatch.setattr("pwd.getpwuid", {}.__getitem__)
    cache.BUNDLES.put("key", b"data")
    assert cache.BUNDLES.get("key") is None
