"""The calibration job. Each of its steps runs one probe, in turn, so that the steps' durations describe the machines.

It is compiled and run like any other job. So it measures the kernels and the transport that jobs really get, with every
worker busy at once. Its mesh has one axis between machines and one inside them.
"""

import math
from collections.abc import Callable, Mapping
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.job import Job

AXES = BETWEEN, INSIDE = "between", "inside"
WIDTH = 960
"""Each worker squares a matrix of this width. With two operands, the copies that slice them out would be timed too."""
STREAMED_ELEMENTS = 1 << 22
GATHERED_ELEMENTS = 1 << 19


class Probe(NamedTuple):
    """One kind of work, which a step applies `repeats` times to an array of this shape and sharding."""

    repeats: int
    shape: tuple[int, ...]
    sharding: P
    work: Callable[[jax.Array], jax.Array]


def probes(mesh: Mapping[str, int]) -> dict[str, Probe]:
    """Returns the probes by name: an empty step, matmuls, a pass over memory, and all-gathers along each axis."""
    devices = math.prod(mesh.values())
    found = {
        "idle": Probe(0, (devices,), P(AXES), jnp.negative),
        "matmul": Probe(10, (devices, WIDTH, WIDTH), P(AXES), lambda x: x @ x),
        "memory": Probe(64, (devices, STREAMED_ELEMENTS), P(AXES), jnp.negative),
    }
    for axis, other, small_repeats, large_repeats in ((INSIDE, BETWEEN, 8000, 200), (BETWEEN, INSIDE, 200, 16)):
        if mesh[axis] > 1:
            sizes = {"small": (small_repeats, 1), "large": (large_repeats, GATHERED_ELEMENTS // mesh[axis])}
            for name, (repeats, elements) in sizes.items():
                shape = (mesh[other], mesh[axis], elements)
                found[f"{axis} {name}"] = Probe(repeats, shape, P(other, axis), _gather_along(axis, other))
    if mesh[BETWEEN] > 1:
        for name, like in (("between small", "between small"), ("between in step", "between large")):
            found[name] = found[like]._replace(work=_in_step(found[like].work))
    return found


def _gather_along(axis: str, other: str) -> Callable[[jax.Array], jax.Array]:
    """Returns a function that forces one all-gather along `axis`, and then keeps only its own block again."""

    def gather(x: jax.Array) -> jax.Array:
        whole = lax.with_sharding_constraint(lax.with_sharding_constraint(-x, P(other, axis)), P(other))
        return lax.with_sharding_constraint(whole, P(other, axis))

    return gather


def _in_step(gather: Callable[[jax.Array], jax.Array]) -> Callable[[jax.Array], jax.Array]:
    """Returns a gather between machines after which each machine's workers wait for each other, as in a real step.

    Otherwise the early workers' next gathers fill the link while the last one finishes, and hide that time.
    """

    def gather_and_meet(x: jax.Array) -> jax.Array:
        own = gather(x)
        return own + own[..., :1].max(axis=0)

    return gather_and_meet


def allow_promotions() -> None:
    """Lets Meshcut's own jobs broadcast and mix types as JAX does by default, whatever the user's variables forbid."""
    jax.config.update("jax_numpy_rank_promotion", "allow")
    jax.config.update("jax_numpy_dtype_promotion", "standard")


def build(mesh: dict[str, int]) -> Job:
    """Returns the job. A step's batch holds the repeats of each probe, which are zero for all but one."""
    allow_promotions()
    chosen = list(probes(mesh).values())

    def batch(step: int) -> np.ndarray:
        return np.array([probe.repeats * (step % len(chosen) == turn) for turn, probe in enumerate(chosen)], np.int32)

    def run(probe: Probe, repeats: jax.Array, start: jax.Array) -> jax.Array:
        def pinned(x: jax.Array) -> jax.Array:
            return lax.with_sharding_constraint(x, probe.sharding)

        def repeat() -> jax.Array:
            first = pinned(jnp.full(probe.shape, start))
            return lax.fori_loop(0, repeats, lambda _, x: pinned(probe.work(pinned(x))), first)[..., 0].sum()

        return lax.cond(repeats > 0, repeat, lambda: start)

    def step(zero: jax.Array, repeats: jax.Array) -> tuple[jax.Array, dict[str, jax.Array]]:
        return zero, {"sum": jnp.stack([run(probe, repeats[turn], zero) for turn, probe in enumerate(chosen)]).sum()}

    return Job(mesh, lambda _: jnp.zeros((), jnp.float32), batch, step, {"": P()}, {"": P()})
