"""Plans are reproducible, replayable and cached, and the cap decides between them."""

import dataclasses
import json
import re
from dataclasses import replace
from types import SimpleNamespace

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.extend.core import Primitive
from jax.interpreters import mlir
from jax.sharding import NamedSharding
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.backends.native import determinism
from meshcut.compiler import Options, PlanDoesNotApply, cache, compile_job, compile_to_run, job_on_best_mesh
from meshcut.compiler.dump import dump_stages
from meshcut.compiler.frontier import Frontier, best_candidate
from meshcut.compiler.mesh_search import MeshSearch
from meshcut.compiler.request import Request
from meshcut.compiler.smallest import SmallestPlans
from meshcut.compiler.variant import Variant
from meshcut.errors import DoesNotFit
from meshcut.frontend.trace import trace_job
from meshcut.jax_compat import abstract_mesh
from meshcut.job import JobSpec, load_job
from meshcut.planner.solver import Solver
from meshcut.sharding import Mesh
from meshcut.support.units import parse_bytes
from tests.support.jax_versions import IS_OLDEST

MESH = {"data": 4, "model": 2}
FRESH = Options(cache=False)
AS_WRITTEN = dataclasses.replace(FRESH, as_written=True)


@pytest.fixture(autouse=True)
def cache_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    return tmp_path / "meshcut" / "bundles"


def layers_job(rate=0.1, rules=P(None, "data", "model"), mesh=MESH):
    def step(weights, x):
        def loss(weights):
            return jax.lax.scan(jax.checkpoint(lambda x, w: (jnp.tanh(x @ w), None)), x, weights)[0].mean()

        value, grads = jax.value_and_grad(loss)(weights)
        return weights - rate * grads, {"loss": value}

    batch = np.zeros((16384, 512), np.float32)
    return meshcut.Job(mesh, lambda _: jnp.ones((24, 512, 512)), lambda _: batch, step, {"": rules}, {"": P("data")})


def test_the_same_job_gives_the_same_plan_and_a_replay_gives_the_same_program():
    first, second = compile_job(layers_job(), FRESH), compile_job(layers_job(), FRESH)
    replayed = compile_job(
        layers_job(), Options(replay=first.plan_file, target=meshcut.Target.for_machines(2), cache=False)
    )
    assert first.plan_file == second.plan_file
    assert first.bundle.figures == second.bundle.figures == replayed.bundle.figures


@pytest.mark.parametrize(
    ("changed", "message"),
    [
        ({"rate": 0.2}, "program changed"),
        ({"rules": P(None, "model")}, "shardings changed"),
        ({"mesh": {"data": 2, "model": 4}}, "mesh"),
    ],
)
def test_a_plan_for_something_else_is_refused(changed, message):
    with pytest.raises(PlanDoesNotApply, match=message):
        compile_job(layers_job(**changed), Options(replay=compile_job(layers_job()).plan_file))


