"""Whatever changes a step's arithmetic stops the run at that very step, and whatever does not is allowed."""

import collections
import copy
import ctypes
import functools
import gc
import logging
import os
import signal
import sys
import threading
from types import SimpleNamespace

import numpy as np
import pytest
from safetensors.numpy import load_file

torch = pytest.importorskip("torch")
from torch.utils.checkpoint import checkpoint  # noqa: E402

import meshcut.torch  # noqa: E402
from meshcut import BadInput, Evaluation  # noqa: E402
from meshcut.frontend.torch.symbolic.values import Call  # noqa: E402
from tests.torch import stateful_jobs  # noqa: E402
from tests.torch.eager_loop import initial_state  # noqa: E402
from tests.torch.stateful_jobs import after, batch  # noqa: E402
from tests.torch.test_python_state import built, caller  # noqa: E402

LATE = 40
LIBC = ctypes.CDLL(None)


def first_refused(job):
    for number in range(LATE + 5):
        try:
            job.batch(number)
            job.frontend.confirm_step(number)
        except BadInput:
            return number
    return None


def with_a_late_flag(step, **given):
    """Returns a job whose `step` takes a fourth argument, which is true only for batch `LATE`."""
    now = SimpleNamespace(n=0)
    sets = after(lambda n: setattr(now, "n", n))
    return built(step=lambda *arguments: step(*arguments, now.n == LATE), batch=sets, **given)


def with_extras():
    model, optimizer = stateful_jobs.make()
    model.table, model.count, model.last = torch.ones(2), 0, torch.zeros(2)
    return model, optimizer


BEFORE_THE_UPDATE = {
    "rate": lambda model, optimizer: optimizer.param_groups[0].update(lr=0.01),
    "momentum": lambda model, optimizer: optimizer.param_groups[0].update(momentum=0.5),
    "frozen": lambda model, _: model.bias.requires_grad_(False),
    "hook": lambda model, _: model.bias.register_hook(torch.neg),
    "precision": lambda *_: setattr(torch.backends.cuda.matmul, "fp32_precision", "tf32"),
    "error": lambda *_: 1 / 0,
}
AFTER_THE_UPDATE = {
    "weight": lambda model: model.bias.data.zero_(),
    "data": lambda model: setattr(model.bias, "data", model.last),
    "constant": lambda model: model.table.zero_(),
    "counter": lambda model: setattr(model, "count", 0),
    "kept_tensor": lambda model: setattr(model, "last", model.table),
    "dropped_tensor": lambda model: setattr(model, "last", None),
    "check": lambda model: torch._assert_async(model.bias.sum() > 0),
}


@pytest.mark.parametrize("name", [None, *BEFORE_THE_UPDATE, *AFTER_THE_UPDATE])
def test_a_late_step_that_does_anything_else_is_the_first_to_be_refused(name, request):
    def step(model, optimizer, x, is_late):
        if is_late and name in BEFORE_THE_UPDATE:
            BEFORE_THE_UPDATE[name](model, optimizer)
        metrics = stateful_jobs.step(model, optimizer, x, (model.table + model.last).sum() * 0.9**model.count)
        model.count, model.last = model.count + 1, model.bias.detach() * 2
        if is_late and name in AFTER_THE_UPDATE:
            AFTER_THE_UPDATE[name](model)
        return metrics

    matmul = torch.backends.cuda.matmul
    request.addfinalizer(functools.partial(setattr, matmul, "fp32_precision", matmul.fp32_precision))
    assert first_refused(with_a_late_flag(step, make=with_extras)) == (LATE if name else None)


@pytest.mark.parametrize("use_reentrant", [False, True])
def test_a_recomputation_with_dropout_is_followed(use_reentrant):
    def step(model, optimizer, x, is_late):
        layer = lambda x: torch.nn.functional.dropout(model(x).tanh(), 0.2 if is_late else 0.1).repeat(1, 2)
        x = x.requires_grad_() * 2
        for _ in range(2):
            x = checkpoint(layer, x, use_reentrant=use_reentrant)
        return stateful_jobs.step(model, optimizer, x)

    assert first_refused(with_a_late_flag(step)) == LATE


def test_a_result_of_an_earlier_step_is_not_taken_for_the_same_formula_of_this_one():
    def step(model, optimizer, x, is_late):
        doubled = cache[0] if cache else x * 2
        cache.extend([doubled] * is_late)
        return stateful_jobs.step(model, optimizer, doubled)

    cache = []
    assert first_refused(with_a_late_flag(step)) == LATE


