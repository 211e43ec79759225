"""Reads JAX's settings."""

from collections.abc import Mapping, Sequence
from typing import Any

from jax._src import config

SETTINGS: Mapping[str, Any] = config.config_states
"""JAX's settings by name. Each has a `value`, and can be called with another to get a context manager."""


def parse_setting(name: str, value: Any) -> Any:
    """Returns a setting's value in the form in which JAX holds it, which may be an enum for a string."""
    return SETTINGS[name](value).new_val


def traced_setting_names() -> set[str]:
    """Returns the settings that are in the key of JAX's own caches, but for those that a later import would add."""
    always_there = {each.name for each in vars(config).values() if isinstance(each, config.State)}
    return always_there & set(config.config_ext.trace_context_names())


def equation_setting_names() -> Sequence[str]:
    """Returns the settings that JAX records with each equation. Older releases have no list of them."""
    return getattr(config.config_ext, "jaxpr_eqn_ctx_names", lambda: ["jax_threefry_partitionable"])()


def keeps_subnormals() -> bool:
    """Tells whether `jax_cpu_flush_subnormals`, a setting from JAX 0.12.2 on, is off."""
    return not getattr(SETTINGS.get("jax_cpu_flush_subnormals"), "value", True)


def trace_settings() -> Any:
    """Returns JAX's settings that affect tracing, such as 64-bit types and matmul precision, as a hashable value."""
    return config.trace_context()
