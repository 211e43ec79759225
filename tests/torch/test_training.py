"""Optimizers, schedulers and state of every kind give what eager PyTorch gives, or are refused with the user's line."""

import copy
import dataclasses
import inspect
import itertools
import math
import random
import time
from functools import partial

import jax
import numpy as np
import pytest

torch = pytest.importorskip("torch")
from torch import nn, optim  # noqa: E402
from torch.optim import lr_scheduler  # noqa: E402

import meshcut.torch  # noqa: E402
from meshcut import BadInput  # noqa: E402
from tests.torch.eager_loop import assert_matches_eager, initial_state, translated  # noqa: E402


def network():
    return nn.Sequential(nn.Linear(5, 7, bias=False), nn.BatchNorm1d(7), nn.Tanh(), nn.Linear(7, 3))


def making(optimizer=partial(optim.SGD, lr=0.1), model=network):
    def make():
        made = model()
        return made, optimizer(made.parameters())

    return make


def batch(n):
    generator = np.random.default_rng(n)
    return {"x": generator.normal(size=(10, 5)).astype(np.float32), "y": generator.integers(0, 3, 10)}


def loss_of(model, batch):
    return nn.functional.cross_entropy(model(batch["x"]), batch["y"])


def step(model, optimizer, batch):
    loss = loss_of(model, batch)
    loss.backward()
    norm = nn.utils.clip_grad_norm_(model.parameters(), 0.5)
    optimizer.step()
    optimizer.zero_grad()
    return {"loss": loss.item(), "norm": norm, "lr": optimizer.param_groups[0]["lr"]}


class CountsInPython(optim.Optimizer):
    """Adam as people write it, with a Python integer for the step, and with a copy of the first weights."""

    def __init__(self, params):
        super().__init__(params, {"lr": 0.01})

    @torch.no_grad()
    def step(self):
        for p in self.param_groups[0]["params"]:
            if not (state := self.state[p]):
                state.update(step=0, mean=torch.zeros_like(p), square=torch.full_like(p, 1e-3), first=p.clone())
            state["step"] += 1
            state["mean"].lerp_(p.grad + 0.1 * (p - state["first"]), 0.1)
            state["square"].mul_(0.99).addcmul_(p.grad, p.grad, value=0.01)
            size = self.param_groups[0]["lr"] * math.sqrt(1 - 0.99 ** state["step"]) / (1 - 0.9 ** state["step"])
            p.addcdiv_(state["mean"], state["square"].sqrt(), value=-size)


def in_groups(parameters):
    first, *others = parameters
    return optim.AdamW([{"params": [first], "lr": 0.03, "weight_decay": 0}, {"params": others}], lr=0.01)


OPTIMIZERS = {
    "dampening": partial(optim.SGD, lr=0.1, momentum=0.9, dampening=0.5, weight_decay=0.01),
    "nesterov": partial(optim.SGD, lr=0.1, momentum=0.9, nesterov=True),
    "amsgrad": partial(optim.Adam, lr=0.01, amsgrad=True, weight_decay=0.1),
    "fused": partial(optim.AdamW, lr=0.01, fused=True),
    "foreach": partial(optim.AdamW, lr=0.01, foreach=True),
    "groups": in_groups,
    "RMSprop": partial(optim.RMSprop, momentum=0.5, centered=True),
    "Adagrad": partial(optim.Adagrad, lr_decay=0.1, initial_accumulator_value=0.1),
    "own": CountsInPython,
    **{name: getattr(optim, name) for name in ("Adadelta", "Adamax", "NAdam", "RAdam", "ASGD", "Rprop", "Adafactor")},
}


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_an_optimizer_matches_eager_from_its_first_step_on(name):
    assert_matches_eager(making(OPTIMIZERS[name]), step, batch, steps=8)


def warm_up_then_cosine(optimizer):
    parts = [lr_scheduler.LinearLR(optimizer, 0.1, total_iters=3), lr_scheduler.CosineAnnealingLR(optimizer, 9)]
    return lr_scheduler.SequentialLR(optimizer, parts, [3])