def test_a_step_that_sets_a_flag_for_the_next_is_itself_refused():
    def step(model, optimizer, x, is_late):
        metrics = stateful_jobs.step(model, optimizer, x, 1 + stage.is_second)
        stage.is_second |= is_late
        return metrics

    stage = SimpleNamespace(is_second=False)
    assert first_refused(with_a_late_flag(step)) == LATE


def with_sources(step):
    return built(step=step, batch=lambda n: {"x": batch(n), "source": {10: "code", LATE: "maths"}.get(n, "web")})


@pytest.mark.parametrize("reader", ["web", "code", "maths"])
def test_a_step_that_sets_a_flag_from_a_text_is_refused_before_a_resume_can_forget_it(reader):
    def step(model, optimizer, given):
        metrics = stateful_jobs.step(model, optimizer, given["x"], 1 + (given["source"] == reader and seen.code == 1))
        if given["source"] == "code":
            seen.code = True
        return metrics

    seen = SimpleNamespace(code=False)
    assert first_refused(with_sources(step)) == 10


@pytest.mark.parametrize("holder", ["model", "config", "group"])
def test_a_flag_is_refused_although_only_its_presence_is_read_or_a_library_holds_it(holder):
    def step(model, optimizer, given):
        held = {"model": vars(model), "config": vars(config), "group": optimizer.param_groups[0]}[holder]
        metrics = stateful_jobs.step(model, optimizer, given["x"], 1 + (given["source"] == "maths" and "code" in held))
        if given["source"] == "code":
            held["code"] = True
        return metrics

    config = pytest.importorskip("transformers").GPT2Config()
    assert first_refused(with_sources(step)) == 10


def after_code(last, second):
    """Returns a job whose batch 3 is code. Only a step on maths asks whether the batch before it was."""

    def step(model, optimizer, given):
        metrics = stateful_jobs.step(model, optimizer, given["x"], 1 + (given["source"] == "maths" and last.was_code))
        last.was_code = given["source"] == "code"
        return metrics

    return built(step=step, batch=lambda n: {"x": batch(n), "source": {3: "code", 4: second}.get(n, "web")})


@pytest.mark.processes
def test_a_resume_does_not_forget_a_flag_about_the_last_batch(tmp_path):
    def train(second, steps):
        meshcut.train(after_code(SimpleNamespace(was_code=False), second), steps=steps, run_dir=tmp_path)

    train("maths", 4)
    with pytest.raises(BadInput, match=r"something else for batch\(4\)"):
        train("maths", 5)
    train("web", 5)


def test_only_a_step_that_may_leave_a_note_has_a_resume_make_its_batch_again():
    flagging = after_code(SimpleNamespace(was_code=False), "web")
    plain = with_sources(lambda model, optimizer, given: stateful_jobs.step(model, optimizer, given["x"]))
    assert flagging.frontend.may_leave_notes(5) and not plain.frontend.may_leave_notes(10)
    for number in (3, 5):
        flagging.batch(number)
        assert flagging.frontend.may_leave_notes(number) == (number == 3)


REPLACEMENTS = {
    "module": lambda model: setattr(model, "copy", copy.deepcopy(model.copy)),
    "buffer": lambda model: setattr(model, "spare", model.bias.detach().clone()),
}


@pytest.mark.parametrize("name", REPLACEMENTS)
def test_a_late_step_that_replaces_what_no_step_reads_is_refused(name):
    def make():
        model, optimizer = stateful_jobs.make()
        model.copy = stateful_jobs.net().requires_grad_(False)
        model.register_buffer("spare", torch.zeros(2))
        return model, optimizer

    def step(model, optimizer, x, is_late):
        if is_late:
            REPLACEMENTS[name](model)
        return stateful_jobs.step(model, optimizer, x)

    assert first_refused(with_a_late_flag(step, make=make)) == LATE


def test_another_thread_may_change_a_variable_during_a_step(tmp_path):
    def step(model, optimizer, given):
        if given["source"] == "code" and seek(file, 1, os.SEEK_CUR) == 1:
            (thread := threading.Thread(target=setattr, args=(status, "text", "busy"))).start()
            thread.join()
        return stateful_jobs.step(model, optimizer, given["x"])

    file, status = os.open(tmp_path / "calls", os.O_CREAT | os.O_RDWR), SimpleNamespace(text="idle")
    seek = LIBC.lseek
    assert first_refused(with_sources(step)) is None and status.text == "busy"
    os.close(file)


