"""An `if` that only the step can decide, a masked mean and a list of schedulers run as in eager PyTorch.

PYTEST_DONT_REWRITE, since only code that was compiled from its file as it stands can be selected.
"""

import math
import os
from types import SimpleNamespace

import numpy as np
import pytest

torch = pytest.importorskip("torch")
from torch.nn import functional as F  # noqa: E402
from torch.optim.lr_scheduler import LambdaLR, StepLR  # noqa: E402

import meshcut.torch  # noqa: E402
from meshcut import BadInput  # noqa: E402
from tests.torch import stateful_jobs  # noqa: E402
from tests.torch.eager_loop import eager, initial_state, translated  # noqa: E402

STEPS, BAD = 8, (0, 3, 4)


def batch(n):
    x = stateful_jobs.batch(n)
    labels = torch.tensor(np.random.default_rng(n).integers(-1, 2, 8))
    return {"x": x, "labels": labels, "factor": torch.tensor(math.inf if n in BAD else 1.0)}


def make():
    model = stateful_jobs.net()
    model.it, model.skipped, model.history = 0, 0, []
    model.register_buffer("average", torch.zeros(2))
    return model, torch.optim.AdamW(model.parameters(), 0.05)


def loss_of(model, given):
    return (model(given["x"]) - given["x"][:, :2]).square().mean()


def update(model, optimizer, loss):
    loss.backward()
    optimizer.step()
    optimizer.zero_grad()
    model.it += 1
    return {"loss": loss.item()}


def rate(it):
    if it < 3:
        return 0.1 * (it + 1) / 4
    if it > 5:
        return 0.01
    ratio = (it - 3) / 2
    assert 0 <= ratio <= 1
    return 0.01 + 0.045 * (1 + math.cos(math.pi * ratio))


def a_rate_with_early_returns(model, optimizer, given):
    optimizer.param_groups[0]["lr"] = rate(model.it)
    return update(model, optimizer, loss_of(model, given)) | {"rate": optimizer.param_groups[0]["lr"]}


def a_print_now_and_then(model, optimizer, given):
    metrics, it = update(model, optimizer, loss_of(model, given)), model.it
    if model.it % 3 == 0 and not 4 < it < 7:
        loss = metrics["loss"]
        print(f"{model.it}: {loss:.4f}")
    return metrics


def a_step_that_is_skipped(model, optimizer, given):
    (loss_of(model, given) * given["factor"]).backward()
    norm = torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    if torch.isfinite(norm):
        optimizer.step()
    else:
        model.skipped += 1
    optimizer.zero_grad()
    return {"skipped": model.skipped}


def a_step_that_returns_early(model, optimizer, given):
    loss = loss_of(model, given) * given["factor"]
    if loss.isnan() or loss.isinf():
        return {"loss": 0.0}
    return update(model, optimizer, loss)


def a_backward_pass_that_names_no_model(model, optimizer, given):
    loss_of(model, given).backward()
    extra = model(given["x"]).sum()
    if given["labels"][0] > 0:
        extra.backward()
    optimizer.step()
    optimizer.zero_grad()
    return {}


def writes_in_both_branches(model, optimizer, given):
    with torch.no_grad():
        if given["labels"][0] > 0:
            model.average.lerp_(model.bias, 0.5)
            scale = 2
        elif given["labels"][1] < 0:
            model.average[0] += 1
            scale = 0.5
        else:
            scale = model.average.sum().item()
    return update(model, optimizer, loss_of(model, given) * scale)


def expressions_in_inner_functions(model, optimizer, given):
    def share(labels):
        count = (labels > 0).sum()
        return (labels.sum() / count).item() if count > 2 else 0.0

    shares = [share(given["labels"][at:]) if at < model.it else -1 for at in range(3)]
    return update(model, optimizer, loss_of(model, given)) | dict(zip("abc", shares, strict=True))


def a_masked_accuracy(model, optimizer, given):
    keep, logits = given["labels"] >= 0, model(given["x"])
    right = (logits.argmax(-1)[keep] == given["labels"][keep]).float().mean()
    again = logits[given["labels"] >= 0].argmax(-1).eq(given["labels"][keep]).sum()
    loss = F.cross_entropy(logits[keep], given["labels"][keep], label_smoothing=0.1)
    return update(model, optimizer, loss) | {"right": right, "again": again, "any": (logits[keep] > 1).any()}


def masked_infinities(model, optimizer, given):
    x, y = given["x"][:, :2], model(given["x"])
    loss = (torch.log(x[x > 0]) * model.bias[0] - 1 / (y * x.relu())[x > 0].abs().clamp(min=0.1)).mean()
    return update(model, optimizer, loss + F.mse_loss(y[x > 0], x[x > 0]) + y[x[:, 0] > 0].mul(model.bias).sum())


def one_list_in_two_variables(model, optimizer, given):
    if given["labels"][0] > 0:
        one = other = [2.0]
    else:
        one = other = [3.0]
    one[0] *= 2
    return {"other": other[0]}


MATCHING = [a_rate_with_early_returns, a_print_now_and_then, a_step_that_is_skipped, a_step_that_returns_early]
MATCHING += [a_backward_pass_that_names_no_model, writes_in_both_branches, expressions_in_inner_functions]
MATCHING += [a_masked_accuracy, masked_infinities, one_list_in_two_variables]


