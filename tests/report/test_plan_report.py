"""What `meshcut.plan` tells a researcher, in text and in a real browser."""

import functools
import inspect
import re
import subprocess
import sys
from dataclasses import replace

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.compiler.variant import Variant
from meshcut.frontend.trace import trace_function
from meshcut.hardware.catalogue import ACCELERATOR_WORK, TARGETS
from meshcut.passes import FuseAttention
from meshcut.report.plan_time import predicted_mfu, time_spent, why_slow
from meshcut.sharding import Mesh
from meshcut.spmd.timeline import Lane

MESH = {"data": 8, "model": 4}


def model(x, up, down):
    hidden = jnp.tanh(x @ up)
    hidden = meshcut.constrain(hidden, P("data"))  # the costly line
    return hidden @ down


COSTLY_LINE = f"test_plan_report.py:{model.__code__.co_firstlineno + 2}"


def plan_of(function=model, mesh=MESH):
    shapes = [jax.ShapeDtypeStruct(shape, np.float32) for shape in ((4096, 1024), (1024, 65536), (65536, 1024))]
    return meshcut.jit(function, mesh, (P("data"), P(None, "model"), P("model")), P("data")).plan(*shapes)


@pytest.fixture(scope="module")
def plan():
    return plan_of()


def test_the_summary_accounts_for_the_traffic_and_blames_the_constraint(plan):
    assert sum(each.sent_bytes for each in plan.transfers) == plan.sent_bytes
    costliest = plan.transfers[0]
    assert (costliest.kind, str(costliest.source), costliest.axes) == ("all_gather", COSTLY_LINE, "model")
    assert re.search(rf"Without the constraint at {COSTLY_LINE}, .* saves 101 MB", "\n".join(plan.warnings))
    assert re.search(rf'replicated 4 times over "model" because of the constraint at {COSTLY_LINE}', str(plan))


def test_a_good_plan_blames_no_annotation_and_compares_well(plan):
    better = plan_of(lambda x, up, down: jnp.tanh(x @ up) @ down)
    assert not any("Without" in warning for warning in better.warnings)
    assert re.search(rf"sent at {COSTLY_LINE} +101 MB +0 B", plan.compare(better))
    better.assert_within(sent="4MB", memory=better.peak_bytes)
    with pytest.raises(AssertionError, match=r"over its budget of 4\.0 MB"):
        plan.assert_within(sent="4MB")


def test_why_names_the_annotations_that_a_sharding_spread_from(plan):
    answer = plan.why(f"test_plan_report.py:{model.__code__.co_firstlineno + 1}")
    assert "f32[4096/data, 65536/model] = dot_general" in answer
    assert '"model" comes from in_shardings[1]' in answer
    with pytest.raises(meshcut.BadInput, match="No array is called"):
        plan.why("nothing")


def test_the_summary_opens_with_the_predicted_time_and_its_parts_add_up(plan):
    assert re.match(r"A step should take [\d.]+ s on CPU cores, at \d+% ", str(plan).splitlines()[1])
    assert sum(plan.time_spent) == pytest.approx(plan.predicted_step_s)
    flops, devices = 2 * 2 * 4096 * 1024 * 65536, 32
    assert plan.time_spent.useful_s == pytest.approx(flops / devices / plan.compiled.bundle.target.flops_per_s)
    assert plan.time_spent.repeated_s == pytest.approx(0) and plan.time_spent.waiting_s > 0


def test_a_checkpoint_does_not_count_as_useful_arithmetic():
    def spent(wrap):
        layer = wrap(lambda x, w: (jnp.tanh(x @ w), None))
        gradient = jax.grad(lambda w, x: jax.lax.scan(layer, x, w)[0].sum())
        shapes = [jax.ShapeDtypeStruct(shape, np.float32) for shape in ((4, 256, 256), (1024, 256))]
        return meshcut.jit(gradient, {"data": 2}, as_written=True).plan(*shapes).time_spent

    plain, checkpointed = spent(lambda layer: layer), spent(jax.checkpoint)
    assert checkpointed.useful_s == pytest.approx(plain.useful_s)
    assert checkpointed.repeated_s == pytest.approx(plain.useful_s / 3)


def in_browser(page, folder, script):
    """Loads the page in Chromium, runs `script` on it, and returns what that gives."""
    probe = f"<script>document.body.textContent = 'RESULT ' + (() => {{ {script} }})() + ' END';</script></body>"
    (folder / "plan.html").write_text(page.replace("</body>", probe))
    flags = "--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-background-networking"
    command = [*flags.split(), "--disable-component-update", "--disable-sync", f"--user-data-dir={folder / 'profile'}"]
    shown = subprocess.run(
        ["chromium", *command, "--dump-dom", str(folder / "plan.html")], capture_output=True, text=True, timeout=300
    )
    return re.search(r"<body>RESULT (.*) END", shown.stdout, re.DOTALL)[1]


needs_browser = pytest.mark.needs("chromium")


