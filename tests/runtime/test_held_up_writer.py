"""A writer of events that is paused, or whose disk is stuck, neither repeats events nor hides them."""

import json
import queue
import threading

from meshcut.runtime.history import events
from meshcut.runtime.history.writer import EventWriter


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


def test_events_that_a_stuck_disk_holds_up_still_reach_the_standbys(tmp_path, monkeypatch):
    is_back, sent = threading.Event(), queue.Queue()
    monkeypatch.setattr(events, "append_lines", lambda *_: is_back.wait())
    writer = EventWriter(tmp_path, on_refused=sent.put)
    try:
        for step in (1, 2):
            writer.record("step", {"step": step})
            assert [event["step"] for event in events.decode_events(sent.get(timeout=30))] == [step]
    finally:
        is_back.set()
        writer.close()
