"""Measures what a call of `meshcut.jit` costs in Python, beside a call of `jax.jit`.

The function adds 1 to tiny arrays, so that nearly all the time is dispatch. The two take turns, and each is judged by
its median round. The fastest rounds are shown too, but with several devices they depend on the scheduler's luck.

    python benchmarks/dispatch.py
"""

import statistics
import time
from collections.abc import Callable
from typing import Any

import jax
import numpy as np

import meshcut

CASES = [(1, 1), (8, 1), (8, 30), (8, 300)]
"""Pairs of (devices, arrays). One array on one device is the least that JAX can do, and so the worst ratio."""
ROUNDS, ROUND_S = 200, 0.005


def add_one(state: list[jax.Array]) -> list[jax.Array]:
    """Returns the next state."""
    return [leaf + 1 for leaf in state]


def seconds_a_call(function: Callable[..., Any], state: list[jax.Array], calls: int) -> float:
    """Times a run of calls, without the wait for the last of them to finish."""
    began = time.perf_counter()
    for _ in range(calls):
        state = function(state)
    seconds = time.perf_counter() - began
    jax.block_until_ready(state)
    return seconds / calls


def main() -> None:
    """Prints one row for each case."""
    jax.config.update("jax_platforms", "cpu")
    jax.config.update("jax_num_cpu_devices", max(devices for devices, _ in CASES))
    print("devices  arrays  jax.jit, us  meshcut.jit, us  ratio of medians  ratio of fastest")
    for devices, arrays in CASES:
        mesh = jax.sharding.Mesh(np.array(jax.devices()[:devices]), ("data",))
        state = jax.device_put([np.zeros(8, np.float32)] * arrays, jax.NamedSharding(mesh, jax.P("data")))
        times: dict[Any, list[float]] = {jax.jit(add_one): [], meshcut.jit(add_one, mesh): []}
        for function in times:
            seconds_a_call(function, state, 3)
        calls = max(int(ROUND_S / seconds_a_call(function, state, 10)), 2)
        for number in range(ROUNDS):
            for function in list(times)[:: 1 if number % 2 else -1]:
                times[function].append(seconds_a_call(function, state, calls))
        (theirs, ours), (their_best, our_best) = map(statistics.median, times.values()), map(min, times.values())
        print(
            f"{devices:7}  {arrays:6}  {1e6 * theirs:11.1f}  {1e6 * ours:15.1f}  "
            f"{ours / theirs:16.3f}  {our_best / their_best:16.3f}"
        )


if __name__ == "__main__":
    main()
