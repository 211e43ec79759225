"""A run that goes on with other trained parameters has eager PyTorch's bias corrections, whichever counts it shares."""

from collections import OrderedDict

import jax
import numpy as np
import pytest

pytest.importorskip("torch")
import torch
from safetensors.numpy import save_file

import meshcut.torch
from meshcut.compiler import Options
from meshcut.job.saved_leaves import going_on_from
from meshcut.job.weights import parse_sources
from meshcut.runtime.launch.initial_weights import choose_start
from tests.torch.eager_loop import initial_state, translated

X = np.random.default_rng(0).standard_normal((6, 4), np.float32)
FIRST = torch.linspace(-1, 1, 40).sin()


def make(trained, kind=torch.optim.Adam):
    model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 4))
    with torch.no_grad():
        for each, values in zip(model.parameters(), FIRST.split([16, 4, 16, 4]), strict=True):
            each.copy_(values.view_as(each))
    return train_only(model, trained), kind(model.parameters(), 0.05)


def train_only(model, prefix):
    for name, each in model.named_parameters():
        each.requires_grad_(name.startswith(prefix))
    return model


def step(model, optimizer, x):
    optimizer.zero_grad()
    (loss := (model(x) - x).square().mean()).backward()
    optimizer.step()
    return {"loss": loss.item()}


def job_of(*choices):
    return meshcut.torch.job({"data": 1}, lambda: make(*choices), step, lambda _: X)


def eager_losses(stages):
    model, optimizer = make("")
    return [step(train_only(model, each), optimizer, torch.tensor(X))["loss"] for each in stages for _ in range(3)]


@pytest.mark.parametrize("stages", [("1.", ""), ("1.weight", "1.", ""), ("", "1.weight")], ids=str)
def test_parameters_may_be_frozen_and_unfrozen(stages):
    state, losses = {}, []
    for trained in stages:
        job = job_of(trained)
        with going_on_from(state):
            state = {name: state.get(name, new) for name, new in initial_state(job).items()}
            metrics, state = translated(job, state, 3)
            program = str(jax.make_jaxpr(job.step)(state, job.batch(0)))
        with going_on_from(state):  # A resume must find the same program.
            assert str(jax.make_jaxpr(job.step)(initial_state(job), job.batch(0))) == program
        losses += [each["loss"] for each in metrics]
    np.testing.assert_allclose(losses, eager_losses(stages), 1e-5)


def test_another_optimizer_does_not_inherit_the_count():
    saved = initial_state(job_of("", torch.optim.RMSprop))
    with going_on_from(saved):
        assert "optimizer/step" in saved.keys() - initial_state(job_of("")).keys()


def test_weights_may_not_bring_a_count_for_parameters_that_it_has_not_counted(tmp_path):
    def start(trained, parts):
        state, path = initial_state(job_of("1.")), tmp_path / f"{len(parts)}.safetensors"
        save_file({name: np.asarray(x) for name, x in state.items() if name.startswith(parts)}, path)
        return choose_start(job_of(trained), parse_sources(str(path)), Options())

    assert "optimizer/step" in start("1.", ("params", "optimizer")).replaced
    assert "optimizer/step" not in start("", ("params",)).replaced
    with pytest.raises(meshcut.BadInput, match=r"optimizer/0\.bias/step"):
        start("", ("params", "optimizer"))


@pytest.mark.processes
def test_a_fork_that_unfreezes_matches_eager_through_a_resume(tmp_path):
    meshcut.train(job_of("1."), steps=3, run_dir=tmp_path / "head")
    meshcut.train(job_of(""), steps=4, run_dir=tmp_path / "all", fork_from=tmp_path / "head", allow_changes={"state"})
    with meshcut.open(job_of(""), run_dir=tmp_path / "all") as run:
        fifth = run.step()["loss"]
        sixth = run.call(lambda model, x: (model(x) - x).square().mean(), torch.tensor(X))
    np.testing.assert_allclose([fifth, sixth], eager_losses(("1.", ""))[4:], 1e-5)


def test_counts_that_were_shared_may_not_start_again_beside_their_moments():
    def uneven(model, optimizer, x):
        metrics = step(model, optimizer, x)
        model[0].zero_grad()
        optimizer.step()
        return metrics

    job = meshcut.torch.job({"data": 1}, lambda: make(""), uneven, lambda _: X)
    with going_on_from(own := initial_state(job)):
        assert initial_state(job).keys() == own.keys()
    with going_on_from(initial_state(job_of(""))), pytest.raises(meshcut.BadInput, match="would start again"):
        choose_start(job, (), Options())


@pytest.mark.processes
def test_a_fork_that_wraps_the_model_needs_the_parents_weights(tmp_path):
    def wrapped():
        model, optimizer = make("")
        return torch.nn.Sequential(OrderedDict(base=model)), optimizer

    job, parent = meshcut.torch.job({"data": 1}, wrapped, step, lambda _: X), tmp_path / "parent"
    fork = {"run_dir": tmp_path / "fork", "fork_from": parent, "allow_changes": {"state"}}
    meshcut.train(job_of(""), steps=3, run_dir=parent)
    with pytest.raises(meshcut.BadInput, match=r"params/0\.bias.* would be dropped.*params/base\.0\.bias"):
        meshcut.train(job, steps=4, **fork)
    meshcut.export(parent, path := tmp_path / "w.safetensors", only="^params/", rename="^params/=params/base.")
    with meshcut.open(job, init_from=str(path), **fork) as run:
        np.testing.assert_allclose(run.step()["loss"], eager_losses(("", ""))[3], 1e-5)