SCHEDULES = {
    "one cycle": lambda optimizer: lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=9),
    "from zero": lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda n: min(n / 4, 1)),
    "sequence": warm_up_then_cosine,
}


@pytest.mark.parametrize("optimizer", ["dampening", "groups"])
@pytest.mark.parametrize("schedule", SCHEDULES)
def test_a_schedule_matches_eager(schedule, optimizer):
    assert_matches_eager(making(OPTIMIZERS[optimizer]), step, batch, SCHEDULES[schedule], steps=8)


@pytest.mark.parametrize("schedule", SCHEDULES)
def test_a_schedule_gives_the_same_values_in_any_order(schedule):
    def rates(steps):
        job = meshcut.torch.job({"data": 1}, making(in_groups), step, batch, SCHEDULES[schedule])
        return {n: {name: x for name, x in job.batch(n).items() if name not in ("x", "y")} for n in steps}

    assert rates([7, 2, 8, 0, 5, 1, 3, 4, 6]) == rates(range(9))


def test_a_schedule_without_memory_jumps_to_a_late_step(capsys):
    schedule = lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda n: print(n) or 1 / (n + 1))
    job = meshcut.torch.job({"data": 1}, making(), step, batch, schedule)
    job.batch(0)
    capsys.readouterr()
    assert job.batch(999_999)["_schedule/0/lr"] == pytest.approx(1e-7)
    assert capsys.readouterr().out == "999999\n"


def test_adam_needs_no_special_first_step():
    job = meshcut.torch.job({"data": 1}, making(optim.AdamW), step, batch)
    state = initial_state(job)
    restarted = translated(job, state, 3).tensors | {"steps": state["steps"]}
    continued = restarted | {"steps": state["steps"] + 3}
    one, other = (translated(job, each, 1).tensors["params/0.weight"] for each in (restarted, continued))
    np.testing.assert_array_equal(one, other)


def never_zeroes(model, optimizer, batch):
    loss_of(model, batch).backward()
    optimizer.step()
    return {}


def zeroes_first(model, optimizer, batch):
    optimizer.zero_grad(set_to_none=False)
    return never_zeroes(model, optimizer, batch)


def remembers(model, optimizer, batch):
    model.calls = getattr(model, "calls", 0) + 1
    model.last_output = output = model(batch["x"])
    loss = output.square().mean() * 0.9**model.calls
    if hasattr(model, "previous"):
        loss = loss + (output - model.previous).abs().mean()
    model.previous = output.detach().tanh()
    model.smoothed = 0.9 * getattr(model, "smoothed", 1.0) + 0.1 * loss.item()
    loss.backward()
    optimizer.step()
    optimizer.zero_grad()
    return {"smoothed": model.smoothed, "calls": model.calls}


def sets_its_own_rate(model, optimizer, batch):
    optimizer.param_groups[0]["lr"] *= 0.8
    model[1].eval()
    return step(model, optimizer, batch)


def with_a_closure(model, optimizer, batch):
    def closure():
        optimizer.zero_grad()
        (loss := loss_of(model, batch)).backward()
        return loss

    return {"loss": optimizer.step(closure)}


@pytest.mark.parametrize("step", [never_zeroes, zeroes_first, remembers, sets_its_own_rate, with_a_closure])
def test_state_outside_the_buffers_matches_eager(step):
    assert_matches_eager(making(), step, batch)


def test_only_what_a_later_step_reads_is_saved():
    def leaves(step):
        return set(jax.eval_shape(meshcut.torch.job({"data": 1}, making(), step, batch).init, jax.random.key(0)))

    assert "grads/0.weight" in leaves(never_zeroes) - leaves(zeroes_first)
    assert leaves(remembers) >= {"kept/model.previous"} and "kept/model.last_output" not in leaves(remembers)


