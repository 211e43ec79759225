"""Large metrics must neither hold up the coordinator nor be lost by those who follow the history."""

import io

import numpy as np

from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.progress import MachineProgress
from meshcut.runtime.protocol.metrics import to_json, to_message
from meshcut.runtime.telemetry import events


def test_the_largest_arrays_are_left_out_once_an_event_has_too_many_numbers_or_lists():
    for dtype, shape, most_kept in (
        ("float32", (1 << 14,), 64),
        ("float32", (1 << 14, 1), 4),
        ("complex64", (1 << 14,), 4),
    ):
        arrays = {f"large{index}": np.ones(shape, dtype) for index in range(100)}
        arrays |= {"small": np.arange(3), "loss": np.array(0.5)}
        reported = to_json(to_message(arrays))
        assert list(reported) == list(arrays) and (reported["small"], reported["loss"]) == ([0, 1, 2], 0.5)
        assert most_kept // 2 <= sum(isinstance(value, list) for value in reported.values()) <= most_kept
        assert reported["large99"] == f"{dtype}{list(shape)} is too large to report"


def test_a_line_that_is_finished_during_a_read_is_returned_whole(tmp_path, monkeypatch):
    path = events.events_path(tmp_path)
    path.write_bytes(b'{"a":1}\n{"b"')
    rest = [b":2}\n"]

    class GrowsAtItsEnd(io.FileIO):
        def readinto(self, buffer):
            count = super().readinto(buffer)
            if not count:
                self.grow()
            return count

        def readall(self):
            data = super().readall()
            self.grow()
            return data

        def grow(self):
            with path.open("ab") as file:
                file.write(rest.pop() if rest else b"")

    monkeypatch.setattr(events, "open", lambda name, _: io.BufferedReader(GrowsAtItsEnd(name)), raising=False)
    tail = events.EventTail(tmp_path)
    assert tail.read() + tail.read() == [b'{"a":1}\n', b'{"b":2}\n']


def test_large_metrics_are_sent_once_and_then_ever_more_rarely_until_they_are_acknowledged():
    progress = MachineProgress(0.0, 1, (0,), m.Start(0, None, None, ()), m.Grant(2, (), 0, -1))
    large = m.StepMetrics(1, to_message({"histogram": np.zeros(1 << 14)}))
    progress.step_done(0.0, m.StepDone(1, 1, large, {}, 0.0))
    assert not progress.metrics
    assert [tick / 2 for tick in range(24) if progress.take_large_metrics(tick / 2)] == [0.0, 1.5, 4.5, 10.5]
    progress.set_grant(12.0, m.Grant(3, (), 1, -1))
    assert not progress.take_large_metrics(100.0)
