"""Requests to run or keep something in a particular place are honoured, or else reported."""

import contextlib
import inspect

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.ad_checkpoint import checkpoint_name
from jax.experimental.compute_on import compute_on
from jax.sharding import Mesh, NamedSharding
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.errors import IgnoredAnnotation
from meshcut.frontend.jax.from_jaxpr import import_jaxpr
from meshcut.rules import decomposition_for

if "out_memory_spaces" in inspect.signature(compute_on).parameters:
    on_host = compute_on(compute_type="device_host", out_memory_spaces=jax.memory.Space.Device)
else:
    on_host = compute_on("device_host")

X = np.arange(8, dtype=np.float32)
OFFLOAD = jax.checkpoint_policies.save_and_offload_only_these_names(
    names_which_can_be_saved=[], names_which_can_be_offloaded=["h"], offload_src="device", offload_dst="pinned_host"
)


def on_two_devices(spec, **more):
    return NamedSharding(Mesh(np.array(jax.devices()[:2]), ["a"]), spec, **more)


def imported(function, platform="cpu"):
    messages = []
    return import_jaxpr(jax.make_jaxpr(function)(X), decomposition_for, platform, messages.append), messages


IGNORED = {
    "offload policy": (
        jax.grad(jax.checkpoint(lambda x: jnp.sin(checkpoint_name(x * x, "h")).sum(), policy=OFFLOAD)),
        "host memory",
    ),
    "host memory space": (lambda x: jax.device_put(x, jax.memory.Space.Host), "host memory"),
    "host memory kind": (lambda x: jax.device_put(x, on_two_devices(P(), memory_kind="pinned_host")), "host memory"),
    "one device": (lambda x: jax.device_put(x, jax.devices()[1]), "choose a device"),
    "host computation": (lambda x: on_host(jax.jit(jnp.sin))(x), "compute_on"),
}
with contextlib.suppress(ImportError):  # JAX 0.12 has removed it.
    from jax.experimental.shard_alike import shard_alike

    IGNORED["shard_alike"] = (lambda x: shard_alike(x, x * 2), "shard_alike")


@pytest.mark.parametrize("name", IGNORED)
def test_a_request_that_is_ignored_is_reported_with_its_line(name):
    function, words = IGNORED[name]
    _, messages = imported(function)
    assert messages and all(words in message and message.startswith("test_placement.py:") for message in messages)


def test_the_report_is_a_warning_and_is_in_the_plan():
    with pytest.warns(IgnoredAnnotation, match="host memory"):
        plan = meshcut.jit(IGNORED["offload policy"][0], {"a": 2}).plan(X)
    assert any("host memory" in warning for warning in plan.warnings)


def test_device_put_to_a_sharding_is_a_constraint():
    graph, messages = imported(lambda x: jax.device_put((x, x + 1), (on_two_devices(P("a")), None)))
    assert [str(op.spec) for op in graph.ops if op.name == "constrain"] == ["P('a')"]
    assert not messages


@pytest.mark.parametrize(("platform", "operation"), [("cpu", "sin"), ("tpu", "cos"), ("cuda", "tan")])
def test_platform_dependent_takes_the_branch_of_the_platform(platform, operation):
    graph, _ = imported(lambda x: lax.platform_dependent(x, tpu=lax.cos, cpu=lax.sin, default=lax.tan), platform)
    assert [op.name for op in graph.ops if op.name in ("sin", "cos", "tan")] == [operation]


def test_platform_dependent_without_a_branch_for_the_platform_is_refused():
    with pytest.raises(meshcut.BadInput, match='no branch for "cpu"'):
        imported(lambda x: lax.platform_dependent(x, tpu=lax.cos))
