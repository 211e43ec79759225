"""What a user can see of a run: its progress, TensorBoard, Prometheus and the trace."""

import contextlib
import gzip
import itertools
import json
import os
import pty
import re
import signal
import socket
import struct
import subprocess
import sys
import time
import urllib.request

import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families
from tensorboardX.proto.event_pb2 import Event

from meshcut.report.run_metrics import RunMetrics
from meshcut.runtime.launch.result import StepTimes
from tests.runtime.commands import JOB, STEPS, eventually, train
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes


def scrape(port: int) -> dict:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}/metrics") as reply:
        families = text_string_to_metric_families(reply.read().decode())
    return {(sample.name, *sample.labels.values()): sample.value for family in families for sample in family.samples}


def tensorboard_values(directory) -> dict[str, list]:
    values: dict[str, list] = {}
    for path in directory.iterdir():
        data = path.read_bytes()
        while data:  # A length and its checksum, then a record and its checksum.
            (size,) = struct.unpack_from("<Q", data)
            event, data = Event.FromString(data[12 : 12 + size]), data[16 + size :]
            for value in event.summary.value:
                values.setdefault(value.tag, []).append((event.step, value))
    return values


def tensorboard_scalars(directory) -> dict[str, list[tuple[int, float]]]:
    found = tensorboard_values(directory)
    return {tag: [(step, value.simple_value) for step, value in values] for tag, values in found.items()}


def end_of(trace_slice: dict) -> int:
    return trace_slice["ts"] + trace_slice["dur"]


def test_goodput_leaves_out_the_start_pauses_and_steps_that_were_lost():
    metrics = RunMetrics(last_step=100, started_at=1000.0)

    def run_steps(steps: range, first_ends_at: float) -> None:
        for index, step in enumerate(steps):
            metrics({"event": "step", "time": first_ends_at + index, "step": step, "metrics": {}})

    run_steps(range(1, 42), 1010)
    metrics({"event": "commit", "time": 1050, "step": 31})
    assert metrics.goodput(1050) == pytest.approx(40 / 50)
    metrics({"event": "resume", "time": 1060, "step": 31})
    assert metrics.goodput(1060) == pytest.approx(30 / 60)
    run_steps(range(32, 42), 1061)
    run_steps(range(42, 43), 1100)
    assert metrics.goodput(1100) == pytest.approx(42 / 100)


def test_lines_tensorboard_and_prometheus_follow_a_run_through_a_failure(tmp_path, slowly, hurry):
    port = free_ports(1)
    watching = "--tensorboard", tmp_path / "curves", "--metrics-port", port, "--eval-every", 100
    with train(tmp_path / "run", *slowly, *watching) as run:
        eventually(lambda: len(run.events("step")) > 4)
        os.kill(run.pid("worker_started", rank=1), signal.SIGKILL)
        run.await_recovery(0)
        with socket.create_connection(("127.0.0.1", port)), socket.create_connection(("127.0.0.1", port)) as stranger:
            stranger.sendall(b"\xff" * 100 + b"\r\n\r\n")
            seen = eventually(lambda: (found := scrape(port))[("meshcut_step",)] > 6 and found)
        hurry.touch()
        run.result()
        losses = {event["step"]: event["metrics"]["loss"] for event in run.events("step")}
        last_line = [line for line in run.errors.splitlines() if line.startswith(f"step {STEPS}/")][-1]

    assert seen["meshcut_failures_total", "crash"] == 1
    assert 3 <= seen[("meshcut_committed_step",)] <= seen[("meshcut_step",)]
    assert seen["meshcut_job_metric", "step", "loss"] == losses[seen[("meshcut_step",)]]
    assert 0 < seen[("meshcut_goodput_ratio",)] < 1
    assert re.search(r"loss 0\.\d+ .* a step .* examples/s  goodput \d+%  committed \d+  1 failure$", last_line)
    scalars = tensorboard_scalars(tmp_path / "curves")
    assert scalars["train/loss"] == sorted(losses.items())
    assert [step for step, _ in scalars["eval/loss"]] == list(range(100, STEPS + 1, 100))
    assert scalars["run/goodput"] and scalars["failures/text_summary"]


