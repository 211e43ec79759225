"""Wherever a job keeps Python state, it matches eager PyTorch, or is refused with the variable and the user's line."""

import dataclasses
import functools
import itertools
import math
import multiprocessing
import random
from concurrent.futures import ProcessPoolExecutor
from unittest import mock
from xml.etree.ElementTree import Element

import numpy as np
import pytest
from safetensors.numpy import load_file

torch = pytest.importorskip("torch")
import meshcut.torch  # noqa: E402
from meshcut import BadInput, Evaluation  # noqa: E402
from meshcut.data import Examples  # noqa: E402
from meshcut.data.sources import recording_sources  # noqa: E402
from meshcut.frontend.torch.state.objects_in_c import state_in_c  # noqa: E402
from meshcut.job.hashes import Chain, DataRecord, add, find_change, totals_of  # noqa: E402
from meshcut.job.hashing import has_old_corpus, identify  # noqa: E402
from meshcut.job.saved_leaves import going_on_from  # noqa: E402
from tests.torch import hidden_state_jobs, sharing_jobs, skipping_jobs, stateful_jobs  # noqa: E402
from tests.torch.eager_loop import eager, initial_state, translated  # noqa: E402
from tests.torch.stateful_jobs import MATCHING, REFUSED, batch  # noqa: E402

STEPS = 10


def built(**given):
    return meshcut.torch.job({"data": 1}, **stateful_jobs.job(**given))


def assert_as_eager(case, **only_for_meshcut):
    job = built(**case() | only_for_meshcut)
    got, own = translated(job, initial_state(job), STEPS), case()
    want = eager(own["make"], own["step"], own["batch"], own["schedule"], {}, STEPS)
    assert not [name for name, leaf in got.tensors.items() if name != "key" and np.isnan(leaf).any()]
    for name, tensor in want.tensors.items():
        np.testing.assert_allclose(got.tensors[name], tensor, rtol=1e-4, atol=1e-6, equal_nan=False)
    for name, metric in want.metrics[-1].items():
        np.testing.assert_allclose(got.metrics[-1][name], metric, rtol=1e-4, equal_nan=False)


@pytest.fixture(autouse=True)
def with_pytorchs_globals_put_back(monkeypatch):
    monkeypatch.setattr(torch.nn.functional, "softsign", hidden_state_jobs.SOFTSIGN)  # The eager loops undo nothing.
    with mock.patch.dict(torch.nn.modules.module._global_forward_hooks):
        yield
    torch.set_autocast_dtype("cuda", torch.float16)


@pytest.mark.parametrize("name", MATCHING)
def test_a_job_that_keeps_the_rules_matches_eager(name):
    assert_as_eager(MATCHING[name])


@pytest.mark.parametrize("name", REFUSED)
def test_a_job_that_breaks_one_is_refused(name, monkeypatch):
    monkeypatch.setenv("MESHCUT_TEST_WEIGHT", "1")
    case, words = REFUSED[name]
    with pytest.raises(BadInput, match=r"_jobs.py:\d+") as refusal:
        translated(job := built(**case()), initial_state(job), STEPS)
    assert words in str(refusal.value).splitlines()[0]


def test_the_wall_stands_at_any_step_of_a_resumed_run():
    config = {"weight": 1.0}
    sets = lambda n: config.update(weight=1.0 + (n > 5000)) or 1.0
    for given in {"batch": stateful_jobs.after(sets)}, {"schedule": stateful_jobs.by_lambda(sets)}:
        sets(0)
        (job := built(factor=lambda: config["weight"], **given)).batch(5000)
        job.frontend.confirm_step(5000)
        with pytest.raises(BadInput, match=r"config\[weight\]"):
            job.frontend.confirm_step(5001)


def test_a_refused_batch_is_refused_again():
    made, epochs = [], {0}
    resets = lambda n: n // 5 not in epochs and (epochs.add(n // 5), made[0].bias.data.zero_())
    job = built(make=lambda: made.extend(stateful_jobs.make()) or tuple(made), batch=stateful_jobs.after(resets))
    for _ in range(2):
        with pytest.raises(BadInput, match="has no data"):
            job.batch(5)


