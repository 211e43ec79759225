"""A run that goes on without some of what a first step makes has its next step make that, and keeps the rest."""

import jax
import numpy as np
import pytest

pytest.importorskip("torch")
import torch
from safetensors.numpy import save_file
from torch.optim.swa_utils import AveragedModel

import meshcut.torch
from meshcut.compiler import Options
from meshcut.job.saved_leaves import going_on_from
from meshcut.job.weights import parse_sources
from meshcut.runtime.launch.initial_weights import choose_start
from tests.torch.eager_loop import initial_state, translated
from tests.torch.test_shared_counters import X, make, step, train_only


class Lookahead(torch.optim.Optimizer):
    def __init__(self, parameters, rate):
        super().__init__(parameters, {"lr": rate, "calls": 0})

    @torch.no_grad()
    def step(self):
        (group,) = self.param_groups
        group["calls"] += 1
        for each in (each for each in group["params"] if each.grad is not None):
            if not (state := self.state[each]):
                state.update(fast=each.clone(), step=0)
            state["step"] += 1
            each.lerp_(state["fast"].sub_(each.grad / group["calls"]), 1 / (1 + state["step"]))


class Standardize(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("mean", torch.zeros(()))
        self.is_ready = False

    def forward(self, x):
        if not self.is_ready:
            self.mean.copy_(x.mean())
            self.is_ready = True
        return x - self.mean


def by_none(model, weight):
    model.average = weight.clone() if model.average is None else (model.average + weight) / 2
    return model.average


def by_a_flag(model, weight):
    if not model.has_average:
        model.average, model.has_average = weight.clone(), True
    return model.average.lerp_(weight, 0.5)


def by_a_far_flag(model, weight):
    if not model.has_average:
        model[1].copy[:], model.has_average = weight, True
    return model[1].copy.lerp_(weight, 0.5)


def by_pytorch(model, _):
    model[0].averaged.update_parameters(model[1])
    return model[0].averaged.module.weight


def by_a_module(model, weight):
    return model[0].standardize(weight)


def parts_of(trained, extra):
    def makes():
        model, optimizer = make(trained, Lookahead)
        vars(model).update(average=None, has_average=False)
        model[0].standardize = Standardize() if extra is by_a_module else None
        model[1].copy = torch.zeros(4, 4) if extra in (by_a_far_flag, by_a_module) else None
        model[0].averaged = AveragedModel(model[1]) if extra in (by_pytorch, by_a_module) else None
        return model, optimizer

    def steps(model, optimizer, x):
        loss = step(model, optimizer, x)["loss"]
        return {"loss": loss + extra(model, model[1].weight.detach()).sum().item() if extra else loss}

    return makes, steps


def job_of(trained, extra=None):
    return meshcut.torch.job({"data": 1}, *parts_of(trained, extra), lambda _: X)


@pytest.mark.parametrize(
    "stages",
    [
        [("1.weight", None, 2), ("1.", None, 2), ("", by_none, 2)],
        [("1.", None, 2), ("", None, 0), ("", by_a_flag, 3)],
        [("", None, 2), ("", by_a_module, 3)],
        [("", None, 2), ("", by_a_far_flag, 3)],
        [("", None, 2), ("", by_pytorch, 3)],
    ],
    ids=["twice", "twice with no step between", "module", "far flag", "AveragedModel"],
)
def test_a_fork_makes_what_its_parent_lacks(stages):
    state, got, want = {}, [], []
    model, optimizer = parts_of("", by_a_module)[0]()
    for trained, extra, count in stages:
        job = job_of(trained, extra)
        with going_on_from(state):
            state = {name: state.get(name, new) for name, new in initial_state(job).items()}
            metrics, state = translated(job, state, count)
            program = str(jax.make_jaxpr(job.step)(state, job.batch(0)))
        with going_on_from(state):  # A resume must find the same program.
            job = job_of(trained, extra)
            assert str(jax.make_jaxpr(job.step)(initial_state(job), job.batch(0))) == program
        got += [each["loss"] for each in metrics]
        steps = parts_of(trained, extra)[1]
        want += [steps(train_only(model, trained), optimizer, torch.tensor(X))["loss"] for _ in range(count)]
    np.testing.assert_allclose(got, want, 1e-4)


def test_weights_decide_whether_the_run_takes_a_first_step(tmp_path):
    def start(*parts):
        state, path = initial_state(job := job_of("")), tmp_path / f"{'_'.join(parts)}.safetensors"
        save_file({name: np.asarray(x) for name, x in state.items() if name.startswith(parts)}, path)
        return choose_start(job, parse_sources(str(path)), Options())

    assert "steps" in start("params", "optimizer", "kept", "exact", "steps").replaced
    assert "steps" not in start("params", "steps").replaced
    with pytest.raises(meshcut.BadInput, match="but not steps"):
        start("params", "optimizer", "kept", "exact")


@pytest.mark.processes
def test_a_check_that_the_step_no_longer_makes_is_dropped_unnamed(tmp_path):
    def asserts(_, weight):
        torch._check(weight.max().item() < 9)
        return weight

    meshcut.train(job_of("", asserts), steps=1, run_dir=tmp_path)
    assert meshcut.train(job_of("", by_none), steps=2, run_dir=tmp_path, allow_changes={"state"}).state_digest


def test_a_fork_may_not_load_what_its_next_step_makes(tmp_path):
    saved = initial_state(job_of(""))
    save_file({"kept/model.average": np.ones((4, 4), np.float32)}, path := tmp_path / "average.safetensors")
    with going_on_from(saved), pytest.raises(meshcut.BadInput, match=r"creates kept/model\.average"):
        choose_start(job_of("", by_none), parse_sources(str(path)), Options(), (), saved.keys())
