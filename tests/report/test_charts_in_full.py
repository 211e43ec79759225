"""Charts get every step, however slowly they are written and however often the lead changes."""

import os
import time

from meshcut.report import charts
from meshcut.report.run_metrics import RunMetrics
from meshcut.report.tensorboard import TensorBoard
from meshcut.runtime.history.events import append_lines, encode_event
from tests.runtime.test_monitoring import tensorboard_scalars


def take_steps(run, view, steps):
    for step in steps:
        run(event := {"event": "step", "step": step, "time": float(step), "metrics": {"loss": 1.0}, "generation": 1})
        view(event)


def test_a_writer_that_is_only_slow_gets_every_point(monkeypatch):
    written = []

    class Slow(charts.Charts):
        def write(self, points):
            for point in points:
                time.sleep(0.01)
                written.append(point.step)

    monkeypatch.setattr(charts, "MOST_WAITING", 3)
    monkeypatch.setattr(Slow, "closing_patience_s", 600)
    take_steps(run := RunMetrics(30), view := Slow(run), range(1, 31))
    view.close()
    assert written == list(range(1, 31))


def test_each_turn_as_the_leader_has_a_file_of_its_own(tmp_path, monkeypatch):
    monkeypatch.setattr(TensorBoard, "closing_patience_s", 600)
    view = TensorBoard(run := RunMetrics(3), tmp_path)
    for step, run.leads in enumerate([True, False, True], 1):
        take_steps(run, view, [step])
    view.close()
    assert len(list(tmp_path.iterdir())) == 2


def test_charts_catch_up_with_the_history_as_it_now_stands(tmp_path, monkeypatch):
    monkeypatch.setattr(TensorBoard, "closing_patience_s", 600)

    def command(last_step, steps):
        (run := RunMetrics(last_step)).about = {"run_dir": str(tmp_path)}
        take_steps(run, view := TensorBoard(run, tmp_path / "curves"), steps)
        view.close()
        return {tag: sorted(values) for tag, values in tensorboard_scalars(tmp_path / "curves").items()}

    def record(kind, steps, loss):
        append_lines(tmp_path, b"".join(encode_event(kind, {"step": n, "metrics": {"loss": loss}}) for n in steps))

    record("step", [1, 2, 3, 4], 1)
    record("eval", [4], 1)
    command(7, [1, 2])
    with open(next((tmp_path / "curves").iterdir()), "ab") as file:
        whole = file.tell()
        file.write(b"\x40" + bytes(20))  # The command was killed inside a record.
    record("step", [4, 5], 2)  # The run has gone back.
    record("eval", [5], 2)
    record("step", [6], 1)
    (run := RunMetrics(7)).about = {"run_dir": str(tmp_path)}
    take_steps(run, view := TensorBoard(run, tmp_path / "curves"), [6])
    view.close()
    os.truncate(file.name, whole)
    record("step", [7], 3)
    for _ in range(2):
        found = command(7, [])
        assert found["train/loss"] == [*enumerate([1, 1, 1, 2, 2, 1, 3], 1)] and found["eval/loss"] == [(5, 2)]


def test_points_that_the_disk_refuses_are_counted_as_missing(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(TensorBoard, "closing_patience_s", 600)
    view = TensorBoard(run := RunMetrics(3), tmp_path / "curves")
    (tmp_path / "curves").touch()
    take_steps(run, view, [1, 2, 3])
    view.close()
    assert "lacks the values of 3 events" in capsys.readouterr().err
