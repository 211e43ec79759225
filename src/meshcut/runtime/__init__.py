"""Runs compiled programs on worker processes, on one machine or many. See docs/recovery.md and docs/cluster.md.

Names are imported on first use, because every process of a run starts by importing this package.
"""

import importlib
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from meshcut.runtime.events import read_events
    from meshcut.runtime.launch import preview, run_agent, train
    from meshcut.runtime.request import Cluster, Training
    from meshcut.runtime.result import TrainResult
    from meshcut.runtime.workers import Workers

_HOMES = {
    "Cluster": "request",
    "TrainResult": "result",
    "Training": "request",
    "Workers": "workers",
    "preview": "launch",
    "read_events": "events",
    "run_agent": "launch",
    "train": "launch",
}

__all__ = ["Cluster", "TrainResult", "Training", "Workers", "preview", "read_events", "run_agent", "train"]


def __getattr__(name: str) -> Any:
    if name not in _HOMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"{__name__}.{_HOMES[name]}"), name)
