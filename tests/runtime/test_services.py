"""The coordinator's and the agent's network handling, each against a scripted peer."""

import asyncio
import contextlib
import errno
import functools
import itertools
import os
import subprocess
import threading
import time
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from meshcut import commits, rpc
from meshcut.commits import open_log
from meshcut.commits.shards import shard_file
from meshcut.errors import MeshcutError
from meshcut.rpc import frames
from meshcut.runtime.config import (
    ADMISSION,
    AgentSetup,
    CoordinatorSetup,
    EventLines,
    FetchProgram,
    Hello,
    PackedProgram,
    Welcome,
)
from meshcut.runtime.history import events, summary
from meshcut.runtime.os.addresses import open_listener
from meshcut.runtime.os.supervisor import Alive, Done, Signals, StopRequest, Supervised, supervise
from meshcut.runtime.protocol import CoordinatorConfig
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.messages import Assignment, Finish, FromCoordinator, StandingBy, Status, Timing
from meshcut.runtime.protocol.policy import Policy
from meshcut.runtime.services.agent import AgentService
from meshcut.runtime.services.coordinator import CoordinatorService
from meshcut.runtime.services.log_requests import answer
from meshcut.runtime.services.mirroring import CoordinatorMirrors, mirror_events
from meshcut.system import processes
from tests.commits.support import run_of, small_schema, start_run


async def next_of(channel: rpc.Channel, kind: type):
    async with asyncio.timeout(10):
        while not isinstance(message := await channel.receive(), kind):
            pass
    return message


def test_an_old_connection_that_delivers_late_does_not_displace_the_new_one(tmp_path):
    """After a partition heals, TCP still delivers what the agent sent on the connection that it has given up."""

    async def scenario() -> None:
        secret, listener, stop = rpc.Secret.generate(), open_listener(rpc.Address()), StopRequest()
        setup = CoordinatorSetup(
            CoordinatorConfig("program", (0,), 10),
            b"",
            secret,
            "here",
            str(tmp_path),
            Policy(),
            None,
            (),
            Welcome(start_run(tmp_path, small_schema()).identity),
        )
        service = CoordinatorService(setup, listener)
        running = asyncio.create_task(service.run(stop))
        old, new, late = [
            await rpc.connect(rpc.Address(*listener.getsockname()), secret, FromCoordinator) for _ in "123"
        ]
        new.send(Status("agent", "there", 1, serial=5))
        await next_of(new, Assignment)
        old.send(Status("agent", "there", 1, serial=4))
        old.close()
        await asyncio.sleep(0.5)
        stop.set()
        await next_of(new, Finish)
        await running
        late.send(Status("another", "elsewhere", 1))
        await next_of(late, Finish)

    asyncio.run(scenario())


@pytest.mark.processes
def test_the_agent_of_a_command_that_may_yet_be_refused_works_only_for_the_same_request(tmp_path):
    async def scenario() -> None:
        secret, greetings, run_dir = rpc.Secret.generate(), [], tmp_path / "run"
        joined = asyncio.get_running_loop().create_future()

        async def lead(channel: rpc.Channel) -> None:
            """It answers twice for a command with other flags, and then for one with the same."""
            async for message in channel:
                if isinstance(message, Hello):
                    greetings.append(run_dir.exists())
                    request = "same" if len(greetings) > 2 else "other"
                    channel.send(Welcome(commits.Identity("ab", 0, "", "name"), request=request))
                elif not joined.done():
                    joined.set_result(greetings[:3])

        server = await rpc.listen(rpc.Address(), secret, Hello | Status, lead)
        service = AgentService(AgentSetup((server.address,), secret, "here", 1, str(run_dir), request="same"))
        running = asyncio.create_task(service.run(StopRequest()))
        try:
            assert await asyncio.wait_for(joined, 120) == [False, False, False]
        finally:
            running.cancel()
            await service.close()
            server.close()

    asyncio.run(scenario())


