"""A coordinator that is killed takes no event along, however slow the history's disk is."""

import asyncio
import contextlib
import os
import signal
import threading

import pytest

from meshcut.commits import open_log
from meshcut.runtime.history import events
from meshcut.runtime.history.summary import Summary
from meshcut.runtime.history.writer import EventWriter
from meshcut.system.processes import MemoryFile
from tests.runtime.commands import eventually, in_service, train


def test_a_killed_coordinators_committed_steps_are_in_the_history(tmp_path):
    """The first coordinator's appends are slow from its fourth step on."""
    patch = f"""
    import os, time
    from meshcut.runtime.history import events, writer
    def append(run_dir, data, run_id, real=events.append_lines):
        if b'"event":"step","step":4,' in data and not os.path.exists({str(tmp_path / "slow")!r}):
            os.mkdir({str(tmp_path / "slow")!r})
            time.sleep(600)
        return real(run_dir, data, run_id)
    events.append_lines, writer.STALL_S = append, 600
    """
    flags = "--commit-every", 1, "--set", f"hurry={tmp_path / 'hurry'}"
    with train(
        tmp_path / "run", *flags, mesh="data=1,model=1", prefix=in_service(tmp_path, "coordinator", patch)
    ) as run:
        eventually(lambda: (tmp_path / "slow").exists() and getattr(open_log(run.run_dir).latest, "step", 0) > 4)
        os.kill(run.pid("coordinator_started"), signal.SIGKILL)
        run.await_event("commit", run.await_event("resume")["time"])
        steps = [event["step"] for event in run.events("step")]
        assert steps[:5] == [1, 2, 3, 4, 5] and set(steps) == set(range(1, max(steps) + 1))


def steps_in(run_dir):
    return [event["step"] for event in events.read_events(run_dir)]


def test_a_writer_adds_once_what_the_last_has_left_and_then_empties_the_backlog(tmp_path):
    written, unwritten, torn = (events.encode_event("step", {"step": step}) for step in (1, 2, 3))
    events.append_lines(tmp_path, written)
    with contextlib.closing(MemoryFile("events")) as backlog:
        os.write(backlog.fd, written + unwritten + unwritten[9:] + unwritten + torn[:-5])
        writer = EventWriter(tmp_path, backlog=backlog.path)
        writer.record("step", {"step": 4})
        writer.close()
        assert os.fstat(backlog.fd).st_size == 0
    assert steps_in(tmp_path) == [1, 2, 4] and events.events_path(tmp_path).read_bytes().count(b"\n") == 3


@pytest.mark.parametrize("is_stuck", [False, True])
def test_a_commit_waits_for_the_events_before_it_unless_the_disk_is_stuck(tmp_path, monkeypatch, is_stuck):
    released = threading.Event()
    monkeypatch.setattr(events, "append_lines", lambda *all, real=events.append_lines: released.wait() and real(*all))

    async def catch_up():
        if not is_stuck:
            asyncio.get_running_loop().call_soon(released.set)
        await writer.catch_up(0.01 if is_stuck else 600)

    writer = EventWriter(tmp_path)
    for step in (1, 2):
        writer.record("step", {"step": step})
    asyncio.run(catch_up())
    assert steps_in(tmp_path) == ([] if is_stuck else [1, 2])
    released.set()
    writer.close()


def test_steps_that_come_late_are_counted_but_are_not_the_latest():
    def step(number):
        return events.encode_event("step", {"time": number, "step": number, "metrics": {"loss": number}})

    nan = events.encode_event("nan", {"time": 4, "step": 4, "leaf": "w"})
    (summary := Summary()).add([step(1), step(3), step(4), nan])
    nans = list(summary.nans)
    summary.add([step(2)])
    assert [each for steps in summary.recorded_steps(4) for each in steps] == [1, 2, 3, 4]
    assert summary.last_metrics == b'{"loss":4}' and summary.nans == nans != []
