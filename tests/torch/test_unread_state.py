"""What a step builds up is saved, even if no loss, metric or evaluation reads it."""

import numpy as np
import pytest

torch = pytest.importorskip("torch")
import meshcut.torch  # noqa: E402
from tests.torch import stateful_jobs  # noqa: E402
from tests.torch.eager_loop import initial_state, translated  # noqa: E402

STEPS = 5


def make():
    model = stateful_jobs.net()
    model.it = {"a": model.bias.detach().clone(), "b": model.bias.detach() * 2}
    return model, torch.optim.SGD(model.parameters(), 0.1)


def in_place(it, new):
    it["a"].lerp_(new, 0.1)


def by_assignment(it, new):
    it["a"] = 0.9 * it["a"] + 0.1 * new


def made_by_the_first_step(it, new):
    it["c"] = 0.9 * it["c"] + 0.1 * new if "c" in it else new.clone()


def noted_by_the_first_step(it, new):
    it.setdefault("c", new.clone())


def through_each_other(it, new):
    it["a"], it["b"] = it["b"] + new, it["a"] * 0.5


def with_a_corrected_copy(it, new):
    it["n"] = it.get("n", 0) + 1
    it["a"].lerp_(new, 0.1)
    it["b"] = it["a"] / (1 - 0.9 ** it["n"])


def beside_a_plain_copy(it, new):
    it["a"].lerp_(new, 0.1)
    it["b"].copy_(new)


KEPT = {in_place: "a", by_assignment: "a", made_by_the_first_step: "c", noted_by_the_first_step: "c"}
KEPT |= {through_each_other: "ab", with_a_corrected_copy: "abn", beside_a_plain_copy: "ab"}


def job_and_step(note):
    def step(model, optimizer, x):
        metrics = stateful_jobs.step(model, optimizer, x)
        note(model.it, model.bias.detach())
        return metrics

    return meshcut.torch.job({"data": 1}, make, step, stateful_jobs.batch), step


@pytest.mark.parametrize("note", KEPT)
def test_what_builds_on_itself_is_computed_and_saved(note):
    (job, step), (model, optimizer) = job_and_step(note), make()
    state = translated(job, initial_state(job), STEPS).tensors
    for n in range(STEPS):
        step(model, optimizer, stateful_jobs.batch(n))
    assert {name for name in state if name.startswith("kept/")} == {f"kept/model.it[{key}]" for key in KEPT[note]}
    for key in KEPT[note]:
        np.testing.assert_allclose(state[f"kept/model.it[{key}]"], model.it[key], rtol=1e-5)


def test_gradients_that_only_pile_up_are_saved():
    def step(model, _, x):
        model(x).sum().backward()
        return {}

    job = meshcut.torch.job({"data": 1}, make, step, stateful_jobs.batch)
    np.testing.assert_allclose(translated(job, initial_state(job), STEPS).tensors["grads/bias"], 8 * STEPS)


def test_what_each_step_makes_anew_is_left_out_and_named(caplog):
    job, _ = job_and_step(lambda it, new: it.update(a=new * new.sum()))
    assert not [name for name in initial_state(job) if name.startswith("kept/")]
    assert "Each step sets model.it[a] anew" in caplog.text


def test_the_average_of_diffusers_is_saved():
    average = pytest.importorskip("diffusers.training_utils").EMAModel

    def made():
        model, optimizer = make()
        model.average = average(model.parameters())
        return model, optimizer

    def step(model, optimizer, x):
        metrics = stateful_jobs.step(model, optimizer, x)
        model.average.step(model.parameters())
        return metrics

    job, (model, optimizer) = meshcut.torch.job({"data": 1}, made, step, stateful_jobs.batch), made()
    state = translated(job, initial_state(job), STEPS).tensors
    for n in range(STEPS):
        step(model, optimizer, stateful_jobs.batch(n))
    np.testing.assert_allclose(state["kept/model.average.shadow_params[1]"], model.average.shadow_params[1], rtol=1e-5)