def assert_as_eager(make, step, schedule=None):
    code, job = step.__code__, meshcut.torch.job({"data": 1}, make, step, batch, schedule)
    got, want = translated(job, initial_state(job), STEPS), eager(make, step, batch, schedule, {}, STEPS)
    for name, tensor in want.tensors.items():
        np.testing.assert_allclose(got.tensors[name], tensor, rtol=1e-4, atol=1e-6, equal_nan=False)
    for ours, theirs in zip(got.metrics, want.metrics, strict=True):
        for name in ours | theirs:
            np.testing.assert_allclose(ours[name], theirs[name], rtol=1e-4, atol=1e-6, err_msg=name)
    assert not any(np.isnan(x) for name, x in got.tensors.items() if name.startswith("checks/"))
    assert step.__code__ is code


@pytest.mark.parametrize("step", MATCHING)
def test_a_step_runs_as_in_eager_pytorch(step):
    assert_as_eager(make, step)


def test_a_list_of_schedulers_is_stepped_in_turn():
    def two():
        model = stateful_jobs.net()
        return model, (torch.optim.Muon([model.weight], 0.05), torch.optim.AdamW([model.bias], 0.05))

    def step(model, optimizers, given):
        loss_of(model, given).backward()
        optimizers[1].step()
        model.zero_grad()
        return {str(at): each.param_groups[0]["lr"] for at, each in enumerate(optimizers)}

    assert_as_eager(two, step, lambda both: [StepLR(both[0], 2), LambdaLR(both[1], lambda n: 1 / (n + 1))])


def test_each_evaluation_may_have_branches_of_its_own():
    sets = {
        "one": meshcut.Evaluation(lambda _, x: {"y": 1 if x["factor"] > 1 else 2}, [batch(0)]),
        "two": meshcut.Evaluation(lambda _, x: {"y": 3 if x["factor"] > 1 else 4}, [batch(1)]),
    }
    state = initial_state(job := meshcut.torch.job({"data": 1}, make, a_masked_accuracy, batch, evaluations=sets))
    assert [job.evaluations[x].evaluate(state, job.batch_of_set(x, 0))["y"] for x in sets] == [1, 4]


BRANCHES = {
    "a list that grows": (lambda it: it.model.history.append(1), "history"),
    "a frozen weight": (lambda it: it.model.bias.requires_grad_(False), "which tensors are trained"),
    "another mode": (lambda it: setattr(it.model, "mode", "late"), "mode"),
    "gradients that pile up": (lambda it: it.loss.backward(retain_graph=True), "grad"),
    "a seed": (lambda it: torch.manual_seed(3), "seed"),
    "a checkpoint": (lambda it: torch.save({}, it.file), "torch.save"),
    "a file": (lambda it: it.file.write_text("lost"), "outside the process"),
    "a deletion": (lambda it: os.remove(it.file), "outside the process"),
    "a transposition": (lambda it: it.model.average.unsqueeze_(0), "reshapes"),
    "an error": (lambda it: 1 / 0, "ZeroDivisionError"),
    "a write that needs a gradient": (lambda it: it.loss.mul_(2), "torch.cond"),
}


@pytest.mark.parametrize("name", BRANCHES)
def test_a_branch_that_cannot_be_selected_is_refused_with_its_line(name, tmp_path):
    (file := tmp_path / "kept").write_text("kept")

    def step(model, optimizer, given):
        it = SimpleNamespace(model=model, loss=loss_of(model, given), file=file)
        if it.loss > 1:
            BRANCHES[name][0](it)
        return update(model, optimizer, it.loss)

    with pytest.raises(BadInput, match=f"(?s)if it.loss > 1.*Both branches.*{BRANCHES[name][1]}"):
        initial_state(meshcut.torch.job({"data": 1}, make, step, batch))
    assert file.read_text() == "kept"


def a_write_to_what_was_selected(model, optimizer, given):
    chosen = model.average if given["factor"] > 1 else torch.zeros(2)
    chosen.add_(1)
    return {}


def a_break(model, optimizer, given):
    for label in given["labels"]:
        if label > 0:
            break
        model.it += 1
    return {}


def none_or_a_number(model, optimizer, given):
    found = None
    if given["factor"] > 1:
        found = 1
    return {"found": found is None}


def shared_after_one_branch(model, optimizer, given):
    if given["factor"] > 1:
        one = other = given["x"] + 1
    else:
        one, other = given["x"] + 2, given["x"] + 3
    one.zero_()
    return {"other": other}


REFUSED = {
    shared_after_one_branch: "selected from",
    lambda model, _, x: {"all": F.mse_loss(x["x"][:, :1][x["labels"] > 0], x["x"][:, 0][x["labels"] > 0])}: "shape",
    a_write_to_what_was_selected: "selected from",
    a_break: "leaves a loop",
    none_or_a_number: "`found`",
    lambda model, _, x: {"loss": model.bias.sum() if x["factor"] > 1 else model.weight.sum()}: "torch.cond",
    lambda model, _, x: {"rows": len(x["x"][x["labels"] > 0])}: "shape",
    lambda model, _, x: {"rows": x["x"][x["labels"] > 0]}: "shape",
    lambda model, _, x: {"first": x["x"][x["labels"] > 0].mean(0)}: "shape",
    lambda model, _, x: {"is": isinstance(x["x"][x["labels"] > 0], torch.Tensor)}: "shape",
    lambda model, _, x: {"two": (x["x"][x["labels"] > 0] - x["x"][x["labels"] < 0]).sum()}: "shape",
}


@pytest.mark.parametrize("step", REFUSED)
def test_what_is_not_certain_is_still_refused(step):
    with pytest.raises(BadInput, match=REFUSED[step]):
        initial_state(meshcut.torch.job({"data": 1}, make, step, batch))