def test_the_cache_is_used_and_a_damaged_entry_is_rebuilt(cache_folder, monkeypatch):
    first = compile_job(layers_job())
    (entry,) = cache_folder.iterdir()
    with monkeypatch.context() as patch:
        patch.setattr("meshcut.compiler.driver.Builder", None)
        cached = compile_job(layers_job())
        assert (cached.bundle, cached.text()) == (first.bundle, first.text())
    damaged = bytearray(entry.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    entry.write_bytes(damaged)
    assert compile_job(layers_job()).bundle.figures == first.bundle.figures
    assert entry.read_bytes() != damaged
    assert compile_job(layers_job(rate=0.2)).bundle.plan_hash != first.bundle.plan_hash


def test_a_cached_plan_names_the_lines_of_the_job_that_asks_for_it(cache_folder):
    def rewrites_in(file):
        text = "lambda w, x: (jax.lax.scan(lambda h, w: (jax.numpy.tanh(h @ w), None), x, w)[0].sum() + w, {})"
        step, batch = eval(compile(text, file, "eval")), np.ones((16, 8), np.float32)
        job = meshcut.Job({"data": 2}, lambda _: jnp.ones((4, 8, 8)), lambda _: batch, step, {}, {"": P("data")})
        return " ".join(compile_job(job, Options(stages=2)).bundle.rewrites)

    assert "first.py:1" in rewrites_in("first.py")
    assert "second.py:1" in rewrites_in("second.py")
    assert len(list(cache_folder.iterdir())) == 1


@pytest.mark.parametrize("other", [{"rate": 0.2}, {"rules": P(None, "model")}, None])
def test_a_cached_plan_that_fails_is_a_miss(other, monkeypatch):
    """Stands for any gap in the key, by making every key the same."""
    monkeypatch.setattr(cache, "key_for", lambda *inputs: "one key")
    fresh = compile_job(layers_job(), FRESH)
    wrong = compile_job(layers_job(**other or {"rate": 0.2}), FRESH)
    cache.store(cache.Entry("one key", wrong.bundle, wrong.plan_file if other else fresh.plan_file))
    assert compile_job(layers_job()).bundle.figures == fresh.bundle.figures
    assert cache.load("one key").bundle.plan_hash == fresh.bundle.plan_hash


def test_a_second_run_and_a_resume_repeat_no_pass_and_no_compile(cache_folder, monkeypatch):
    first = compile_to_run(layers_job(), Options(as_written=True))
    resumed = Options(replay=first.plan_file, numerics=dict(reversed(first.bundle.numerics.items())))
    rebuilt = compile_job(layers_job(), replace(resumed, cache=False))
    with monkeypatch.context() as patch:
        for name in ("simplified", "_compile"):
            patch.setattr(f"meshcut.compiler.driver.{name}", None)
        again = [compile_to_run(layers_job(), options) for options in (Options(as_written=True), resumed)]
    for each in again:
        assert each.bundle == first.bundle and json.loads(each.plan_file) == json.loads(rebuilt.plan_file)
        assert each.bundle.figures == rebuilt.bundle.figures and each.text() == first.text()


@pytest.mark.parametrize("other", [{"rate": 0.2}, {"rules": P(None, "model")}])
def test_a_resume_of_another_program_takes_no_shortcut(cache_folder, other):
    first = compile_to_run(layers_job(), Options())
    with pytest.raises(PlanDoesNotApply):
        compile_to_run(layers_job(**other), Options(replay=first.plan_file, numerics=first.bundle.numerics))
    with pytest.raises(DoesNotFit):
        compile_to_run(layers_job(), Options(replay=first.plan_file, numerics=first.bundle.numerics, memory=100))


def test_the_key_has_the_versions_that_compile_and_all_of_jaxs_flags(monkeypatch):
    functions = trace_job(layers_job())
    usual = cache.key_for(functions)
    monkeypatch.setitem(jax.config._value_holders, "jax_new_flag", SimpleNamespace(value=1))
    with_flag = cache.key_for(functions)
    monkeypatch.setitem(cache._installed_versions(), "jaxlib", "0.0.1")
    assert usual and len({usual, with_flag, cache.key_for(functions)}) == 3


def test_the_cache_does_not_give_one_processor_the_code_of_another(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    compile_job(layers_job())
    other = determinism.processor_flags() ^ {"gfni"}
    monkeypatch.setattr(determinism, "processor_flags", lambda: other)
    compile_job(layers_job())
    assert len(list(tmp_path.glob("meshcut/bundles/*"))) == 2


def test_the_cache_does_not_confuse_programs_whose_jaxprs_read_the_same():
    def code_of(function):
        return meshcut.jit(function, MESH).plan(np.ones(8, np.float32)).compiled.bundle.functions["call"].code

    def noise(x):
        return x + jax.random.uniform(jax.random.key(0), (8,))

    usual = code_of(noise)
    with jax.threefry_partitionable(False):
        assert code_of(noise) != usual

    def own_primitive(meaning):
        primitive = Primitive("edited")
        primitive.def_abstract_eval(lambda x: x)
        mlir.register_lowering(primitive, mlir.lower_fun(meaning, multiple_results=False))
        return lambda x: primitive.bind(x)

    assert code_of(own_primitive(jnp.sin)) != code_of(own_primitive(jnp.exp))


def test_a_tighter_cap_costs_traffic_until_nothing_fits():
    free = compile_job(layers_job(), AS_WRITTEN)
    cap_bytes = int(0.93 * free.peak_bytes)
    tight = compile_job(layers_job(), dataclasses.replace(AS_WRITTEN, memory=cap_bytes))
    assert tight.peak_bytes <= cap_bytes and tight.sent_bytes > free.sent_bytes
    with pytest.raises(meshcut.DoesNotFit) as refusal:
        compile_job(layers_job(), dataclasses.replace(FRESH, memory=free.peak_bytes // 3, microbatches=1))
    largest = str(refusal.value).splitlines()[2]
    assert re.search(r"f32\[\d+, 16384.*saved for the backward pass +test_driver.py:\d+", largest)
    assert f"{32 if IS_OLDEST else 16} devices" in str(refusal.value)


@pytest.mark.parametrize("cap_bytes", [10**9, None])
def test_a_roomy_cap_or_none_is_spent_on_not_recomputing(cap_bytes):
    free = compile_job(layers_job(), AS_WRITTEN)
    roomy = compile_job(layers_job(), dataclasses.replace(FRESH, memory=cap_bytes))
    assert free.peak_bytes < roomy.peak_bytes <= 10**9
    assert roomy.bundle.predicted_step_s < 0.85 * free.bundle.predicted_step_s
    assert roomy.bundle.program_hash == free.bundle.program_hash


@pytest.mark.parametrize(
    "constrain",
    [
        meshcut.constrain,
        jax.lax.with_sharding_constraint,
        lambda x, spec: jax.lax.with_sharding_constraint(
            x, NamedSharding(abstract_mesh({"data": 4, "model": 2}), spec)
        ),
    ],
    ids=["meshcut", "jax", "jax with a mesh"],
)
def test_constraints_are_honoured_even_where_they_cost(constrain):
    def function(x):
        return jnp.cos(constrain(jnp.sin(x), P(None, ("model", "data"))))

    plan = meshcut.jit(function, MESH, P("data"), P("data")).plan(jax.ShapeDtypeStruct((1001, 1003), np.float32))
    assert "f32[1001, 1003/(model,data)]" in plan.text() and plan.sent_bytes > 0


def test_the_mesh_is_chosen_from_the_axes_that_rules_name(tmp_path):
    (tmp_path / "wide.py").write_text(
        "import jax.numpy as jnp, numpy as np, meshcut\n"
        "from jax.sharding import PartitionSpec as P\n"
        "def build(mesh, rules='yes'):\n"
        "    def step(w, x): return w + x.T @ jnp.tanh(x @ w), {}\n"
        "    tables = [{'': P(None, 'columns')}, {'': P('rows')}] if rules == 'yes' else []\n"
        "    init, batch = lambda _: jnp.ones((4096, 65536)), lambda _: np.ones((8, 4096), 'f4')\n"
        "    return meshcut.Job(mesh, init, batch, step, *tables)\n"
    )
    spec = JobSpec(str(tmp_path / "wide.py"))
    assert job_on_best_mesh(spec, 24).mesh == {"rows": 1, "columns": 24}
    unannotated = JobSpec(spec.path, {"rules": "no"})
    assert job_on_best_mesh(unannotated, 24).mesh == {"devices": 24}
    assert compile_job(load_job(unannotated, {"devices": 24}), FRESH).sent_bytes < 10**6


@pytest.mark.parametrize("options", [FRESH, AS_WRITTEN], ids=["by default", "as written"])
def test_a_cap_that_the_plan_with_no_cap_meets_is_never_refused(monkeypatch, options):
    """The estimate can mislead: what it rates smallest may be larger, once built, than the fastest plan."""
    cap_bytes = compile_job(layers_job(), options).peak_bytes
    as_written = Variant.as_written(trace_job(layers_job())["step"], Mesh.of(MESH), meshcut.Target())
    wasteful, best = best_candidate(as_written, 10**9), Frontier.best
    monkeypatch.setattr(Frontier, "best", lambda self, budget_bytes: wasteful if budget_bytes else best(self, None))
    monkeypatch.setattr(Frontier, "best_of_each", lambda self, budget_bytes: [wasteful])
    assert compile_job(layers_job(), dataclasses.replace(FRESH, memory=cap_bytes)).peak_bytes <= cap_bytes
    monkeypatch.setattr(SmallestPlans, "_candidates", lambda self, root: iter([wasteful]))
    assert compile_job(layers_job(), dataclasses.replace(options, memory=cap_bytes)).peak_bytes == cap_bytes


def test_saving_memory_in_init_or_evaluate_never_causes_a_refusal():
    """Splitting their temporaries takes message buffers, which count against the step too."""

    def init(key):
        return jax.random.normal(key, (3000, 3000))

    def step(x, batch):
        return x + batch, x + 1

    job = meshcut.Job({"d": 2}, init, np.float32, step, {"": P()}, evaluate=lambda x, _: x + 1, eval_batch=np.float32)
    uncapped = compile_job(job, FRESH)
    capped = dataclasses.replace(FRESH, memory=uncapped.peak_bytes)
    assert compile_job(job, capped).peak_bytes <= uncapped.peak_bytes
    assert compile_job(job, dataclasses.replace(capped, replay=uncapped.plan_file)).peak_bytes <= uncapped.peak_bytes


def test_a_job_with_no_batch_may_keep_its_rule_for_one():
    job = meshcut.Job(MESH, lambda _: jnp.ones(8), lambda _: None, lambda x, _: (x + 1, {}), {}, {"": P("data")})
    assert len(trace_job(job)["step"].inputs) == 1


def test_a_dump_has_the_graph_after_each_pass_and_the_program(tmp_path):
    dump_stages(compile_job(layers_job(), Options(memory=10**9)), tmp_path / "dump")
    stages = {path.name: path.read_text() for path in sorted((tmp_path / "dump").glob("step.*"))}
    names = ["0-Simplify", "1-KeepActivations", "2-AddReshardPoints", "3-program"]
    assert list(stages) == [f"step.{name}.txt" for name in names]
    recomputing, keeping, with_points, program = stages.values()
    assert keeping.count("dot_general") == recomputing.count("dot_general") - 1
    assert "reshard_point" in with_points and "reshard_point" not in keeping and "/data" in program


def test_a_new_learning_rate_needs_no_search_and_gets_the_plan_of_a_fresh_one(monkeypatch):
    options = Options(memory=int(0.93 * compile_job(layers_job()).peak_bytes))
    fresh = compile_job(layers_job(rate=0.3), dataclasses.replace(options, cache=False))
    compile_job(layers_job(), options)
    searched = []
    prices_at = Solver._prices_at
    monkeypatch.setattr(Solver, "_prices_at", lambda self, price: searched.append(self) or prices_at(self, price))
    assert compile_job(layers_job(rate=0.3), options).plan_file == fresh.plan_file
    assert not any(solver.problem.boundary.carried for solver in searched)  # Only `init` was solved again.
    compile_job(layers_job(rate=0.3, rules=P(None, "model")), options)
    assert any(solver.problem.boundary.carried for solver in searched)


def test_each_piece_of_a_refusals_advice_works():
    def job(devices=8, rules=P()):
        def step(weights, x):
            return weights - jax.grad(lambda w: jnp.tanh(x @ w).mean())(weights), {}

        batch = np.zeros((64, 4096), np.float32)
        return meshcut.Job({"data": devices}, lambda _: jnp.ones((4096, 16384)), lambda _: batch, step, {"": rules})

    def advice(refused, cap):
        with pytest.raises(meshcut.DoesNotFit) as refusal:
            compile_job(refused, Options(memory=cap))
        return str(refusal.value)

    replicated = advice(job(), 200 * 10**6)
    assert 'Without state_rules[""] it should fit' in replicated
    assert compile_job(job(rules=None), Options(memory=200 * 10**6))
    assert compile_job(job(), Options(memory=parse_bytes(re.search(r"raise the cap to (.*) with", replicated)[1])))
    devices = re.search(r"needs about (\d+) devices", advice(job(rules=None), 40 * 10**6))[1]
    assert compile_job(job(int(devices), rules=None), Options(memory=40 * 10**6))


def test_dropping_an_annotation_is_advised_only_if_the_function_then_fits():
    def advice(cap):
        def step(x):
            return jnp.sort(meshcut.constrain(jnp.sin(x), P()) @ x[:64])

        with pytest.raises(meshcut.DoesNotFit) as refusal:
            function = meshcut.jit(step, {"data": 64}, P("data"), memory=cap, as_written=True)
            function.plan(jax.ShapeDtypeStruct((1 << 16, 64), np.float32))
        return re.search(r"Without the constraint .* it should fit, in about (.*)\.", str(refusal.value))

    needed_bytes = parse_bytes(advice("15MB")[1])
    assert needed_bytes < 15e6 and not advice(int(0.9 * needed_bytes))


def test_a_job_that_does_not_fit_on_the_fastest_mesh_gets_the_one_that_needs_least_memory(tmp_path, monkeypatch):
    (tmp_path / "job.py").write_text(
        "import jax.numpy as jnp, numpy as np, meshcut\n"
        "from jax.sharding import PartitionSpec as P\n"
        "def build(mesh):\n"
        "    def step(w, x): return w + x.T @ jnp.tanh(x @ w), {}\n"
        "    init, batch = lambda _: jnp.ones((2048, 2048)), lambda _: np.ones((8, 2048), 'f4')\n"
        "    return meshcut.Job(mesh, init, batch, step, {'': P(None, 'columns')}, {'': P('rows')})\n"
    )
    best = MeshSearch.best
    misjudged = {"rows": 4, "columns": 1}
    monkeypatch.setattr(MeshSearch, "best", lambda self, cap_bytes: misjudged if cap_bytes > 1 else best(self, 1))
    job = job_on_best_mesh(JobSpec(str(tmp_path / "job.py")), 4, Options(memory=30 * 10**6))
    assert job.mesh == {"rows": 1, "columns": 4}


def test_advice_that_cannot_be_worked_out_does_not_replace_the_refusal(monkeypatch):
    def without(*_):
        raise meshcut.BadInput("This is about a request that the user never made.")

    def step(x):
        return jnp.sort(meshcut.constrain(jnp.sin(x), P()) @ x[:64])

    monkeypatch.setattr(Request, "without", without)
    function = meshcut.jit(step, {"data": 64}, P("data"), memory="15MB", as_written=True)
    with pytest.raises(meshcut.DoesNotFit, match="raise the cap"):
        function.plan(jax.ShapeDtypeStruct((1 << 16, 64), np.float32))
