"""Questions about the state of a run at some moment."""

import math
from typing import NamedTuple

from checker.record import Line, Record

SKEW_S = 0.25
"""How far the clocks of separate machines may disagree."""


class Worker(NamedTuple):
    rank: int
    host: str
    pid: int


def between(events: list[Line], start: float, end: float = math.inf) -> list[Line]:
    return [event for event in events if start <= event["time"] <= end]


def members(record: Record, time: float) -> list[Worker]:
    sizes = [math.inf, *(math.prod(event["mesh"].values()) for event in between(record.events("resized"), 0, time))]
    started = [event for event in between(record.events("worker_started"), 0, time) if event["rank"] < sizes[-1]]
    return list({event["rank"]: Worker(event["rank"], event["host"], event["pid"]) for event in started}.values())


def last_resume_time(record: Record, time: float) -> float:
    return max((event["time"] for event in between(record.events("resume"), 0, time)), default=0.0)


def latest_commit(record: Record, time: float) -> int:
    return max((event["step"] for event in between(record.events("commit"), 0, time)), default=0)


def next_commit_time(record: Record, time: float) -> float:
    return min((event["time"] for event in between(record.events("commit"), time)), default=math.inf)
