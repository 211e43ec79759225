"""Passes the settings of JAX that a Python caller has changed on to the processes that run its job file."""

import enum
import sys
from typing import Any

JaxSettings = dict[str, bool | int | float | str | None]

_OF_THE_DEVICES = ("jax_platforms", "jax_platform_name", "jax_default_device")
"""These are not passed on, because a job's code must leave the accelerators to the workers."""

callers_settings: JaxSettings = {}
"""In a child (see child.py), those of JAX's settings that its caller had changed. Batch loaders need them too."""


def current_jax_settings() -> JaxSettings:
    """Returns this thread's settings, or none if the process has not imported JAX."""
    settings = sys.modules["jax"].config.values if "jax" in sys.modules else {}
    plain = {name: _plain(value) for name, value in settings.items() if name not in _OF_THE_DEVICES}
    return {name: value for name, value in plain.items() if isinstance(value, int | float | str | None)}


def set_jax_settings(settings: JaxSettings) -> JaxSettings:
    """Gives this process these settings, and returns those that it did not have."""
    if not settings:
        return {}
    import jax

    own = jax.config.values
    changed = {name: value for name, value in settings.items() if name in own and _plain(own[name]) != value}
    for name, value in changed.items():
        jax.config.update(name, value)
    return changed


def _plain(setting: Any) -> Any:
    return setting.value if isinstance(setting, enum.Enum) else setting