def test_a_scheduler_with_a_variable_of_its_own_can_go_back_and_leap_ahead():
    job = built(**MATCHING["scheduler_keeps_a_variable_of_its_own"]())
    for n in (30, 7, 0):
        assert job.batch(n)["_schedule/0/lr"] == pytest.approx(0.05 * 0.8 ** (n + 1))


@pytest.mark.parametrize("way", ["assigns", "appends"])
def test_a_lambda_whose_first_milestone_is_late_is_not_jumped_over(way):
    passed = {}

    def assigns(n):
        if n == 1050:
            passed["factor"] = 0.1
        return passed.get("factor", 1)

    appends = lambda n: (n == 1050 and passed.update(factor=0.1)) or passed.get("factor", 1)
    job = built(schedule=stateful_jobs.by_lambda({"assigns": assigns, "appends": appends}[way]))
    assert [job.batch(n)["_schedule/0/lr"] for n in (1100, 1020)] == pytest.approx([0.005, 0.05])


def test_a_scheduler_is_not_started_again_for_an_audit_beside_the_training(capsys):
    job = built(schedule=stateful_jobs.stepping(lambda o, count: print() or o.param_groups[0].update(lr=1 / count)))
    job.batch(6000)
    capsys.readouterr()
    for n in (1500, 6001, 1501, 6002):
        assert job.batch(n)["_schedule/0/lr"] == np.float32(1 / n)
    assert capsys.readouterr().out == "\n\n"


def test_a_step_that_would_fail_after_a_skipped_one_ends_the_run():
    job = built(**skipping_jobs.hooked(skipping_jobs.notes, lambda model: model.norm))
    state = translated(job, initial_state(job), 1).tensors
    assert any(np.isnan(leaf) for name, leaf in state.items() if name.startswith("checks/GradScaler"))


def test_a_small_object_in_c_is_compared_after_a_large_one_of_its_class():
    large, small = Element("corpus", text="x" * 10**5), Element("config")
    assert state_in_c(large) is None and state_in_c(small)


