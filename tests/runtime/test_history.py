"""events.jsonl is complete and durable, and `meshcut status` is honest when it is not."""

import fcntl
import json
import os
import random
import time
from pathlib import Path

import pytest

from meshcut import commits
from meshcut.report.status import run_status
from meshcut.runtime.history import bookmark, events, summary
from meshcut.runtime.history.writer import EventWriter
from tests.commits.support import save_step, small_schema, start_run
from tests.runtime.commands import eventually, files_of
from tests.runtime.test_wrong_directory import point


@pytest.mark.parametrize("locked", ["events.jsonl", "events.lock"])
def test_a_lock_that_is_never_released_does_not_hold_back_each_event(tmp_path, monkeypatch, locked):
    attempts, flock = [], fcntl.flock
    with open(tmp_path / locked, "w") as holder:
        flock(holder, fcntl.LOCK_SH)
        monkeypatch.setattr(fcntl, "flock", lambda *arguments: attempts.append(1) or flock(*arguments))
        writer = EventWriter(tmp_path)
        for step in range(500):
            writer.record("step", {"step": step})
        writer.close()
    assert [event["step"] for event in events.read_events(tmp_path)] == list(range(500))
    assert len(attempts) < 500


def test_the_history_and_its_name_are_synced_while_the_run_goes_on(tmp_path, monkeypatch):
    synced = {}

    def note(file):
        synced[os.readlink(f"/proc/self/fd/{file}")] = os.fstat(file).st_size

    monkeypatch.setattr(os, "fsync", note)
    monkeypatch.setattr(os, "fdatasync", note)
    writer, path = EventWriter(tmp_path), events.events_path(tmp_path)
    try:
        events.append_lines(tmp_path, events.encode_event("abort", {}))  # As a worker does.
        eventually(lambda: synced.get(str(path)) == path.stat().st_size and str(tmp_path) in synced, 30)
        writer.record("commit", {"step": 1})
    finally:
        writer.close()
    assert synced[str(path)] == path.stat().st_size


def commit_of(step: int, run: str = "ab") -> dict:
    return {"step": step, "digest": "d1", "entry": step + 3, "run": run}


def test_a_commit_is_new_if_its_run_or_its_entry_is(tmp_path):
    for fields in commit_of(1), commit_of(1) | {"slowest": None}, commit_of(1) | {"entry": 9}, commit_of(1, "cd"):
        writer = EventWriter(tmp_path)
        writer.record("commit", fields)
        writer.close()
    assert [(each["entry"], each["run"]) for each in events.read_events(tmp_path)] == [(4, "ab"), (9, "ab"), (4, "cd")]


def test_a_leader_that_wakes_adds_no_commit_that_its_successor_has_reported(tmp_path):
    sleeper, successor = EventWriter(tmp_path), EventWriter(tmp_path)
    sleeper.record("commit", commit_of(1)).result()
    successor.record("commit", commit_of(2))
    successor.record("commit", commit_of(3)).result()
    write_steps(tmp_path, range(1, 30_001))
    summary.move_bookmark(tmp_path)
    sleeper.record("commit", commit_of(2))
    (restarted := EventWriter(tmp_path)).merge([events.encode_event("commit", commit_of(2))])
    for writer in sleeper, successor, restarted:
        writer.close()
    assert [event["step"] for event in events.read_events(tmp_path) if event["event"] == "commit"] == [1, 2, 3]


def test_lines_that_the_history_has_are_not_added_again(tmp_path):
    writer, foreign = EventWriter(tmp_path), events.encode_event("abort", {"rank": 1})
    writer.record("commit", commit_of(1))
    for step in (1, 2, 2):
        writer.record("commit", commit_of(step))
        writer.merge([foreign, foreign])
    writer.close()
    assert [event.get("step") for event in events.read_events(tmp_path)] == [1, None, 2]


@pytest.mark.parametrize(
    "damage",
    [bytes(80), b'{"time":1.0,"event":"step","reason":"cut ', bytes(4096) + b'ent":"step"}\n'],
    ids=["zeros at the end", "half a line", "zeros before a later block"],
)
def test_every_line_is_json_again_after_a_power_cut_and_the_damage_does_not_spread(tmp_path, damage):
    path, foreign = events.events_path(tmp_path), events.encode_event("commit", {"step": 2})
    path.write_bytes(events.encode_event("commit", {"step": 1}) + damage)
    follower = events.EventTail(tmp_path)
    for _ in range(2):
        writer = EventWriter(tmp_path)
        writer.merge([foreign, damage.rstrip(b"\n") + b"\n"])
        writer.close()
    assert [json.loads(line)["step"] for line in path.read_text().splitlines()] == [1, 2]
    assert follower.read()[1:] == [foreign]


def test_a_worker_erases_what_a_full_disk_left_of_a_line(tmp_path):
    events.events_path(tmp_path).write_bytes(b'{"time":1.0,"ev')
    events.append_lines(tmp_path, events.encode_event("abort", {}))
    assert json.loads(events.events_path(tmp_path).read_text())["event"] == "abort"


@pytest.mark.parametrize("kept", [range(1, 101), range(61, 101), range(1, 81)], ids=["whole", "no start", "no end"])
def test_goodput_is_not_flattered_by_a_history_that_lost_a_part(tmp_path, kept):
    """Each step takes 1 s, and 40 s are lost after step 60."""
    began = time.time()
    save_step(start_run(tmp_path, small_schema()), commits.Shards(tmp_path), 100)
    steps = [{"time": began + n + 40 * (n > 60), "event": "step", "step": n, "metrics": {}} for n in kept]
    events.events_path(tmp_path).write_text("".join(f"{json.dumps(step)}\n" for step in steps))
    status = run_status(tmp_path)
    assert status.goodput_kept == pytest.approx(kept[-1] / (kept[-1] + 40), abs=0.02)
    assert status.steps_missing_from_history == 100 - len(kept)


