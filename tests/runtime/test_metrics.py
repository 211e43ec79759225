"""Large metrics must neither hold up the coordinator nor be lost by those who follow the history."""

import asyncio
import io

import numpy as np

from meshcut import rpc
from meshcut.runtime.history import events
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.progress import MachineProgress
from meshcut.runtime.protocol.batch_hashes import BatchHashes
from meshcut.runtime.protocol.metrics import to_json, to_message
from meshcut.runtime.services import large_metrics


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


def test_large_metrics_are_offered_once_a_second_until_they_are_acknowledged():
    progress = MachineProgress(0.0, 1, (0,), m.Start(0, None, None, ()), m.Grant(2, (), 0, -1))
    large = m.StepMetrics(1, to_message({"histogram": np.zeros(1 << 14)}))
    progress.step_done(0.0, m.StepDone(1, 1, large, {}, 0.0))
    assert not progress.metrics
    assert [tick / 2 for tick in range(6) if progress.take_large_metrics(tick / 2)] == [0.0, 1.0, 2.0]
    progress.batches_ready(11.0, m.BatchesReady(1, 3, hashes={3: BatchHashes({})}))  # A grant needs its batch.
    progress.set_grant(12.0, m.Grant(3, (), 1, -1))
    assert not progress.take_large_metrics(100.0)


def test_large_metrics_cross_a_connection_once_and_a_new_one_when_it_has_gone_quiet():
    async def run() -> list[list[int]]:
        connections: list[list[int]] = []
        arrived = asyncio.Event()

        async def serve(channel: rpc.Channel) -> None:
            connections.append(steps := [])
            async for message in channel:
                steps.append(message.metrics.step)
                arrived.set()

        secret = rpc.Secret.generate()
        server = await rpc.listen(rpc.Address(rpc.LOOPBACK, 0), secret, m.LargeMetrics, serve)
        sender = large_metrics.MetricsSender(secret, asyncio.create_task)
        for step in (1, 1, 2):
            sender.send(server.address, m.LargeMetrics("agent", 1, m.StepMetrics(step, {})))
        while sum(map(len, connections)) < 2:
            await arrived.wait()
            arrived.clear()
        async with asyncio.timeout(60):
            while len(connections) < 2 or not connections[1]:
                sender.send(server.address, m.LargeMetrics("agent", 1, m.StepMetrics(2, {})))
                await asyncio.sleep(0.1)
        server.close()
        return connections

    assert asyncio.run(run())[:2] == [[1, 2], [2]]