def test_three_lazy_optimizers_may_skip_their_first_steps():
    """It has a fresh process, as a job file does, since the outcome depends on what the process has run before."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        pool.submit(skip_with, torch.optim.Adafactor, torch.optim.Rprop, torch.optim.NAdam).result()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only eight states of Python are followed.")
def test_four_lazy_optimizers_may_skip_their_first_steps():
    skip_with(*[functools.partial(torch.optim.SGD, momentum=0.9, dampening=0.1)] * 4)


def skip_with(*kinds):
    def make():
        model = torch.nn.ParameterList(torch.ones(2, 2) for _ in kinds)
        model.scaler = torch.amp.GradScaler("cpu")
        return model, tuple(kind([each]) for kind, each in zip(kinds, model, strict=True))

    def step(model, optimizers, x):
        model.zero_grad()
        model.scaler.scale(sum(each.sum() for each in model) * x.sum()).backward()
        for optimizer in optimizers:
            model.scaler.step(optimizer)
        model.scaler.update()
        return {}

    job = built(make=make, step=step, batch=lambda _: torch.full((8,), torch.inf))
    state = translated(job, initial_state(job), 3).tensors
    assert not any(np.isnan(leaf) for name, leaf in state.items() if name.startswith("checks/GradScaler"))


def gaps_between_times():
    times = lambda n: (batch(n).abs().cumsum(1).double() + 1.7e9).repeat(1, 2)[:, :5]
    return stateful_jobs.job(step=lambda m, o, t: stateful_jobs.step(m, o, t.diff().float()), batch=times)


def test_a_float64_batch_keeps_its_bits():
    assert_as_eager(gaps_between_times)


def test_a_datasets_float64_tensors_keep_their_bits():
    examples = torch.cat([gaps_between_times()["batch"](n) for n in range(STEPS)])
    assert_as_eager(gaps_between_times, batch=examples, batch_size=8)


def evaluated(job, name):
    state, given = initial_state(job), job.evaluations[name]
    batches = (job.batch_of_set(name, number) for number in range(given.batches.length))
    return [given.evaluate(state, {key: np.asarray(leaf) for key, leaf in each.items()}) for each in batches]


def test_each_evaluation_starts_from_the_trained_model():
    def merges(model, x):
        if not getattr(model, "is_merged", False):
            model.weight.data = model.weight * 2
            model.offset += 1
            model.is_merged = True
        return {"mean": (model(x) + model.offset).mean()}

    def make():
        model, optimizer = stateful_jobs.make()
        model.offset = torch.zeros(2)
        return model, optimizer

    job = built(make=make, evaluations={name: Evaluation(merges, [batch(0)]) for name in "ab"})
    for name in "ab":
        assert evaluated(job, name)[0]["mean"] == pytest.approx(merges(make()[0], batch(0))["mean"].item())


def test_each_batch_of_an_evaluation_draws_its_own_numbers():
    job = built(evaluations={"noise": Evaluation(lambda model, x: {"drawn": torch.rand(())}, [batch(0)] * 4)})
    assert len({float(each["drawn"]) for each in evaluated(job, "noise")}) == 4


def test_an_evaluations_dataset_is_among_the_corpora_by_which_stored_runs_know_their_data():
    with recording_sources() as sources:
        built(evaluations={"valid": Evaluation(lambda *_: {}, torch.utils.data.TensorDataset(batch(0)), batch_size=4)})
    assert len(sources) == 1


def test_a_resume_may_add_an_evaluation_of_a_dataset():
    with recording_sources() as sources:
        valid = Evaluation(lambda *_: {}, torch.utils.data.TensorDataset(batch(1)), 4)
        job = built(batch=batch(0), batch_size=8, evaluations={"valid": valid})
    now = totals_of(identify(job, sources))
    assert not find_change(totals_of(identify(built(batch=batch(0), batch_size=8), [])), now, 1)
    of_older_commits = add(each.hash_corpus() for each in sources)
    assert has_old_corpus(job, sources, DataRecord(Chain(1, 1), {}, of_older_commits))
    assert not has_old_corpus(job, sources, DataRecord(Chain(1, 1), {}, 1))


@pytest.mark.parametrize("kind", [dict, dataclasses.make_dataclass("Example", ["ids", "attention"])])
def test_the_short_last_batch_of_a_dataset_keeps_its_form(kind):
    examples = [kind(ids=torch.tensor(number), attention=torch.ones(())) for number in range(3)]
    ids = lambda _, given: {"ids": given["ids"] if kind is dict else given.ids}
    job = built(evaluations={"all": Evaluation(ids, examples, batch_size=2)})
    assert [each["ids"].tolist() for each in evaluated(job, "all")] == [[0, 1], [2]]


def test_an_evaluation_keeps_the_order_of_a_dict_of_tensors():
    first = lambda _, given: {"first": next(iter(given.values()))}
    job = built(evaluations={"all": Evaluation(first, {"x": torch.ones(1), "labels": torch.zeros(1)}, batch_size=2)})
    assert evaluated(job, "all")[0]["first"] == 1


def test_an_evaluation_gets_a_delivered_batch():
    masks, given = lambda _, x: {"it": sharing_jobs.masks_a_reshape(x)}, batch(0)[:, :3]
    job = built(evaluations={"all": Evaluation(masks, [given])})
    assert evaluated(job, "all")[0]["it"] == pytest.approx(masks(None, meshcut.torch.deliver(given))["it"].item())


def test_a_datasets_text_is_there_but_cannot_be_used():
    examples = [{"x": row, "kind": "smooth"} for row in batch(0)]
    using = lambda use: built(step=lambda _, __, given: {"it": use(given["kind"])}, batch=examples, batch_size=8)
    assert not translated(job := using(lambda kind: kind is None), initial_state(job), 2).metrics[1]["it"]
    with pytest.raises(BadInput, match=r'(?s)"kind".*test_python_state.py:\d+'):
        initial_state(using(lambda kind: kind == ["smooth"] * 8))


@pytest.mark.parametrize(
    "compute, is_raised",
    [
        (lambda x: min(1.0, 2 / x), True),
        (lambda x: math.log(x), True),
        (lambda x: 1 / x if x else 0.0, False),
        (lambda x: min(1.0, 2 / (np.sqrt(x) * 3)), False),
        (lambda x: min(1.0, np.float64(2) / x), False),
    ],
)
def test_an_error_of_pythons_arithmetic_ends_the_run(compute, is_raised):
    job = built(step=lambda model, optimizer, x: {"it": compute(x.item())}, batch=lambda n: torch.tensor(1.0 - n))
    for steps in (1, 2):
        state = translated(job, initial_state(job), steps).tensors
        assert any(np.isnan(leaf) for name, leaf in state.items() if "raises" in name) == (is_raised and steps == 2)


def test_a_kept_scalar_of_numpys_may_be_divided_by():
    def step(model, optimizer, x):
        kept["count"] += x.item()
        return {"it": min(5.0, 1 / max(kept["count"], -1.0))}

    kept, job = {"count": np.float64(0)}, built(step=step, batch=lambda n: torch.tensor(0.0))
    state = translated(job, initial_state(job), 3).tensors
    assert not any(np.isnan(leaf) for name, leaf in state.items() if name.startswith("checks/"))


def test_a_counter_may_be_kept_in_a_tuple():
    def step(model, optimizer, x):
        model.pair = getattr(model, "pair", (0, 1.0))[0] + 1, 1.0
        return stateful_jobs.step(model, optimizer, x, 0.9 ** model.pair[0])

    assert_as_eager(lambda: stateful_jobs.job(step=step))


def test_a_scheduled_decay_near_one_keeps_its_digits():
    class Decay:
        def __init__(self, optimizer):
            self.group = optimizer.param_groups[0]
            self.group["decay"] = 1 - 1e-5

        def step(self):
            self.group["decay"] = 1 - (1 - self.group["decay"]) * 0.7

    step = lambda model, optimizer, x: {"share": 1 - optimizer.param_groups[0]["decay"]}
    assert_as_eager(lambda: stateful_jobs.job(step=step, schedule=Decay))


COUNTING = {
    "global": "count = 0\ndef decay(): return 0.9 ** count\ndef advance():\n global count\n count += 1",
    "nonlocal": "def both():\n count = 0\n def advance():\n  nonlocal count\n  count += 1\n"
    " return advance, lambda: 0.9 ** count\nadvance, decay = both()",
}


def counting(kind, folder):
    (file := folder / "counting.py").write_text(COUNTING[kind] + "\ndef factor(): return advance() or decay()")
    exec(compile(file.read_text(), str(file), "exec"), names := {})
    return stateful_jobs.job(factor=names["factor"])


@pytest.mark.parametrize("kind", COUNTING)
def test_a_counter_that_two_functions_name_is_one_leaf(kind, tmp_path):
    assert_as_eager(lambda: counting(kind, tmp_path))
    saved = set(initial_state(job := built(**counting(kind, tmp_path))))
    assert {name for name in saved if name.startswith("kept/")} == {"kept/count"}
    with going_on_from(numbered := {name.replace("count", "count~1") for name in saved}):  # As 0.2.0 has named it.
        assert set(initial_state(job)) == numbered


@pytest.mark.parametrize("compute", [lambda x: 1 / x, lambda x: math.log(x)], ids=["division", "log"])
def test_an_error_that_the_step_would_catch_ends_the_run(compute):
    def catches(model, optimizer, x):
        try:
            return {"it": compute(x.item())}
        except (ZeroDivisionError, ValueError):
            return {"it": 0.0}

    job = built(step=catches, batch=lambda n: torch.tensor(1.0 - n))
    for steps in (1, 2):
        state = translated(job, initial_state(job), steps).tensors
        assert any(np.isnan(leaf) for name, leaf in state.items() if "cannot catch" in name) == (steps == 2)


def test_an_evaluations_loader_fetches_as_pytorchs_does():
    dataset = type("Doubled", (list,), {"__getitems__": lambda self, indices: [2 * self[x] for x in indices]})([1, 2])
    job = built(evaluations={"all": Evaluation(lambda _, x: {"x": x}, torch.utils.data.DataLoader(dataset, 2))})
    assert evaluated(job, "all")[0]["x"].tolist() == [2, 4]


def test_an_evaluation_keeps_its_samplers_order():
    loader = torch.utils.data.DataLoader(torch.arange(6), 2, sampler=[5, 0, 3, 1, 4, 2])
    job = built(evaluations={"some": Evaluation(lambda model, x: {"x": x}, loader, count=2)})
    assert [each["x"].tolist() for each in evaluated(job, "some")] == [[5, 0], [3, 1]]


@pytest.mark.parametrize("source", ["numpy", "python", "iterator", "counter"])
def test_an_evaluation_that_would_differ_from_call_to_call_is_refused(source):
    numbers, calls = itertools.count(), [0]

    def counts():
        calls[0] += 1
        return 2 if calls[0] > 20 else 1

    level = {"numpy": lambda: np.random.randint(9), "python": random.random, "iterator": lambda: next(numbers) // 9}
    evaluate = lambda model, x: {"mean": model(x).mean() * level.get(source, counts)()}
    with pytest.raises(BadInput, match=r"test_python_state.py:\d+"):
        initial_state(built(evaluations={"valid": Evaluation(evaluate, [batch(0)])}))


def test_an_evaluation_may_seed_a_generator_and_keep_a_log():
    log = {"calls": 0, "outputs": []}

    def evaluate(model, x):
        np.random.seed(0)
        log["calls"] += 1
        log["outputs"].append(model(x))
        return {"level": np.random.rand()}

    job = built(evaluations={"valid": Evaluation(evaluate, [batch(0)])})
    assert evaluated(job, "valid")[0]["level"] == pytest.approx(np.random.RandomState(0).rand())
    assert log == {"calls": 0, "outputs": []}


def caller(job):
    """Returns a function that does what `run.call` does, without workers."""
    state, known = initial_state(job), {}

    def call(function, *args):
        arguments = job.frontend.dialect.arguments(args, {}, "f", 0)
        if (key := (function, arguments.readings(function))) not in known:
            known[key] = arguments.translate(function)
        return known[key].restore(known[key].function(state, *arguments.arrays))

    return call, known


def test_a_called_function_sees_a_setting_however_it_reads_it():
    config = dataclasses.make_dataclass("Config", ["temperature", "calls"])(1.0, 0)
    (call, known), name = caller(built()), "temperature"
    functions = lambda model, x: x / vars(config)[name], lambda model, x: x / getattr(config, name)
    for function, config.temperature in itertools.product(functions, (1.0, 0.25, 1.0, 0.25)):
        config.calls += 1
        assert call(function, torch.ones(())) == 1 / config.temperature
    assert len(known) == 4


def test_before_the_first_step_nothing_sees_what_that_step_creates():
    def averages(model, optimizer, x):
        model.average = getattr(model, "average", model.bias.detach()) * 0.5
        return stateful_jobs.step(model, optimizer, x)

    def bias(model, *_):
        return {"bias": getattr(model, "average", model.bias).sum()}

    job, want = built(step=averages, evaluate=bias, eval_batch=batch), stateful_jobs.net().bias.sum().item()
    assert caller(job)[0](bias)["bias"] == pytest.approx(want)
    assert job.evaluate(state := initial_state(job), job.eval_batch(0))["bias"] == pytest.approx(want)
    assert job.evaluate(translated(job, state, 1).tensors, job.eval_batch(1))["bias"] == pytest.approx(want / 2)


@pytest.mark.parametrize("reader", ["factor", "schedule"])
def test_nothing_may_wait_for_the_result_of_an_evaluation(reader):
    latest = {"loss": 1.0}
    reads = {"factor": lambda: latest["loss"], "schedule": stateful_jobs.by_lambda(lambda _: 1 / latest["loss"])}
    notes = lambda model, x: latest.update(loss=model(x).mean().item()) or {}
    with pytest.raises(BadInput, match=r"(?s)latest\[loss\].*evaluation.*\.py:\d+"):
        initial_state(built(**{reader: reads[reader]}, evaluate=notes, eval_batch=batch))


def test_the_loop_of_an_open_run_sees_what_make_has_set():
    config = {"side": "right"}
    job = built(**hidden_state_jobs.prepared(lambda _: config.update(side="left")))
    with job.frontend.dialect.opened():
        job.batch(1)
        assert config == {"side": "left"}
    assert config == {"side": "right"}


def test_a_called_function_sees_the_runs_count_of_steps():
    run = type("Run", (), {"__module__": "meshcut.api", "steps_done": 0})()
    call, function = caller(built())[0], lambda model: run.steps_done
    assert [call(function) for run.steps_done in range(3)] == [0, 1, 2]


def test_make_is_called_again_as_if_for_the_first_time(tmp_path):
    tokenizers = pytest.importorskip("tokenizers")

    def with_a_counter(is_new):
        fills = lambda model: is_new() and model.bias.data.fill_(7)
        return initial_state(built(**hidden_state_jobs.prepared(fills, step=stateful_jobs.counting()[1])))

    tokenizer, mark = tokenizers.Tokenizer(tokenizers.models.BPE()), tmp_path / "mark"
    assert with_a_counter(lambda: not tokenizer.get_vocab() and tokenizer.add_tokens(["new"]))["params/bias"][0] == 7
    with pytest.raises(BadInput, match="something else when it is called again"):
        with_a_counter(lambda: not mark.exists() and mark.write_text("x"))


class Caching:
    """Prepares all its examples when it is first used, if only for its length."""

    def __init__(self, config):
        self.config = config

    @functools.cached_property
    def rows(self):
        return batch(0).numpy() * self.config["scale"]

    def __len__(self):
        return len(self.rows)

    def __getitem__(self, index):
        return self.rows[index]


def test_a_dataset_caches_only_what_it_has_made_after_make():
    config, shows = {"scale": 1}, lambda _, x: {"x": x}
    given = {"batch": Caching(config), "batch_size": {0: 8}, "evaluate": shows, "eval_batch": Caching(config)}
    loader = torch.utils.data.DataLoader(Caching(config), 8)
    given["evaluations"] = {"set": Evaluation(shows, Caching(config), 8), "loader": Evaluation(shows, loader)}
    job = built(**hidden_state_jobs.prepared(lambda _: config.update(scale=2), **given))
    for made in job.batch_of_set("set", 0), job.batch_of_set("loader", 0), job.eval_batch(0), job.batch(0):
        np.testing.assert_array_equal(made[""][:], batch(0) * 2)


@pytest.mark.parametrize("wrap", [lambda x: x, lambda x: Examples(x, 8)], ids=["plain", "Examples"])
def test_the_examples_that_identify_a_dataset_are_made_as_a_batch_would(wrap):
    config = {"scale": 1}
    example = functools.cache(lambda _, index: batch(index // 8).numpy()[index % 8] * config["scale"])
    dataset = wrap(type("Dataset", (), {"__len__": lambda _: 32, "__getitem__": example})())
    identify(
        job := built(**hidden_state_jobs.prepared(lambda _: config.update(scale=2), batch=dataset, batch_size=8)), []
    )
    np.testing.assert_array_equal(job.batch(3)[""][:], batch(3) * 2)


def test_generators_go_by_their_states():
    def make():
        model, optimizer = stateful_jobs.make()
        model.state, model.generators = torch.get_rng_state(), [torch.Generator().manual_seed(1) for _ in range(2)]
        torch.rand(3, generator=model.generators[1])
        return model, optimizer

    def draws(model, *_):
        torch.set_rng_state(model.state)
        return {"drawn": torch.stack([torch.rand((), generator=each) for each in (None, *model.generators)])}

    job = built(make=make, step=draws)
    first, second = (x["drawn"] for x in translated(job, initial_state(job), 2).metrics)
    assert first[0] == second[0] and len({*first, *second}) == 5


def test_a_called_function_takes_and_returns_what_a_tokenizer_gives():
    encodings = sharing_jobs.tokenizers.Tokenizer(sharing_jobs.tokenizers.models.BPE()).encode_batch([""])
    given = sharing_jobs.transformers.BatchEncoding({"ids": torch.ones(1)}, encodings)
    assert caller(built())[0](lambda _, inputs: inputs.to("cuda"), given).ids == 1


def test_a_called_function_may_not_draw_in_python():
    with pytest.raises(BadInput, match=r"(?s)changes `random`.*test_python_state.py:\d+"):
        caller(built())[0](lambda model, x: x * random.random(), torch.ones(()))


def test_the_loop_of_an_open_run_cannot_set_a_variable_of_the_step():
    config = {"weight": 1.0, "epoch": 0}
    (job := built(factor=lambda: config["weight"])).frontend.dialect.batch(batch(0), 0)
    config["epoch"] = 1
    job.frontend.dialect.batch(batch(1), 1)
    config["weight"] = 0.5
    with pytest.raises(BadInput, match=r"config\[weight\]"):
        job.frontend.dialect.batch(batch(2), 2)


def test_an_evaluation_after_skipped_steps_does_not_see_what_they_would_have_made():
    evaluate = lambda model, _: {"has_note": hasattr(model, "norm")}
    job = built(**skipping_jobs.hooked(skipping_jobs.notes), evaluate=evaluate, eval_batch=batch)
    states = [translated(job, initial_state(job), steps).tensors for steps in (0, 2, 3, 5)]
    assert [job.evaluate(each, job.eval_batch(1))["has_note"] for each in states] == [False, False, True, True]


def test_a_note_that_outlasts_a_skipped_step_is_saved_with_whether_it_exists():
    states = [initial_state(built(**skipping_jobs.hooked(hook))) for hook in (skipping_jobs.notes, lambda _: None)]
    assert states[0].keys() ^ states[1].keys() == {"kept/model.norm", "kept/after_skipped_steps"}


LATE = """
import torch, meshcut.torch
now = {"seen": 0, "epoch": 0}
def build(mesh):
    step = lambda model, _, x: {"y": model(x) * now["epoch"]}
    batch = lambda n: now.update(seen=now["seen"] + 1, epoch=now["seen"] // 25) or torch.ones(1)
    return meshcut.torch.job(mesh, lambda: (torch.nn.Linear(1, 1), None), step, batch)
"""


@pytest.mark.processes
def test_a_job_file_that_breaks_a_rule_late_is_not_tried_again(tmp_path):
    """A new loader would count from 0, and finish. The code is 1, since 2 would promise that nothing was written."""
    (job := tmp_path / "job.py").write_text(LATE)
    with pytest.raises(meshcut.MeshcutError, match=r"now\[epoch\]") as error:
        meshcut.train(job, mesh={"data": 1}, steps=30, run_dir=tmp_path / "run")
    assert error.value.exit_code == 1
    meshcut.export(tmp_path / "run", kept := tmp_path / "kept.safetensors")
    assert f"step {load_file(kept)['steps'] + 1}:" in str(error.value)


def test_a_step_may_keep_its_last_two_outputs():
    def case():
        def keeps(model, optimizer, x):
            kept["old"] = kept.get("new", output := model(x)).detach()
            kept["new"] = output
            return stateful_jobs.step(model, optimizer, x, 1 + kept["old"].square().mean())

        kept = {}
        return stateful_jobs.job(step=keeps)

    assert_as_eager(case)


@pytest.mark.parametrize("written, read", [("old", "new"), ("new", "old")])
def test_two_kept_tensors_that_share_memory_at_first_may_not_be_written_to(written, read):
    def keeps(model, optimizer, x):
        seen = (kept[written].add_(1).sum() + kept[read].sum()) if kept else x.sum()
        kept["old"] = kept.get("new", output := model(x).detach()).detach()
        kept["new"] = output
        return {"seen": seen}

    kept = {}
    with pytest.raises(BadInput, match=r"(?s)share memory.*test_python_state.py:\d+"):
        initial_state(built(step=keeps))


@pytest.mark.xfail(strict=True, raises=BadInput, reason="The second step could tell one tensor from two with `is`.")
def test_two_variables_may_hold_one_tensor_at_first():
    def case():
        def keeps(model, optimizer, x):
            kept["old"] = kept.get("new", output := model(x).detach())
            kept["new"] = output
            return stateful_jobs.step(model, optimizer, x, 1 + kept["old"].square().mean())

        kept = {}
        return stateful_jobs.job(step=keeps)

    assert_as_eager(case)