def eventful_history(seed):
    """Returns the lines of a run with replays, NaNs, slow machines, and aborts that arrive late."""
    chance, step, lines = random.Random(seed), 0, []
    for generation in range(1, 9):
        host, fault = f"m{chance.randrange(3)}", {"step": step, "reason": f"fault {generation}"}
        found = [("worker_started", {"rank": 0, "host": host}), ("resume", {"step": step})]
        found += [("step", {"step": n, "metrics": {"n": n}}) for n in range(step + 1, step + chance.randrange(1, 90))]
        others = [("nan", {"step": step + 3, "leaf": "w"}), ("slow", {"host": host, "reason": "it lags"})]
        others += [("commit", {"slowest": {"rank": 0, "busy_s": generation, "fastest_busy_s": 1}}), ("failure", fault)]
        others += [("abort", fault | {"generation": generation}), ("abort", fault | {"generation": generation - 1})]
        found += chance.sample([*others, ("waiting", {"reason": "a machine"})], 5)
        lines += [
            events.encode_event(kind, fields | {"time": 1e9 + len(lines) + n}) for n, (kind, fields) in enumerate(found)
        ]
        step += chance.randrange(60)
    return lines


@pytest.mark.parametrize("seed", range(10))
def test_the_bookmark_changes_nothing_that_status_says(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(summary, "BOOKMARK_EVERY_BYTES", 1)
    monkeypatch.setattr(events, "BLOCK_BYTES", 500)
    save_step(start_run(tmp_path, small_schema()), commits.Shards(tmp_path), 100)
    lines = eventful_history(seed)
    for start in range(0, len(lines), 50):
        events.append_lines(tmp_path, b"".join(lines[start : start + 45]))
        summary.move_bookmark(tmp_path)
        events.append_lines(tmp_path, b"".join(lines[start + 45 : start + 50]))
    with_bookmark = run_status(tmp_path)
    (tmp_path / "events.summary").unlink()
    assert with_bookmark == run_status(tmp_path) and with_bookmark.failures
    recorded = {event["step"] for event in events.decode_events(lines) if event["event"] == "step"}
    assert with_bookmark.steps_missing_from_history == len(set(range(1, 101)) - recorded)


def write_steps(run_dir, steps):
    lines = (events.encode_event("step", {"step": n, "metrics": {"pad": "x" * 1000}}) for n in steps)
    events.append_lines(run_dir, b"".join(lines))


@pytest.mark.parametrize("damage", ["cut short", "replaced", "garbled bookmark"])
def test_a_bookmark_that_does_not_fit_the_history_is_ignored(tmp_path, damage):
    write_steps(tmp_path, range(1, 2001))
    summary.move_bookmark(tmp_path)
    path = events.events_path(tmp_path)
    assert bookmark.read_bookmark(path).offset == path.stat().st_size
    if damage == "garbled bookmark":
        (tmp_path / "events.summary").write_bytes(b"\x83zeros")
    else:
        os.truncate(path, 0)
        write_steps(tmp_path, range(1, 1001) if damage == "cut short" else range(2001, 5001))
    expected = {"cut short": range(1, 1001), "replaced": range(2001, 5001), "garbled bookmark": range(1, 2001)}
    assert list(summary.summarize(tmp_path)[0].recorded_steps(10**6)) == [expected[damage]]


def test_neither_status_nor_a_new_leader_reads_the_history_before_the_bookmark(tmp_path):
    def bytes_read():
        return int(Path("/proc/self/io").read_text().split()[1])

    write_steps(tmp_path, range(1, 30_001))
    events.append_lines(tmp_path, events.encode_event("commit", commit_of(30_000)))
    with summary.keeping_summary(tmp_path, ""):
        eventually((tmp_path / "events.summary").exists, 30)
    write_steps(tmp_path, [30_001])
    before, writer = bytes_read(), EventWriter(tmp_path)
    writer.record("commit", commit_of(30_000))
    writer.close()
    assert run_status(tmp_path).step == 30_001
    assert bytes_read() - before < events.events_path(tmp_path).stat().st_size / 10
    assert [event["event"] for event in events.read_events(tmp_path)].count("commit") == 1


@pytest.mark.parametrize("first", ["run", "other"])
@pytest.mark.parametrize("moment", ["_try_lock", "is_another_runs"])
def test_no_swap_of_the_directory_sends_a_line_to_another_run(tmp_path, monkeypatch, first, moment):
    logs = {name: start_run(tmp_path / name, small_schema()) for name in ("run", "other")}
    for name, log in logs.items():
        commits.Shards(tmp_path / name).ownership.claim(log.identity)
    point(link := tmp_path / "link", tmp_path / first)
    before, original = files_of(tmp_path / "other"), getattr(events, moment)

    def swap(*arguments):
        point(link, tmp_path / ("other" if first == "run" else "run"))
        return original(*arguments)

    monkeypatch.setattr(events, moment, swap)
    events.append_lines(link, events.encode_event("abort", {}), logs["run"].run_id)
    assert files_of(tmp_path / "other") == before
    assert len(events.read_events(tmp_path / "run")) == (first == "run")
