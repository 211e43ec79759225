"""More of stateful_jobs.py: Python differs if `GradScaler` skips a step, as it does here in steps 1, 2, 5 and 6."""

import copy
import functools

import torch

from meshcut.data import Schedule
from tests.torch.stateful_jobs import MATCHING, batch, by_lambda, matches, overflowing, refused


def spiky(n, rows=8):
    return batch(n, rows) * (1e18 if n in (0, 1, 4, 5) else 1)


def skipping(prepare):
    return overflowing(prepare) | {"batch": spiky}


def hooked(hook, then=lambda model: 0.0, **attributes):
    """Returns a job whose optimizer calls `hook(model)`, and whose step reports `then(model)`."""

    def prepare(model, optimizer):
        vars(model).update(attributes, total=0.0)
        optimizer.register_step_post_hook(lambda *_: hook(model))

    def step(model, *given):
        scales(model, *given)
        model.total += then(model)
        return {"total": model.total}

    scales = (job := skipping(prepare))["step"]
    return job | {"step": step}


def notes(model):
    model.norm = model.net.bias.grad.norm()


def averages(model):
    norm = model.net.bias.grad.norm().item()
    model.mean = norm if model.mean is None else 0.9 * model.mean + 0.1 * norm


MATCHING["note_that_nothing_reads"] = lambda: hooked(notes)
MATCHING["note_that_is_read_with_a_default"] = lambda: hooked(
    notes, lambda model: getattr(model, "norm", torch.ones(()))
)
MATCHING["mean_that_begins_as_none"] = lambda: hooked(averages, lambda m: 7.0 if m.mean is None else m.mean, mean=None)
MATCHING["hook_asserts_finite_gradients"] = lambda: hooked(lambda m: torch._assert_async(m.net.weight.grad.max() < 99))


@matches
def note_that_the_forward_pass_looks_for():
    def prepare(model, optimizer):
        optimizer.register_step_pre_hook(lambda *_: notes(model))
        model.net.register_forward_hook(lambda _, __, output: output + 9 * hasattr(model, "norm"))

    return skipping(prepare)


@matches
def shapes_change_before_any_step_is_taken():
    return note_that_the_forward_pass_looks_for() | {"batch": Schedule({0: spiky, 2: lambda n: spiky(n, 4)})}


def counts_skips(model):
    model.skips += not model.has_stepped
    model.has_stepped = False
    return model.skips


@matches
def skipped_steps_are_counted_by_a_flag():
    return hooked(lambda model: setattr(model, "has_stepped", True), counts_skips, has_stepped=False, skips=0)


@matches
def average_that_a_hook_creates():
    def update(model):
        model.copies = model.copies or [copy.deepcopy(model.average)]
        model.copies[0].weight.lerp_(model.net.weight.detach(), 0.1)

    return hooked(update, lambda model: sum((each.weight.sum() for each in model.copies), torch.ones(())), copies=[])


@matches
def step_asks_whether_adam_has_a_state():
    def prepare(model, optimizer):
        model.net.register_forward_hook(lambda _, __, output: output + 9 * len(optimizer.state))

    return skipping(prepare)


class Lion(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})

    @torch.no_grad()
    def step(self):
        for each in self.param_groups[0]["params"]:
            if not (state := self.state[each]):
                state.update(mean=each.grad.clone(), count=0)
            state["count"] += 1
            each -= state["mean"].lerp_(each.grad, 0.1) * 0.1 / state["count"]
        return True


def stepped_by(*kinds):
    def make():
        model, _ = skipping(lambda *_: None)["make"]()
        model.taken = 0
        return model, [kind([each]) for kind, each in zip(kinds, model.net.parameters(), strict=False)]

    def step(model, optimizers, x):
        model.scaler.scale(model.net(x).square().mean() + model.net.bias.sum() * x[0, 0].square() * 50).backward()
        model.taken += sum(model.scaler.step(each) is not None for each in optimizers)
        model.scaler.update()
        model.zero_grad()
        return {"taken": model.taken}

    return {"make": make, "step": step, "batch": spiky, "schedule": None}


MATCHING["nadam_skips_its_first_steps"] = functools.partial(stepped_by, torch.optim.NAdam)
MATCHING["subclass_of_adamw_skips_its_first_steps"] = lambda: stepped_by(type("Own", (torch.optim.AdamW,), {}))
MATCHING["two_own_optimizers_skip_their_first_steps"] = functools.partial(stepped_by, Lion, Lion)


@refused("has_stepped")
def scheduler_waits_for_a_step_that_was_not_skipped():
    now = {"has_stepped": False}
    waits = by_lambda(lambda n: 1.0 + now["has_stepped"])
    return hooked(lambda _: now.update(has_stepped=True)) | {"schedule": waits}
