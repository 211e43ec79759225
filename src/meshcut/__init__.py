"""Meshcut runs a single-device JAX training step across many machines.

Names are imported on first use, because agents and workers must start quickly and need none of the compiler.
"""

import importlib
from typing import Any

from meshcut.logs import show_logs_if_asked

__version__ = "0.1.0"

show_logs_if_asked()

_HOMES = {
    "meshcut.errors": ["BadInput", "DoesNotFit", "MeshcutError"],
    "meshcut.sharding": ["ReduceOp"],
    "meshcut.target": ["Link", "Target", "Work", "WorkKind"],
    "meshcut.ir": ["constrain"],
    "meshcut.rules": ["Factor", "Rule", "decomposition", "rule"],
    "meshcut.frontend": ["Job"],
    "meshcut.runtime": ["Cluster"],
    "meshcut.api.jit": ["jit"],
    "meshcut.api.planning": ["plan"],
    "meshcut.api.training": ["train"],
    "meshcut.report.plan": ["Plan"],
    "meshcut.api.checking.check": ["check"],
    "meshcut.api.exporting": ["export"],
}

__all__ = sorted(name for names in _HOMES.values() for name in names)


def __dir__() -> list[str]:
    return [*__all__, "data"]


def __getattr__(name: str) -> Any:
    if name == "data":
        return importlib.import_module("meshcut.data")
    for home, names in _HOMES.items():
        if name in names:
            return getattr(importlib.import_module(home), name)
    raise AttributeError(f"module 'meshcut' has no attribute {name!r}")
