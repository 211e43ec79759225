"""A temporary history gives up what has been uploaded, and no follower misses a line or sees one twice."""

from meshcut.runtime.history.events import append_lines, encode_event, events_path, read_events
from meshcut.runtime.history.trimming import KEPT_BYTES, allow_trimming, trim
from meshcut.runtime.history.writer import EventWriter
from meshcut.runtime.launch.reporter import Reporter

LINES = [encode_event("step", {"step": step, "metrics": {"x": [0] * 2000}}) for step in range(1, 601)]


def trim_all(folder):
    """Returns the room that the history then takes."""
    trim(path := events_path(folder), path.stat().st_size)
    return 512 * path.stat().st_blocks


def test_observers_that_are_behind_the_upload_get_each_line_once(tmp_path):
    allow_trimming(tmp_path)
    (reporter := Reporter([(seen := []).append], 0.0, has_standbys=False)).folder = str(tmp_path)
    reporter.start_following("")
    for part in LINES[:300], LINES[300:]:
        append_lines(tmp_path, data := b"".join(part))
        assert trim_all(tmp_path) >= len(data)
        reporter.forward_new_events()
        assert trim_all(tmp_path) < 2 * KEPT_BYTES
    (writer := EventWriter(tmp_path)).merge(LINES, "a standby that sends them back")
    writer.close()
    reporter.forward_new_events()
    assert [event["step"] for event in seen] == list(range(1, 601))


def test_a_follower_that_comes_late_skips_the_hole_and_learns_who_leads(tmp_path):
    allow_trimming(tmp_path)
    append_lines(tmp_path, b"".join([*(encode_event("leading", {"host": host}) for host in "ab"), *LINES]))
    trim_all(tmp_path)
    with open(events_path(tmp_path), "ab") as file:
        file.write(b'{"time":1,"eve')
    append_lines(tmp_path, encode_event("step", {"step": 601}))
    leading, *steps = read_events(tmp_path)
    assert leading["host"] == "b" and [event["step"] for event in steps] == list(range(602 - len(steps), 602))
    assert len(steps) > 30 and 512 * events_path(tmp_path).stat().st_blocks < 2 * KEPT_BYTES
