"""Jobs that each make a worker hold much memory outside XLA's own buffers, in a different way."""

import os
import time

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.backends.host import scratch

ROWS, COLUMNS = 25_000, 1000
PRIME_LENGTH = 4_000_037


def table() -> np.ndarray:
    return np.arange(ROWS * COLUMNS, dtype=np.float32).reshape(ROWS, COLUMNS) % 1021


def closed_over(mesh):
    """The step and the evaluation both read a table of 100 MB."""
    rows = table()

    def step(state, index):
        return {"x": state["x"] + jnp.asarray(rows)[index]}, {"first": state["x"][0]}

    def evaluate(state, index):
        return {"last": jnp.asarray(rows)[index, -1]}

    def init(key):
        return {"x": jnp.zeros(COLUMNS)}

    return meshcut.Job(mesh, init, np.int32, step, {"x": P("d")}, evaluate=evaluate, eval_batch=np.int32)


def sub_byte(mesh):
    """The state has 100 million int4 elements on each device."""

    def init(key):
        return {"w": jnp.full((8 * ROWS, COLUMNS), -3, jnp.int4), "f": jnp.full(6, -1.5, jnp.float4_e2m1fn)}

    def step(state, _):
        return {"w": state["w"], "f": -state["f"]}, {"w": state["w"][0, :2], "f": state["f"][0]}

    return meshcut.Job(mesh, init, np.int32, step, {"w": P("d")})


def histograms(mesh):
    """Each step reports 60 arrays of the largest size that is reported."""

    def init(key):
        return {"x": jax.random.normal(key, (60, 1 << 14)).at[0, 0].set(jnp.inf)}

    def step(state, _):
        return {"x": state["x"] + 1}, {str(index): row for index, row in enumerate(state["x"])}

    return meshcut.Job(mesh, init, np.int32, step, {"x": P(None, "d")})


def many_histograms(mesh):
    """Each step and each evaluation returns 39 MB of metrics."""

    def report(state, scale):
        return {str(index): jnp.ones(1 << 14) * scale for index in range(600)}

    def step(state, scale):
        return state, report(state, scale)

    return meshcut.Job(mesh, lambda key: jnp.zeros(2), np.float32, step, {}, evaluate=report, eval_batch=np.float32)


def sorting_evaluation(mesh):
    """`init` has the largest temporaries, the step's are nearly as large, and the evaluation needs mostly scratch."""

    def score(w, rows):
        x = jnp.sin(jnp.arange(rows, dtype=jnp.float32))[:, None] * w[:8]
        return (jnp.tanh(x @ w.reshape(8, -1)) @ w.reshape(-1, 8)).sum()

    def init(key):
        w = jax.random.normal(key, (8 * 4096,))
        return w / (1 + jnp.abs(score(w, 13_000)))

    def evaluate(w, shift):
        return {"rank": jnp.argsort(jnp.sin(jnp.arange(9e6, dtype=jnp.float32) * (1 + shift)) + w[0])[::1000].sum()}

    def step(w, shift):
        return w + 1e-9 * score(w + shift, 9_600), {}

    return meshcut.Job(mesh, init, np.float32, step, evaluate=evaluate, eval_batch=np.float32)


def spectrum(x):
    """It takes about 160 MB of scratch and tables for an array of `PRIME_LENGTH`."""
    return jnp.abs(jnp.fft.fft(x))


def miscounted(mesh):
    """Step 4 takes four spectra of different lengths, and the compiler forgets what that needs."""
    scratch.scratch_bytes, scratch.kept_bytes = lambda module: 0, lambda module: {}

    def spectra(x):
        return x + sum(spectrum(x[:length])[1] for length in (PRIME_LENGTH, 3_999_971, 3_999_949, 3_999_929))

    def step(x, number):
        return jax.lax.cond(number == 3, spectra, lambda x: x, x), {}

    return meshcut.Job(mesh, lambda key: jnp.ones(PRIME_LENGTH), np.int32, step)


def wide_reflections(mesh):
    """LAPACK reserves 32 elements for each column, however few rows there are."""

    def step(x, _):
        pivots = jax.scipy.linalg.qr(x, mode="r", pivoting=True)[1]
        return jax.lax.linalg.ormqr(x[:, :1], x[0, :1], x), {"pivot": pivots[0]}

    return meshcut.Job(mesh, lambda key: jnp.ones((1, 4_000_000)), np.int32, step)


def perturbed_solve(mesh):
    """This kernel is jaxlib's own, and not LAPACK's."""

    def step(x, _):
        return jax.lax.linalg.tridiagonal_solve(x, x + 9, x, x[:, None], perturb_singular=True)[:, 0], {}

    return meshcut.Job(mesh, lambda key: jnp.ones(6_000_000), np.int32, step)


def embedding(mesh):
    """The state is 48 MB, in rows of 1 kB."""
    return meshcut.Job(
        mesh,
        lambda key: {"w": jnp.zeros((48_000, 250))},
        np.int32,
        lambda s, _: (s, {"last": s["w"][-1, -1]}),
        {"w": P("d")},
    )


def _late_demand(mesh, evaluate, eval_batch):
    """Only the evaluation needs much memory, and step 3 waits for the file that $GATE names."""

    def batch(step):
        while step >= 2 and not os.path.exists(os.environ["GATE"]):
            time.sleep(0.01)
        return np.float32(step)

    return meshcut.Job(
        mesh, lambda key: jnp.zeros(2), batch, lambda w, x: (w + x, {}), evaluate=evaluate, eval_batch=eval_batch
    )


def late_demand_by_numpy(mesh):
    return _late_demand(mesh, lambda w, x: {"sum": x.sum()}, lambda step: np.ones(8 << 20, np.float32))


def late_demand_by_xla(mesh):
    return _late_demand(mesh, lambda w, x: {"peak": spectrum(x + jnp.ones(1 << 22)).max()}, np.float32)


def build(mesh, kind):
    return globals()[kind](mesh)