def test_ctrl_c_waits_for_the_end_of_a_check(tmp_path):
    def step(model, optimizer, x, is_late):
        metrics = stateful_jobs.step(model, optimizer, x)
        if is_late:
            signal.raise_signal(signal.SIGINT)
            os.write(file, b"went on")
        return metrics

    file, job = os.open(tmp_path / "progress", os.O_CREAT | os.O_RDWR), with_a_late_flag(step)
    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            first_refused(job)
    finally:
        signal.signal(signal.SIGINT, earlier)
    assert os.pread(file, 99, 0) == b"went on"
    os.close(file)
    job.frontend.confirm_step(LATE + 1)


def test_a_step_may_show_a_text_on_a_progress_bar():
    def step(model, optimizer, given):
        bar.set_description(given["source"])
        return stateful_jobs.step(model, optimizer, given["x"])

    with open(os.devnull, "w") as sink, pytest.importorskip("tqdm").tqdm(file=sink, bar_format="{desc}") as bar:
        assert first_refused(with_sources(step)) is None


def test_a_step_may_note_a_text_that_it_never_reads():
    def step(model, optimizer, given):
        noted.source = given["source"]
        return stateful_jobs.step(model, optimizer, given["x"])

    noted = SimpleNamespace(source="web")
    assert first_refused(with_sources(step)) is None


@pytest.mark.parametrize(
    "held, note",
    [
        (lambda: collections.deque(["web"], maxlen=1), lambda held, source: held[0] != source and held.append(source)),
        (lambda: {"web"}, lambda held, source: held.add(source)),
        (lambda: {"code": 1}, lambda held, source: held.pop(source, None)),
    ],
)
def test_a_step_that_alters_a_container_for_a_late_batch_is_refused(held, note):
    def step(model, optimizer, given):
        note(container, given["source"])
        return stateful_jobs.step(model, optimizer, given["x"])

    container = held()
    assert first_refused(with_sources(step)) == 10


def test_an_evaluation_that_reads_a_scheduled_setting_is_refused_before_training():
    made = []
    given = {"evaluate": lambda model, x: {"mean": x.mean() * made[1].param_groups[0]["lr"]}, "eval_batch": batch}
    halving = lambda optimizer: torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    job = built(make=lambda: made.extend(stateful_jobs.make()) or tuple(made), schedule=halving, **given)
    with pytest.raises(BadInput, match=r'(?s)"0/lr", which the schedule gives only to the step.*test_tape.py:\d+'):
        initial_state(job)


def test_a_step_may_take_a_tensor_from_a_cached_function():
    mask = functools.lru_cache(lambda size: torch.ones(size, size).tril())
    job = built(step=lambda model, optimizer, x: stateful_jobs.step(model, optimizer, x @ mask(4)))
    initial_state(job)
    assert first_refused(job) is None


def test_a_hook_that_batch_adds_to_a_weight_is_refused():
    made = []
    hooks = after(lambda n: n == LATE and made[0].weight.register_hook(torch.neg))
    assert first_refused(built(make=lambda: made.extend(stateful_jobs.make()) or tuple(made), batch=hooks)) == LATE


def test_a_compiled_variable_is_watched_at_every_step(tmp_path):
    file = os.open(tmp_path / "position", os.O_CREAT | os.O_RDWR)
    moves = after(lambda n: LIBC.lseek(file, n, os.SEEK_SET))
    assert first_refused(built(factor=lambda: 1 + (LIBC.lseek(file, 0, os.SEEK_CUR) == LATE), batch=moves)) == LATE


def test_a_counter_that_no_snapshot_finds_is_counted_on(tmp_path):
    """The recordings call the step too, so the run stops a little early."""
    file = os.open(tmp_path / "position", os.O_CREAT | os.O_RDWR)
    assert LATE - 5 < first_refused(built(factor=lambda: 1 + (LIBC.lseek(file, 1, os.SEEK_CUR) == LATE))) < LATE


def test_rows_that_are_loaded_late_count_for_their_own_step():
    now = SimpleNamespace(weight=1)
    read = lambda _, index: setattr(now, "weight", 1 + (index >= 8 * LATE)) or batch(0)[0]
    dataset = type("Dataset", (), {"__len__": lambda _: 999, "__getitem__": read})()
    (job := built(factor=lambda: now.weight, batch=dataset, batch_size=8)).batch(LATE)[""][:]
    with pytest.raises(BadInput, match=r"now\.weight"):
        job.frontend.confirm_step(LATE)


def test_a_step_may_not_read_a_count_of_the_calls_of_batch():
    seen = {"calls": 0}
    counts = after(lambda _: seen.update(calls=seen["calls"] + 1))
    with pytest.raises(BadInput, match=r"(?s)counts its calls.*seen\[calls\].*test_tape.py:\d+"):
        initial_state(built(factor=lambda: 1 + (seen["calls"] > 5000), batch=counts))


