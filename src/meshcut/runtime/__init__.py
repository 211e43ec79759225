"""Runs compiled programs on worker processes, on one machine or many. See docs/recovery.md and docs/cluster.md.

Names are imported on first use, because every process of a run starts by importing this package.
"""

import importlib
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from meshcut.runtime.launch.local_pool import LocalPool
    from meshcut.runtime.launch.request import Cluster, Training
    from meshcut.runtime.launch.result import TrainResult
    from meshcut.runtime.launch.train import preview, run_agent, train
    from meshcut.runtime.telemetry.events import read_events

_HOMES = {
    "Cluster": "launch.request",
    "TrainResult": "launch.result",
    "Training": "launch.request",
    "LocalPool": "launch.local_pool",
    "preview": "launch.train",
    "read_events": "telemetry.events",
    "run_agent": "launch.train",
    "train": "launch.train",
}

__all__ = ["Cluster", "LocalPool", "TrainResult", "Training", "preview", "read_events", "run_agent", "train"]


def __getattr__(name: str) -> Any:
    if name not in _HOMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"{__name__}.{_HOMES[name]}"), name)
