"""The leader tells its agents of some decisions only once their event is written, since it may die at any time."""

import asyncio
from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from meshcut.runtime.protocol import events as s
from meshcut.runtime.services import coordinator


@pytest.mark.parametrize("event", ["moved", "corruption"])
def test_no_agent_hears_of_a_decision_before_its_event_is_written(event):
    async def main():
        written, sent = Future(), []
        service = object.__new__(coordinator.CoordinatorService)
        service._held, service._finish_message, service._channels = None, None, {"agent": None}
        service._events = SimpleNamespace(record=lambda *_: written)
        service._starts = SimpleNamespace(send=lambda _, message: sent.append(message))
        tasks = []
        service.spawn = lambda work: tasks.append(asyncio.create_task(work))
        service.perform(s.Record(event, {}))
        service.perform(s.ToAgent("agent", "abort"))
        assert sent == []
        written.set_result(None)
        await asyncio.gather(*tasks)
        assert sent == ["abort"]

    asyncio.run(main())