def test_a_generator_that_batch_seeds_for_the_step_is_refused():
    shared = torch.Generator()
    with pytest.raises(BadInput, match="computes something else"):
        initial_state(built(factor=lambda: torch.rand((), generator=shared), batch=after(shared.manual_seed)))


def test_an_evaluation_is_confirmed_for_each_of_its_batches():
    batches = [{"x": batch(0), "name": f"row {n}", "task": "qa" if n != 5 else "nli"} for n in range(7)]
    evaluate = lambda model, given: {"mean": model(given["x"]).mean() * len(given["task"])}
    (job := built(evaluations={"all": Evaluation(evaluate, batches)})).batch_of_set("all", 4)
    with pytest.raises(BadInput, match=r"batch\(5\)"):
        job.batch_of_set("all", 5)


def test_an_evaluation_that_reads_what_batch_sets_is_refused_before_training():
    now = SimpleNamespace(n=0)
    given = {"evaluate": lambda *_: {"step": now.n}, "eval_batch": batch}
    with pytest.raises(BadInput, match=r"now\.n"):
        initial_state(built(batch=after(lambda n: setattr(now, "n", n)), **given))


OF_THE_LOOP = {
    "frozen": lambda model, _: model.weight.requires_grad_(False),
    "loaded": lambda model, _: model.load_state_dict({name: x * 0 for name, x in model.state_dict().items()}),
    "hook": lambda model, _: model.weight.register_hook(torch.neg),
    "new_weight": lambda model, _: setattr(model, "weight", torch.nn.Parameter(model.weight.detach() * 2)),
    "no_bias": lambda model, _: setattr(model, "bias", None),
    "gradient": lambda model, _: setattr(model.weight, "grad", torch.ones_like(model.weight)),
    "fewer_trained": lambda _, optimizer: optimizer.param_groups[0]["params"].pop(),
    "more_trained": lambda model, optimizer: optimizer.param_groups[0]["params"].append(model.bias),
    "moment": lambda model, optimizer: optimizer.state[model.bias].update(exp_avg=torch.zeros_like(model.bias)),
}


def assert_refused_in_an_open_loop(change):
    model = stateful_jobs.net()
    optimizer = torch.optim.Adam(model.parameters())
    (job := built(make=lambda: (model, optimizer))).frontend.dialect.batch(batch(0), 0)
    change(model, optimizer)
    with pytest.raises(BadInput, match="outside make"):
        job.frontend.dialect.batch(batch(1), 1)


@pytest.mark.parametrize("name", OF_THE_LOOP)
def test_a_loop_may_not_change_a_model_from_outside_make(name):
    assert_refused_in_an_open_loop(OF_THE_LOOP[name])


def test_a_loop_may_use_a_model_from_outside_make():
    model = stateful_jobs.net()
    optimizer = torch.optim.Adam(model.parameters())
    job = built(make=lambda: (model, optimizer), schedule=lambda x: torch.optim.lr_scheduler.StepLR(x, 2))
    with job.frontend.dialect.opened():
        for number in range(5):
            assert job.frontend.dialect.batch(batch(number), number)
            model.output, model.saved = model.eval()(batch(number)), optimizer.state_dict()
            model.train()


RESETS = {
    "optimizer": lambda it: it.optimizer.state.clear(),
    "one parameter": lambda it: it.optimizer.state.pop(it.model.bias, None),
    "each moment": lambda it: [each["exp_avg"].zero_() for each in it.optimizer.state.values()],
    "new state": lambda it: setattr(it.optimizer, "state", collections.defaultdict(dict)),
    "loaded": lambda it: it.optimizer.load_state_dict(it.saved),
    "gradients": lambda it: it.optimizer.zero_grad(),
    "zeroed gradients": lambda it: it.model.zero_grad(set_to_none=False),
    "attribute": lambda it: setattr(it.model, "hidden", None),
    "counter": lambda it: it.counts.update(steps=0),
    "cache": lambda it: it.cache.clear(),
}


def with_state_outside_make():
    it = SimpleNamespace(model=stateful_jobs.net(), counts={"steps": 0}, cache={}, log={})
    it.optimizer, it.model.hidden = torch.optim.Adam(it.model.parameters()), None
    it.saved = it.optimizer.state_dict()

    def step(model, optimizer, x):
        y = model(x).mean() + (0 if model.hidden is None else model.hidden) + it.cache.get("y", 0)
        (y * 0.9 ** it.counts["steps"]).backward()
        optimizer.step()
        model.hidden, it.cache["y"], it.log["y"] = y.detach() / 2, y.detach() / 3, y.detach() / 4
        it.counts["steps"] += 1
        return {}

    return it, built(make=lambda: (it.model, it.optimizer), step=step).frontend.dialect