def test_a_terminal_gets_a_dashboard_and_the_result_stays_on_standard_output(tmp_path):
    ours, terminal = pty.openpty()
    command = [sys.executable, "-m", "meshcut.cli", "train", JOB, "--mesh", "data=2,model=1", "--json"]
    command += ["--steps", "200", "--run-dir", tmp_path]
    environment = {**os.environ, "TERM": "xterm", "COLUMNS": "120", "PYTHONUTF8": "1"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=terminal, env=environment) as process:
        os.close(terminal)
        shown = b""
        with pytest.raises(OSError), open(ours, "rb", buffering=0) as screen:  # That is how a terminal ends.
            while True:
                shown += screen.read(65536)
        assert json.loads(process.stdout.read())["committed_step"] == 200
    last_frame = re.sub(r"\x1b\[[0-9;?]*[a-zA-Z]", "", shown.decode().rpartition("\x1b[2K")[2])
    assert re.search(r"━+ +step 200/200\s+█.*▁ +loss 0\.\d+.*\s+.*examples/s  goodput \d+%  committed 200", last_frame)


def test_the_trace_shows_every_workers_steps_and_names_the_straggler(tmp_path):
    """Worker 2 is paused for four fifths of the time."""
    path = tmp_path / "trace.json.gz"
    flags = "--set", "spins=4000", "--commit-every", 4, "--trace", path, "--trace-steps", "3-8"
    with train(tmp_path / "run", *flags, steps=10) as run:
        run.await_event("worker_started")
        slowed = eventually(lambda: [each["pid"] for each in run.events("worker_started") if each["rank"] == 2])[0]
        worker = psutil.Process(slowed)
        with contextlib.suppress(psutil.NoSuchProcess):  # The run may end while this process waits for a core.
            while len(run.events("step")) < 9:  # This can be slow, so the worker is paused meanwhile.
                worker.resume()
                time.sleep(0.01)
                worker.suspend()
                time.sleep(0.04)
            worker.resume()
        run.result()
        assert "The straggler is worker 2 on " in run.errors
    events = json.loads(gzip.decompress(path.read_bytes()))["traceEvents"]
    workers = {event["pid"]: event["args"]["name"] for event in events if event["name"] == "process_name"}
    assert [name.split()[1] for name in workers.values() if name.endswith("(straggler)")] == ["2"]
    assert len(workers) == 4 and any(event["name"] == "waiting for worker 2" for event in events)
    for pid in workers:
        slices = [event for event in events if event["pid"] == pid and event["ph"] == "X"]
        steps = [each for each in slices if each["cat"] == "step"]
        assert [each["name"] for each in steps] == [f"step {step}" for step in range(3, 9)]
        assert [each["args"]["step"] for each in slices if each["name"] == "write shard"] == [4, 8]
        parts = [each for each in slices if each["cat"] in ("arithmetic", "collective")]
        parts.sort(key=lambda each: (each["ts"], each["dur"]))
        assert {each["cat"] for each in parts} == {"arithmetic", "collective"}
        assert all(end_of(one) <= other["ts"] for one, other in itertools.pairwise(parts))
        assert all(any(step["ts"] <= part["ts"] and end_of(part) <= end_of(step) for step in steps) for part in parts)
        assert sum(each["dur"] for each in parts) == pytest.approx(sum(each["dur"] for each in steps), rel=0.001)


def test_the_result_has_the_first_median_and_worst_step_times():
    times = StepTimes(started_at=100.0)
    for ended_at in (103.0, 104.0, 113.0, 114.0, 116.0):
        times.add(ended_at)
    assert (times.first_s, times.median_s, times.worst_s) == (3.0, 1.5, 9.0)
