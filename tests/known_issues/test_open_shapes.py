"""Shows the open bugs of batches whose shapes vary, and of rewrites. docs/limits.md describes each."""

import json
import signal
import time

import meshcut
from meshcut.data import Examples, Feed
from tests.commits.support import meshcut_json
from tests.known_issues.support import STILL_OPEN, StillOpen, job_in, shows, trained
from tests.runtime.commands import train

pytestmark = STILL_OPEN

SHORT_FROM_THE_SECOND = """
def batch(n):
    time.sleep(0.05)
    return {"input_ids": np.ones((8, 16 if n else 256), np.int32)}
def build(mesh):
    return meshcut.Job(mesh, lambda key: jnp.zeros(()), batch, lambda w, x: (w + x["input_ids"].sum(), {"loss": w}))
"""


def test_status_gives_no_figures_of_the_first_shapes(tmp_path):
    run, _ = trained(tmp_path, SHORT_FROM_THE_SECOND, 120)
    status = meshcut_json("status", run.run_dir)
    bound_bytes = run.events("shapes_compiled")[-1]["process_bytes"]
    is_too_fast = (status["tokens_per_s"] or 0) > 2 * 8 * 16 / status["median_step_s"]
    shows(is_too_fast or (status["usage"] or {}).get("process_bytes") != bound_bytes)


def test_a_new_shapes_bound_covers_the_declared_ones(tmp_path):
    job = """
    def build(mesh):
        batch = lambda n: np.ones((4 if n < 3 else 2048, 7000 if n == 1 else 8000), np.float32)
        return meshcut.Job(mesh, lambda key: jnp.ones(4), batch, lambda w, x: (w + x.mean(), {}), shape_changes=(3,))
    """
    with train(tmp_path / "run", job=job_in(tmp_path, job), mesh="data=1", steps=4) as run:
        shows(run.result()["process_bytes"] > run.events("shapes_compiled")[-1]["process_bytes"])


def test_open_takes_a_feed_whose_batch_size_changes(tmp_path):
    feed = Feed({"numbers": Examples(list(range(100)))}, batch_size={0: 4, 2: 8})
    job = meshcut.Job({"data": 1}, lambda key: 0, feed, lambda total, x: (total + x.sum(), {}))
    try:
        meshcut.open(job, run_dir=tmp_path).close()
    except meshcut.BadInput as refusal:
        shows("for one shape of batch" in str(refusal))
        raise


def test_a_paused_command_is_reported_at_a_new_shape(tmp_path):
    job = f"""
    def batch(n):
        while n == 3 and not os.path.exists({str(tmp_path / "go")!r}):
            time.sleep(0.02)
        return np.ones(5 if n == 3 else 4, np.int32)
    def build(mesh):
        return meshcut.Job(mesh, lambda key: 0, batch, lambda total, x: (total + x.sum(), {{}}))
    """
    with train(tmp_path / "run", job=job_in(tmp_path, job), mesh="data=1", steps=5) as run:
        run.await_event("step")
        run.process.send_signal(signal.SIGSTOP)
        (tmp_path / "go").touch()
        time.sleep(12)
        said = json.dumps([*run.events("waiting"), *run.events("slow")])
        shows(len(run.events("step")) < 4 and "compil" not in said)


CLIPS = "[16_000, *(1_000_000 + n for n in (3, 33, 37, 39, 81, 99, 117, 121, 133, 151, 159))]"
WITH_TABLES = f"""
def step(w, clips):
    loss = lambda w: (abs(jnp.fft.fft(jnp.tanh(w[0] * clips + w[1]) - clips, norm="ortho")) ** 2).mean()
    return w - 0.1 * jax.grad(loss)(w), {{}}
def build(mesh):
    return meshcut.Job(mesh, lambda key: jnp.ones(2), lambda n: np.ones((1, {CLIPS}[n]), np.float32), step)
"""


def test_the_bound_covers_what_unloaded_functions_leave(tmp_path):
    run, said = trained(tmp_path, WITH_TABLES, 12, "--memory", "150MB")
    shows("miscounted" in said or run.events("failure"))
    assert run.wait() == 0, said


def test_a_short_first_batch_lets_no_more_long_ones_be_made_ahead(tmp_path):
    job = f"""
    def batch(n):
        open({str(tmp_path)!r} + f"/made-{{n}}", "w").close()
        return np.ones(4_000_000 if n else 4, np.float32)
    def step(w, x):
        spin = lambda _, y: jnp.cos(y @ y)
        return w + jax.lax.fori_loop(0, 2**30 * (len(x) > 4), spin, jnp.eye(64) * x[0]).sum(), {{}}
    def build(mesh):
        return meshcut.Job(mesh, lambda key: jnp.zeros(()), batch, step)
    """
    with train(tmp_path / "run", job=job_in(tmp_path, job), mesh="data=1", steps=99) as run:
        run.await_event("shapes_compiled")
        for _ in range(120):
            shows((tmp_path / "made-12").exists())
            time.sleep(1)


def test_a_float8_step_that_fits_as_written_is_not_refused(tmp_path):
    job = """
    def product(x, w, axis):
        scales = [abs(each).max(dim, keepdims=True) / 400 + 1e-20 for each, dim in ((x, 1), (w, axis))]
        x8, w8 = ((each / scale).astype(jnp.float8_e4m3fn) for each, scale in zip((x, w), scales))
        sums = jax.lax.dot_general(x8, w8, (((1,), (axis,)), ((), ())), preferred_element_type=np.float32)
        return sums * scales[0] * scales[1].reshape(1, -1)
    frozen = jax.custom_vjp(lambda x, w: product(x, w, 0))
    frozen.defvjp(lambda x, w: (product(x, w, 0), w), lambda w, gradient: (product(gradient, w, 1), None))
    def layer(x, weights):
        return x + jnp.tanh(frozen(x, weights[1].astype(np.float32) / 2000) + x @ weights[0] @ weights[0].T), None
    def step(state, x):
        loss = lambda adapters: (jax.lax.scan(jax.checkpoint(layer), x, (adapters, state[1]))[0] ** 2).mean()
        return (state[0] - jax.grad(loss)(state[0]), state[1]), {}
    def build(mesh):
        init = lambda key: (jnp.ones((64, 768, 4)), jnp.ones((64, 768, 768), np.int8))
        return meshcut.Job(mesh, init, lambda n: np.ones((16, 768), np.float32), step)
    """
    path = job_in(tmp_path, job)
    cap_bytes = meshcut.plan(path, {"data": 1}, as_written=True).peak_bytes * 21 // 20
    try:
        meshcut.plan(path, {"data": 1}, memory=cap_bytes)
    except meshcut.DoesNotFit:
        raise StillOpen from None


def test_attention_whose_sink_has_a_value_is_fused_or_reported(tmp_path):
    job = """
    def step(w, x):
        scores = jnp.where(jnp.tri(256, dtype=bool), x @ w @ x.mT, -1e30)
        weights = jax.nn.softmax(jnp.concatenate([scores, jnp.full((2, 256, 1), w[0, 0])], -1))
        return w + (weights @ jnp.pad(x, [(0, 0), (0, 1), (0, 0)])).sum(), {}
    def build(mesh):
        return meshcut.Job(mesh, lambda key: jnp.ones((16, 16)), lambda n: np.ones((2, 256, 16), np.float32), step)
    """
    said = " ".join(str(meshcut.plan(job_in(tmp_path, job), {"data": 1})).split())
    shows("fuse the attention" not in said and "is not fused" not in said)