@pytest.mark.parametrize("name", RESETS)
def test_a_loop_may_not_clear_the_state_that_the_steps_keep(name):
    it, dialect = with_state_outside_make()
    with dialect.opened():
        dialect.batch(batch(0), 0)
        with pytest.raises(BadInput, match="outside make"):
            RESETS[name](it)
            dialect.batch(batch(1), 1)


def test_a_loop_may_clear_a_log_and_has_its_own_objects_back_after_the_run():
    it, dialect = with_state_outside_make()
    with dialect.opened():
        for number in range(3):
            assert dialect.batch(batch(number), number)
            it.log.clear()
    assert not (it.optimizer.state or it.cache or it.counts["steps"]) and it.model.hidden is it.model.bias.grad is None


def test_a_pure_job_is_checked_only_at_its_start():
    now = SimpleNamespace(n=0)
    given = {"batch": after(lambda n: setattr(now, "n", n)), "pure": True}
    assert first_refused(built(factor=lambda: 1 + (now.n == LATE), **given)) is None
    assert first_refused(built(factor=lambda: 1 + now.n, **given)) == 1


def test_a_called_function_sees_a_compiled_variable(tmp_path):
    file, call = os.open(tmp_path / "position", os.O_CREAT | os.O_RDWR), caller(built())[0]
    function = lambda _, x: x * LIBC.lseek(file, 0, os.SEEK_CUR)
    assert [LIBC.lseek(file, n, os.SEEK_SET) and call(function, torch.ones(())) for n in (1, 2, 1)] == [1, 2, 1]


def test_only_other_threads_print_and_log_during_a_rerun(capsys, caplog):
    def factor():
        print("own")
        logging.getLogger(__name__).warning("own")
        (thread := threading.Thread(target=sys.stdout.write, args=["other"])).start()
        return thread.join() or 1

    (job := built(factor=factor)).batch(0)
    capsys.readouterr(), caplog.clear()
    job.frontend.confirm_step(0)
    assert (capsys.readouterr().out, caplog.text) == ("other", "")


def test_a_long_run_keeps_no_more_calls_than_a_short_one():
    now = SimpleNamespace(n=0)
    job = built(factor=lambda: [torch.tensor(now.n) * 2, 1][1], batch=after(lambda n: setattr(now, "n", n)))
    counts = []
    for steps in (range(5), range(5, 30)):
        [job.frontend.confirm_step(number) for number in steps]
        gc.collect()
        counts.append(sum(type(each) is Call for each in gc.get_objects()))
    assert counts[1] <= counts[0]


STALE = """
import torch, meshcut.torch
def build(mesh):
    now = {}
    step = lambda model, _, x: {"y": model(x) * (1 + (now["n"] >= 12))}
    batch = lambda n: now.update(n=n) or torch.ones(1)
    return meshcut.torch.job(mesh, lambda: (torch.nn.Linear(1, 1), None), step, batch)
"""


@pytest.mark.processes
@pytest.mark.parametrize("way", ["file", "object", "open"])
def test_every_way_to_train_commits_exactly_the_steps_before_a_change(way, tmp_path):
    (job := tmp_path / "job.py").write_text(STALE)
    if way != "file":
        exec(compile(STALE, job, "exec"), variables := {})
        job = variables["build"]({"data": 1})
    with pytest.raises(meshcut.MeshcutError, match=r"batch\(12\).*now\[n\]"):
        if way == "open":
            with meshcut.open(job, run_dir=tmp_path / "run") as run:
                for number in range(20):
                    run.step()
                    number == 11 and run.commit()
        else:
            meshcut.train(job, mesh={"data": 1}, steps=20, run_dir=tmp_path / "run")
    meshcut.export(tmp_path / "run", kept := tmp_path / "kept.safetensors")
    assert load_file(kept)["steps"] == np.int32(12)


@pytest.mark.parametrize("read", [lambda it: it.get_last_lr()[0], lambda it: it.optimizer.param_groups[0]["lr"]])
def test_a_batch_that_reads_the_schedule_is_refused_before_training(read):
    def schedule(optimizer):
        held.scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        return held.scheduler

    held = SimpleNamespace()
    with pytest.raises(BadInput, match=r"(?s)`batch` reads .*gives only to the step.*test_tape.py:\d+"):
        initial_state(built(schedule=schedule, batch=lambda n: batch(n) * read(held.scheduler)))
