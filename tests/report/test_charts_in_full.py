"""Charts get every step, however slowly they are written and however often the lead changes."""

import time

from meshcut.report import charts
from meshcut.report.run_metrics import RunMetrics
from meshcut.report.tensorboard import TensorBoard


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