@pytest.mark.processes
def test_a_fetch_from_a_leader_that_went_silent_does_not_hold_up_the_next(tmp_path):
    async def scenario() -> None:
        secret, asked = rpc.Secret.generate(), [asyncio.Event(), asyncio.Event()]

        async def lead(index: int, channel: rpc.Channel) -> None:
            """Neither ever sends the program. The second takes over once the first has been asked for it."""
            async for message in channel:
                if isinstance(message, Hello):
                    channel.send(Welcome(commits.Identity("ab", 0, "", "name"), numerics={}))
                elif isinstance(message, FetchProgram):
                    asked[index].set()
                elif index == asked[0].is_set():
                    lease = {"lease_until": message.sent_at + 5, "sent_at": 0.0}
                    channel.send(
                        Assignment(generation=index + 1, serial=message.serial, program="program", ranks=(), **lease)
                    )

        servers = [
            await rpc.listen(rpc.Address(), secret, Hello | Status | FetchProgram, functools.partial(lead, index))
            for index in (0, 1)
        ]
        service = AgentService(
            AgentSetup(tuple(server.address for server in servers), secret, "here", 1, str(tmp_path))
        )
        running = asyncio.create_task(service.run(StopRequest()))
        try:
            await asyncio.wait_for(asked[1].wait(), 30)
        finally:
            running.cancel()
            await service.close()

    asyncio.run(scenario())


def test_a_program_that_is_larger_than_a_frame_is_sent_in_parts(tmp_path, monkeypatch):
    monkeypatch.setattr(frames, "MAX_FRAME_BYTES", 5 << 20)
    program = os.urandom(11 << 20)

    async def scenario() -> list[PackedProgram]:
        secret, listener, stop = rpc.Secret.generate(), open_listener(rpc.Address()), StopRequest()
        config = CoordinatorConfig("program", (0,), 10)
        welcome = Welcome(start_run(tmp_path, small_schema()).identity)
        setup = CoordinatorSetup(config, program, secret, "here", str(tmp_path), Policy(), None, (), welcome)
        running = asyncio.create_task(CoordinatorService(setup, listener).run(stop))
        channel = await rpc.connect(rpc.Address(*listener.getsockname()), secret, PackedProgram)
        channel.send(FetchProgram())
        parts = [await channel.receive()]
        while not parts[-1].is_last:
            parts.append(await channel.receive())
        stop.set()
        await running
        return parts

    assert b"".join(part.data for part in asyncio.run(scenario())) == program


@pytest.mark.parametrize(("script", "gives_up"), [("exit 1", True), ("kill -KILL $$", False)])
def test_a_service_that_keeps_crashing_after_a_while_ends_the_command_but_kills_do_not(monkeypatch, script, gives_up):
    def start(module: str, fds: list[int]) -> subprocess.Popen:
        child = subprocess.Popen(["sh", "-c", script])
        child.wait()
        return child

    monkeypatch.setattr(processes, "start_module", start)
    expectation = pytest.raises(MeshcutError, match="keeps dying") if gives_up else contextlib.nullcontext()
    with contextlib.closing(Supervised("coordinator")) as service, expectation:
        for _ in range(30):
            service.check(awake_s=30.0, silence_s=60.0)


@pytest.mark.parametrize("last_word", [None, Done(exit_code=7)])
def test_a_service_that_ended_just_before_it_was_told_something_is_replaced_unless_it_was_done(monkeypatch, last_word):
    """As when it is killed while the command compiles, or finishes as the command gets a signal."""
    started = []

    def start(module: str, fds: list[int]) -> subprocess.Popen:
        if last_word:
            os.write(fds[0], frames.encode(last_word))
        started.append(subprocess.Popen(["true"]))
        started[-1].wait()
        return started[-1]

    monkeypatch.setattr(processes, "start_module", start)
    with contextlib.closing(Supervised("agent")) as service:
        service.stop()
        next(supervise([service], Signals(), Timing()))
        assert (service.done, len(started)) == (last_word, 1 if last_word else 2)


def silence_until_replaced_s(monkeypatch, has_spoken: bool) -> float:
    started = []

    def start(module: str, fds: list[int]) -> subprocess.Popen:
        if has_spoken:
            os.write(fds[0], frames.encode(Alive()))
        started.append(subprocess.Popen(["sleep", "600"], pass_fds=fds))
        return started[-1]

    monkeypatch.setattr(processes, "start_module", start)
    with contextlib.closing(Supervised("coordinator")) as service:
        service.check(awake_s=0.0, silence_s=5.5)
        silent_s = 0.0
        while len(started) == 1:
            service.check(awake_s=0.5, silence_s=5.5)
            silent_s += 0.5
    return silent_s