@pytest.mark.processes
@needs_browser
def test_choosing_a_line_in_the_page_draws_its_tiling(plan, tmp_path):
    assert not re.search(r"""(src|href)=["']?http""", plan.html())
    script = """
        const rows = [...document.querySelectorAll('#source .pick')];
        rows.find(row => row.textContent.includes('jnp.tanh(x @ up)')).click();
        const devices = [...document.querySelectorAll('#tiling .device')].map(tile => tile.textContent);
        return devices.join(',') + '|' + document.querySelector('#warnings').textContent;
    """
    devices, warnings = in_browser(plan.html(), tmp_path, script).split("|")
    assert devices == ",".join(map(str, range(32)))
    assert COSTLY_LINE in warnings
    assert plan._repr_html_().startswith("<iframe srcdoc=")


@pytest.mark.processes
@needs_browser
def test_the_page_draws_each_lane_for_as_long_as_it_is_busy(plan, tmp_path):
    script = """
        const bars = [...document.querySelectorAll('#timeline rect.forward')];
        return bars.reduce((area, bar) => area + bar.width.baseVal.value * bar.height.baseVal.value, 0) / 600 / 20;
    """
    busy_s = sum(map(plan.compiled.main.timeline.busy_s, Lane))
    assert float(in_browser(plan.html(), tmp_path, script)) == pytest.approx(busy_s / plan.predicted_step_s, 0.02)


@pytest.mark.processes
@needs_browser
def test_the_page_stays_small_for_48_unrolled_layers(tmp_path):
    job = ["examples/decoder_unrolled.py", "--set", "size=full", "--mesh", "data=64,model=8"]
    subprocess.run([sys.executable, "-m", "meshcut.cli", "plan", *job, "--html", tmp_path / "out.html"], check=True)
    page = (tmp_path / "out.html").read_text()
    elements = int(in_browser(page, tmp_path, "return document.querySelectorAll('*').length;"))
    assert len(page) < 500_000 and 500 < elements < 10_000


def test_a_large_array_that_is_closed_over_is_named_with_a_remedy():
    frozen, x = np.eye(1024, 2048, dtype=np.float32), jax.ShapeDtypeStruct((8, 1024), np.float32)
    line = inspect.currentframe().f_lineno + 1
    function = functools.partial(meshcut.jit, lambda x: (x @ frozen) * (-x @ frozen), MESH)
    message = rf"closes over 8.4 MB of arrays, such as f32\[1024, 2048\] at test_plan_report.py:{line}.* as arguments"
    assert re.search(message, function().plan(x).warnings[0])
    with pytest.raises(meshcut.DoesNotFit, match=message):
        function(memory="8MB").plan(x)


def test_a_plan_with_microbatches_names_the_layer_that_would_be_recomputed_instead():
    def norm(x):
        centred = x - x.mean(-1, keepdims=True)
        return centred / jnp.sqrt((centred * centred).mean(-1, keepdims=True) + 1e-6)

    def layer(x, w):
        return x + jnp.tanh(norm(x) @ w) @ w.T, None

    def report(count):
        step = jax.grad(lambda w, x: (jax.lax.scan(layer, x, w)[0] ** 2).mean())
        shapes = jax.ShapeDtypeStruct((8, 16, 64), "f4"), jax.ShapeDtypeStruct((4096, 16), "f4")
        return str(meshcut.jit(step, {"data": 2}, (None, jax.P("data")), microbatches=count).plan(*shapes))

    assert re.search(
        r"Instead of microbatches.*\n  recompute in .* of `layer` .*, which adds .* of arithmetic", report(4)
    )
    assert "Instead of microbatches" not in report(1)


def test_the_summary_accounts_for_the_bytes_with_which_devices_agree_on_a_decision():
    def maybe(x, way):
        return jax.lax.cond(way > 0, lambda: x + x.sum(), lambda: x)

    plan = meshcut.jit(maybe, {"d": 2}, (P("d"), P()), P("d")).plan(np.ones(1 << 16, np.float32), np.int32(1))
    assert sum(each.sent_bytes for each in plan.transfers) == plan.sent_bytes
    assert any("agree" in each.kind for each in plan.transfers) and plan.text()


@pytest.mark.parametrize(("kernel", "cost"), [("loop", "attention"), ("auto", "exact_attention")])
def test_slow_attention_on_a_gpu_is_lost_time_and_the_utilisation_is_of_the_peak(kernel, cost):
    def attend(q, k, v):
        return jax.nn.dot_product_attention(q, k, v, is_causal=True)

    shapes = [jax.ShapeDtypeStruct((8, 8192, 32, 128), jnp.bfloat16)] * 3
    traced = trace_function(attend, shapes, mesh={"data": 8}, in_shardings=P("data"), out_shardings=P("data"))
    variant = Variant.as_written(traced, Mesh.of({"data": 8}), replace(TARGETS["h100"], attention=kernel))
    function = variant.then(FuseAttention()).candidate(None).lower()
    spent, flops = time_spent(function), 4 * 8192 * 8193 / 2 * 32 * 128
    assert spent.useful_s == pytest.approx(flops / 600e12, 0.01)
    assert spent.useful_s + spent.overhead_s == pytest.approx(getattr(ACCELERATOR_WORK, cost) * flops / 600e12, 0.01)
    assert predicted_mfu(function) == pytest.approx(flops / 989e12 / sum(spent), 0.01)
    is_blamed = re.search(r"slow kernels.* at test_plan_report.py:\d+", "".join(why_slow(function, spent)[:1]))
    assert bool(is_blamed) == (kernel == "loop")