average, tokens_seen = None, 0


def make_with_globals():
    global average, tokens_seen
    model = network()
    average, tokens_seen = copy.deepcopy(model[3]).requires_grad_(False), 0
    return model, optim.SGD(model.parameters(), 0.1)


def step_with_globals(model, optimizer, batch):
    global tokens_seen
    tokens_seen += 1_000_000_007
    metrics = step(model, optimizer, batch)
    average.bias.lerp_(model[3].bias.detach(), 0.1)
    return metrics | {"average": average.bias - average.bias.detach().clone().zero_(), "seen": tokens_seen % 1009}


def test_globals_are_carried_from_step_to_step_and_left_as_they_were():
    job = meshcut.torch.job({"data": 1}, make_with_globals, step_with_globals, batch)
    state = initial_state(job)
    trained = translated(job, state, 6)
    assert (average, tokens_seen) == (None, 0)
    assert trained.metrics[-1]["seen"] == 6 * 1_000_000_007 % 1009
    assert not np.allclose(trained.metrics[-1]["average"], trained.metrics[0]["average"])


class Tied(nn.Module):
    def __init__(self):
        super().__init__()
        self.encode, self.again, self.frozen = nn.Linear(5, 5), nn.Linear(5, 5), nn.Linear(5, 3).requires_grad_(False)
        self.again.weight = self.encode.weight
        self.unused = nn.Parameter(torch.ones(2))
        self.first_row = self.encode.weight.detach()[0]

    def forward(self, x):
        return self.frozen(self.again(self.encode(x).relu()) * self.first_row)


def test_tied_frozen_unused_and_viewed_parameters_match_eager():
    assert_matches_eager(making(partial(optim.AdamW, lr=0.01), Tied), step, batch)


counter, history, flags, table = 0, [], {"odd": False}, np.zeros(2)
ticks, generator, outside = itertools.count(), np.random.default_rng(0), torch.zeros(())


def every_hundredth():
    global counter
    counter += 1
    if counter % 100 == 0:  # refused
        history.append(1)
    return 1


def draws():
    return 2 if random.random() < 1e-6 else 1  # refused


def draws_with_numpy():
    return 2 if generator.random() < 1e-6 else 1  # refused


def appends():
    history.append(1)  # refused
    return 2 if len(history) > 50 else 1


def toggles():
    flags["odd"] = not flags["odd"]  # refused
    return 1


def iterates():
    return 2 if next(ticks) > 50 else 1  # refused


def writes_an_array():
    table[0] += 1  # refused
    return 2 if table[0] > 50 else 1


