"""Several leaders may report one commit, and the history still has it once."""

import json

from meshcut.runtime.telemetry import events
from meshcut.runtime.telemetry.writer import EventWriter


def test_a_leader_that_is_paused_before_its_append_repeats_no_commit(tmp_path, monkeypatch):
    def report(time):
        writer = EventWriter(tmp_path)
        writer.record("commit", {"step": 5, "digest": "ab", "entry": 3, "run": "cd", "time": time})
        writer.close()

    def append_after_a_pause(*arguments):
        monkeypatch.undo()
        report(2.0)
        return events.append_lines(*arguments)

    monkeypatch.setattr(events, "append_lines", append_after_a_pause)
    report(1.0)
    found = map(json.loads, events.events_path(tmp_path).read_text().splitlines())
    assert [event["time"] for event in found if event["event"] == "commit"] == [2.0]