@pytest.mark.parametrize(("asleep_every", "replaced_at_s"), [(1, 6), (20, 60.5)])
def test_a_silent_service_that_only_lacks_a_core_has_longer_although_it_sleeps_at_times(
    monkeypatch, asleep_every, replaced_at_s
):
    looks = itertools.count(1)
    monkeypatch.setattr(processes, "main_threads_reads", lambda _: 7)
    monkeypatch.setattr(processes, "activity", lambda _: (next(looks) % asleep_every != 0, 0.0))
    assert silence_until_replaced_s(monkeypatch, has_spoken=True) == replaced_at_s


def test_a_silent_service_that_imports_from_a_slow_disk_has_longer(monkeypatch):
    looks = itertools.count()
    monkeypatch.setattr(processes, "main_threads_reads", lambda _: next(looks) // 8)
    monkeypatch.setattr(processes, "activity", lambda _: (False, 0.0))
    assert silence_until_replaced_s(monkeypatch, has_spoken=True) == 60.5


@pytest.mark.parametrize(("is_paused", "replaced_at_s"), [(True, 6), (False, 900.5)])
def test_a_service_that_is_still_starting_is_waited_for_unless_it_is_paused(
    monkeypatch, caplog, is_paused, replaced_at_s
):
    monkeypatch.setattr(processes, "is_paused", lambda _: is_paused)
    assert silence_until_replaced_s(monkeypatch, has_spoken=False) == replaced_at_s
    assert caplog.text.count("is still starting") == (not is_paused) and "Starting another" in caplog.text


def test_a_coordinator_cannot_lead_a_run_that_another_command_has_changed(tmp_path):
    old = run_of(small_schema())
    ours = start_run(tmp_path, old.schema)
    assert isinstance(answer(ours, s.BeginGeneration("", True), "a", old.key), s.GenerationBegun)
    theirs = open_log(tmp_path)
    theirs.begin_generation(ADMISSION)
    ours.refresh()
    theirs.record_run(msgspec.structs.replace(old, seed=1))
    for takeover in (False, True):  # Without a takeover it sees the change only as its own entry lands.
        with pytest.raises(MeshcutError, match="has changed this run"):
            answer(ours, s.BeginGeneration("", takeover), "a", old.key)


def test_a_service_that_is_not_needed_and_keeps_crashing_gives_up_instead(monkeypatch):
    def start(module: str, fds: list[int]) -> subprocess.Popen:
        child = subprocess.Popen(["false"])
        child.wait()
        return child

    monkeypatch.setattr(processes, "start_module", start)
    with contextlib.closing(Supervised("agent")) as service:
        service.is_needed = False
        for _ in range(30):
            service.check(awake_s=0.1, silence_s=60.0)
        assert "keeps dying" in service.done.error


def lead(run_dir, requests, others=()) -> list[tuple]:
    """Has a coordinator's service put these requests to the log, and returns each answer with the notes on disk."""

    async def scenario() -> list[tuple]:
        welcome = Welcome(start_run(run_dir, small_schema()).identity)
        config, secret = CoordinatorConfig("program", (0,), 10, num_coordinators=2), rpc.Secret.generate()
        setup = CoordinatorSetup(config, b"", secret, "here", str(run_dir), Policy(), None, others, welcome)
        with open_listener(rpc.Address()) as listener:
            service, answers = CoordinatorService(setup, listener), []
            service.feed = lambda event: answers.append((event, commits.Shards(run_dir).log_extent()))
            service._log._cleanup_thread.submit(released.wait)
            for request in (s.BeginGeneration("", True), *requests):
                await service._ask_log(request)
            released.set()
            await service.close()
            return answers

    released = threading.Event()
    return asyncio.run(scenario())


def test_a_standby_that_restarts_gets_the_history_again_however_much_it_had_acknowledged(tmp_path):
    async def scenario() -> None:
        secret, connections = rpc.Secret.generate(), asyncio.Queue()

        async def stand_by(channel: rpc.Channel) -> None:
            await channel.receive()
            channel.send(welcome)
            for _ in range(1000):
                channel.send(StandingBy())
            await channel.receive()
            connections.put_nowait(channel)

        welcome = Welcome(start_run(tmp_path, small_schema()).identity)
        config = CoordinatorConfig("program", (0,), 10, num_coordinators=2)
        setup = CoordinatorSetup(config, b"", secret, "here", str(tmp_path), Policy(), None, (), welcome)
        standby = await rpc.listen(rpc.Address(), secret, Hello | EventLines, stand_by)
        with open_listener(rpc.Address()) as listener, contextlib.closing(standby):
            service = CoordinatorService(setup, listener)
            service.spawn(CoordinatorMirrors(setup).keep(standby.address))
            try:
                async with asyncio.timeout(30):
                    assert await connections.get() is not await connections.get()
            finally:
                await service.close()

    asyncio.run(scenario())


def test_a_history_with_large_metrics_is_mirrored_in_parts_that_a_slow_link_delivers_in_time(tmp_path):
    """The standby answers only whole messages, and after 10 s without an answer the leader starts again."""
    lines = [events.encode_event("step", {"step": step, "metrics": {"x": [0.5] * 10_000}}) for step in range(100)]
    events.append_lines(tmp_path, b"".join(lines))
    channel = mock.Mock(closed=False, drain=mock.AsyncMock())
    channel.send.side_effect = lambda part: setattr(channel, "closed", lines[-1] in part.lines)
    asyncio.run(asyncio.wait_for(mirror_events(tmp_path, "", None, channel), 60))
    parts = [call.args[0].lines for call in channel.send.call_args_list]
    assert [line for part in parts for line in part] == lines
    assert max(len(b"".join(part)) for part in parts) < 1 << 18


EMPTY_COMMIT = s.WriteCommit(1, (shard_file.NO_FILE,) * 4, "digest")


def test_a_commit_is_noted_on_disk_before_it_is_reported(tmp_path):
    committed, noted = lead(tmp_path, [EMPTY_COMMIT])[-1]
    assert noted == committed.log.retained.extent


@pytest.mark.parametrize(("is_replaced", "kind"), [(True, s.Fenced), (False, s.Committed)])
def test_a_leader_that_sleeps_after_a_commit_reports_it_only_if_it_still_leads(
    tmp_path, monkeypatch, is_replaced, kind
):
    def commit_and_sleep(*arguments, commit=commits.CommitLog.commit):
        commit(*arguments)
        if is_replaced:
            open_log(tmp_path).begin_generation("successor")
        time.sleep(0.3)

    monkeypatch.setattr(commits.CommitLog, "commit", commit_and_sleep)
    assert isinstance(lead(tmp_path, [EMPTY_COMMIT], others=(rpc.Address(),))[-1][0], kind)


@pytest.mark.parametrize("request_to_log", [EMPTY_COMMIT, s.BeginGeneration("", False)])
def test_an_answer_is_dated_before_the_last_look_at_the_log(tmp_path, monkeypatch, request_to_log):
    """A pause may come after that look, and a successor may report later commits during it."""
    looked_at = []
    monkeypatch.setattr(commits.CommitLog, "confirm_lead", lambda _: looked_at.append(time.time()))
    answered, _ = lead(tmp_path, [request_to_log], others=(rpc.Address(),))[-1]
    assert looked_at[0] <= answered.log.led_at <= looked_at[1]


def test_an_inherited_commit_is_not_dated_after_a_successors_later_one(tmp_path):
    """With local disks the leader reports it as the run ends. It sleeps just before that, and is replaced."""
    here, there = tmp_path / "here", tmp_path / "there"

    async def scenario() -> None:
        log = start_run(here, small_schema())
        log.commit(EMPTY_COMMIT.step, EMPTY_COMMIT.checksums)
        config, secret = CoordinatorConfig("program", (0,), 1, copies=2), rpc.Secret.generate()
        others, welcome = (rpc.Address(),), Welcome(log.identity)
        setup = CoordinatorSetup(config, b"", secret, "here", str(here), Policy(), None, others, welcome)

        def sleep_before_reporting(effect) -> None:
            if isinstance(effect, s.Record) and effect.event == "commit":
                log.refresh()
                log.begin_generation("successor")
                log.commit(2, EMPTY_COMMIT.checksums)
                events.append_lines(there, events.encode_event("commit", {"step": 2}))
                time.sleep(0.01)
            CoordinatorService.perform(service, effect)

        with open_listener(rpc.Address()) as listener:
            service = CoordinatorService(setup, listener)
            service.perform = sleep_before_reporting
            await asyncio.wait_for(service.run(StopRequest()), 60)
            await service.close()

    here.mkdir()
    there.mkdir()
    asyncio.run(scenario())
    history = sorted([*events.read_events(here), *events.read_events(there)], key=lambda event: event["time"])
    assert [event["step"] for event in history if event["event"] == "commit"] == [1, 2]


def test_coordinators_that_resume_mirror_only_what_is_new_and_refill_an_empty_disk(tmp_path):
    secret, folders = rpc.Secret.generate(), [tmp_path / "a", tmp_path / "b"]

    def steps_in(folder) -> list[int]:
        return [event["step"] for event in events.read_events(folder) if event["event"] == "step"]

    def bytes_read() -> int:
        return int(Path("/proc/self/io").read_text().split()[1])

    async def mirror(steps: range) -> None:
        """Adds steps to the first history, and runs both coordinators until the second's echo has come back."""
        lines = [events.encode_event("step", {"step": step, "metrics": {"x": [0.5] * 200}}) for step in steps]
        tails = [events.EventTail(folder, from_end=True) for folder in folders]
        events.append_lines(folders[0], b"".join(lines))
        listeners, services = [open_listener(rpc.Address()) for _ in folders], []
        for folder, listener, other in zip(folders, listeners, listeners[::-1], strict=True):
            config, etcd = CoordinatorConfig("program", (0,), 10, num_coordinators=2), commits.Etcd((), "run")
            rest = Policy(), etcd, (rpc.Address(*other.getsockname()),), Welcome(commits.Identity("", 0, "", "run"))
            setup = CoordinatorSetup(config, b"", secret, folder.name, str(folder), *rest)
            services.append(CoordinatorService(setup, listener))
        answer = events.encode_event("waiting", {})
        async with asyncio.timeout(60):
            while lines[-1] not in tails[1].read():
                await asyncio.sleep(0.05)
            events.append_lines(folders[1], answer)
            while answer not in tails[0].read():
                await asyncio.sleep(0.05)
        for service, folder in zip(services, folders, strict=True):
            await service.close()
            summary.move_bookmark(folder)

    for folder in folders:
        folder.mkdir()
    asyncio.run(mirror(range(8000)))
    before = bytes_read()
    asyncio.run(mirror(range(8000, 8010)))
    assert bytes_read() - before < events.events_path(folders[0]).stat().st_size / 10
    assert steps_in(folders[0]) == steps_in(folders[1]) == list(range(8010))
    events.events_path(folders[1]).unlink()
    asyncio.run(mirror(range(8010, 8020)))
    assert steps_in(folders[0]) == steps_in(folders[1]) == list(range(8020))


@pytest.mark.parametrize("is_disk_stuck", [False, True])
def test_no_agent_hears_of_a_move_before_it_is_recorded_unless_the_disk_is_stuck(tmp_path, monkeypatch, is_disk_stuck):
    """Workers leave a generation for a move without an `abort`, so nothing else says that they have."""
    released, heard = threading.Event(), []

    def append_slowly(*arguments, append=events.append_lines):
        released.wait()
        return append(*arguments)

    async def scenario() -> None:
        welcome = Welcome(start_run(tmp_path, small_schema()).identity)
        config, secret = CoordinatorConfig("program", (0,), 10), rpc.Secret.generate()
        setup = CoordinatorSetup(config, b"", secret, "here", str(tmp_path), Policy(), None, (), welcome)
        with open_listener(rpc.Address()) as listener:
            service = CoordinatorService(setup, listener)
            service._channels["agent"] = mock.Mock(send=lambda message: heard.append((message, is_recorded())))
            for effect in s.Record("moved", {"host": "slow", "step": 5}), s.ToAgent("agent", 1), s.ToAgent("agent", 2):
                service.perform(effect)
            if not is_disk_stuck:
                released.set()
            async with asyncio.timeout(60):
                while not heard:
                    await asyncio.sleep(0.01)
            released.set()
            service._channels.clear()
            await service.close()

    def is_recorded() -> bool:
        return any(event["event"] == "moved" for event in events.read_events(tmp_path))

    monkeypatch.setattr(events, "append_lines", append_slowly)
    monkeypatch.setattr("meshcut.runtime.services.coordinator.RECORD_PATIENCE_S", 0.1 if is_disk_stuck else 60)
    asyncio.run(scenario())
    assert heard == [(1, not is_disk_stuck), (2, not is_disk_stuck)]


def test_a_command_whose_log_is_in_etcd_needs_no_room_on_its_own_disk(tmp_path, monkeypatch):
    log, etcd = start_run(tmp_path / "elsewhere", small_schema()), commits.Etcd(("http://etcd:2379",), "run")
    monkeypatch.setattr(commits.Disk, "create", mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    monkeypatch.setattr(commits.Shards, "claim", lambda _: None)
    commits.storage_of(tmp_path / "full", etcd).claim(log.identity)