def writes_a_real_tensor():
    outside.add_(1)
    return [1, 2][int(outside) // 50]  # refused


def reads_the_clock():
    return 2 if time.time() > 1e12 else 1  # refused


def keeps_a_default(seen=[]):  # noqa: B006
    seen.append(0)  # refused
    return 1


@pytest.mark.parametrize(
    "scale",
    [
        *(every_hundredth, draws, draws_with_numpy, appends, toggles, iterates, writes_an_array),
        *(writes_a_real_tensor, reads_the_clock, keeps_a_default),
    ],
)
def test_what_would_change_a_later_step_is_refused_with_its_line(scale):
    def scaled(model, optimizer, batch):
        (loss_of(model, batch) * scale()).backward()
        optimizer.step()
        return {}

    lines, first = inspect.getsourcelines(scale)
    line = first + next(index for index, text in enumerate(lines) if "# refused" in text)
    with pytest.raises(BadInput, match=f"test_training.py:{line}"):
        initial_state(meshcut.torch.job({"data": 1}, making(), scaled, batch))


def test_a_schedule_that_needs_the_loss_is_refused():
    with pytest.raises(BadInput, match=r"test_training.py:\d+ is a ReduceLROnPlateau"):
        initial_state(
            meshcut.torch.job({"data": 1}, making(), step, batch, lambda o: lr_scheduler.ReduceLROnPlateau(o))
        )


def test_a_model_that_is_made_outside_make_trains_and_is_left_as_it_was():
    outside = network()
    before = copy.deepcopy(outside.state_dict())
    assert_matches_eager(making(model=lambda: copy.deepcopy(outside)), step, batch)
    job = meshcut.torch.job({"data": 2}, making(model=lambda: outside), step, batch)
    np.testing.assert_array_equal(initial_state(job)["params/0.weight"], before["0.weight"])
    assert meshcut.check(job, steps=2, virtual=True, force_rewrites=False)
    torch.testing.assert_close(outside.state_dict(), before, rtol=0, atol=0)


def test_a_branch_on_a_counter_is_fine_if_only_the_first_step_differs():
    def make():
        online = network()
        average = optim.swa_utils.AveragedModel(online, multi_avg_fn=optim.swa_utils.get_ema_multi_avg_fn(0.9))
        model, optimizer = nn.ModuleDict({"online": online, "average": average}), optim.AdamW(online.parameters())
        model.scheduler = lr_scheduler.ExponentialLR(optimizer, 0.9)
        model.register_buffer("is_scaled", torch.tensor(False))
        return model, optimizer

    def averages(model, optimizer, batch):
        if not model.is_scaled:
            model.online[3].weight.data /= batch["x"].std()
            model.is_scaled.fill_(True)
        metrics = step(model.online, optimizer, batch)
        model.average.update_parameters(model.online)
        model.scheduler.step()
        return metrics | {"norm": float(metrics["norm"]), "right": int((batch["y"] == 0).sum())}

    assert_matches_eager(make, averages, batch)


def test_a_branch_on_a_buffer_is_refused_with_the_step_at_which_it_turns():
    def late(model, optimizer, batch):
        metrics = step(model, optimizer, batch)
        return metrics | {"loss": metrics["loss"] * len("ab" if model[1].num_batches_tracked > 500_000 else "a")}

    with pytest.raises(BadInput, match="in step 500001 than in step 500000"):
        initial_state(meshcut.torch.job({"data": 1}, making(), late, batch))


@dataclasses.dataclass
class Pair:
    x: torch.Tensor
    y: torch.Tensor
    task: str


def test_a_batch_keeps_its_form_and_its_dtypes():
    def pairs(n):
        return [Pair(torch.ones(10, 5, dtype=torch.bfloat16), torch.arange(10) % 3 + n * 2**40, "sort")]

    def looks(model, optimizer, batch):
        [pair] = batch
        assert (pair.x.dtype, pair.y.dtype, pair.task) == (torch.bfloat16, torch.int64, "sort")
        return step(model, optimizer, {"x": pair.x.float(), "y": pair.y})

    job = meshcut.torch.job({"data": 1}, making(), looks, pairs)
    translated(job, initial_state(job), 1)
    with pytest.raises(BadInput, match='1099511627776 at "0/y"'):
        job.batch(1)


def test_a_dataset_is_batched_in_order_and_its_augmentations_are_repeatable():
    class Noisy(torch.utils.data.Dataset):
        def __len__(self):
            return 25

        def __getitem__(self, index):
            return {"x": torch.randn(5) + random.random(), "y": index % 3}

    job = meshcut.torch.job({"data": 1}, making(), step, Noisy(), batch_size=10)
    np.testing.assert_array_equal(job.batch(2)["y"], np.r_[20:25, 0:5] % 3)
    np.testing.assert_array_equal(job.batch(2)["x"], job.batch(2)["x"])
    assert np.isfinite(translated(job, initial_state(job), 2).metrics[-1]["loss"])


def test_evaluation_is_in_eval_mode_and_leaves_training_as_it_was():
    evaluate = lambda model, batch: {"mean": model[:2](batch["x"]).mean(0)}
    assert_matches_eager(making(), step, batch, evaluate=evaluate, eval_batch=batch)
    job = meshcut.torch.job({"data": 1}, making(), step, batch, evaluate=evaluate, eval_batch=batch)
    state = initial_state(job)
    want = (batch(0)["x"] @ state["params/0.weight"].T).mean(0)
    np.testing.assert_allclose(job.evaluate(state, job.eval_batch(0))["mean"], want, rtol=1e-4)


@pytest.mark.parametrize(("factor", "total"), [(1, int(batch(0)["y"].sum())), (2**32 + 1, -(2**31))])
def test_an_evaluations_integer_never_wraps(factor, total, capsys):
    evaluate = lambda model, batch: {"total": (batch["y"] * factor).sum()}
    job = meshcut.torch.job({"data": 1}, making(), step, batch, evaluate=evaluate, eval_batch=batch)
    assert job.evaluate(initial_state(job), job.eval_batch(0))["total"] == total
    jax.effects_barrier()
    assert ("more than 32 bits" in capsys.readouterr().out) == (total < 0)


def test_each_pass_over_a_shuffled_dataset_takes_every_example_once():
    job = meshcut.torch.job({"data": 1}, making(), lambda *_: {}, torch.arange(20), batch_size=20, shuffle=True)
    first, second = (np.asarray(job.batch(n)[""]).tolist() for n in range(2))
    assert first != second and sorted(first) == sorted(second) == list(range(20))


def test_the_users_own_generators_draw_anew_in_each_step():
    def make():
        model, optimizer = making()()
        model.generators = [torch.Generator().manual_seed(seed) for seed in (1, 1, 2)]
        return model, optimizer

    def draws(model, optimizer, batch):
        return {"drawn": torch.stack([torch.rand((), generator=each) for each in (*model.generators, None)])}

    job = meshcut.torch.job({"data": 1}, make, draws, batch)
    drawn = np.array([each["drawn"] for each in translated(job, initial_state(job), 3).metrics])
    assert (drawn[:, 0] == drawn[:, 1]).all() and len(np.unique(drawn)) == 9


def test_a_variable_that_the_batch_or_the_schedule_sets_is_refused():
    shared = {"step": 0, "scheduler": None}

    def tells(n):
        shared["step"] = n
        return batch(n)

    def schedule(optimizer):
        shared["scheduler"] = lr_scheduler.StepLR(optimizer, 2)
        return shared["scheduler"]

    def listens(model, optimizer, batch):
        return step(model, optimizer, batch) | {
            "step": shared["step"],
            "last": getattr(shared["scheduler"], "last_epoch", 0),
        }

    with pytest.raises(BadInput, match=r"batch\(1\).* reads `shared\[step\]`"):
        initial_state(meshcut.torch.job({"data": 1}, making(), listens, tells))
    with pytest.raises(BadInput, match=r"batch\(1\).* reads `shared\[scheduler\].last_epoch`"):
        initial_state(meshcut.torch.job({"data": 1}, making(), listens, batch, schedule))


def test_an_error_that_eager_pytorch_would_raise_puts_a_nan_in_the_state():
    job = meshcut.torch.job({"data": 1}, making(), step, lambda n: batch(n) | {"y": np.full(10, n)})
    for steps, is_nan in ((3, False), (4, True)):
        state = translated(job, initial_state(job), steps).tensors
        assert any(np.isnan(leaf) for name, leaf in state.items() if name.startswith("checks/")) == is_nan


def test_only_counters_that_always_agree_are_shared():
    def steps_one_twice(model, optimizer, batch):
        metrics = step(model, optimizer, batch)
        model[3].bias.grad = torch.ones(3)
        optimizer.step()
        optimizer.zero_grad()
        return metrics

    for each, is_shared in ((step, True), (steps_one_twice, False)):
        assert_matches_eager(making(optim.NAdam), each, batch)
        leaves = initial_state(meshcut.torch.job({"data": 1}, making(optim.NAdam), each, batch))
        assert {"optimizer/step" in leaves, "optimizer/mu_product" in leaves} == {is_shared}
