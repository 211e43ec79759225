"""Small jobs that keep Python state around their step: in `batch`, in the scheduler, in hooks and outside Python.

Each function returns a fresh job, so its eager loop shares nothing with the one that Meshcut records.
"""

import dataclasses
import enum
import functools
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import torch
from torch import nn
from torch.optim.lr_scheduler import LambdaLR, StepLR

from tests.torch.tricky_jobs import fixed

MATCHING, REFUSED = {}, {}


def matches(function):
    MATCHING[function.__name__] = function
    return function


def refused(words):
    return lambda function: REFUSED.setdefault(function.__name__, (function, words))


def accelerator():
    """The eager loop has none. Meshcut's recordings have a mode."""
    return "cuda" if torch.overrides.has_torch_function_unary(torch.ones(1)) else "cpu"


def net():
    return fixed(nn.Linear(4, 2))


def make():
    return (model := net()), torch.optim.SGD(model.parameters(), 0.05)


def batch(n, rows=8):
    return torch.tensor(np.random.default_rng(n).normal(size=(rows, 4)), dtype=torch.float32)


def step(model, optimizer, x, factor=1.0):
    (loss := (model(x) - x[:, :2]).square().mean() * factor).backward()
    optimizer.step()
    optimizer.zero_grad()
    return {"loss": loss.detach()}


def job(factor=None, **given):
    """Returns the arguments of a job whose loss is multiplied by `factor()`."""
    scaled = {"step": lambda *arguments: step(*arguments, factor())} if factor else {}
    return {"make": make, "step": step, "batch": batch, "schedule": None} | scaled | given


def by_lambda(function):
    return lambda optimizer: LambdaLR(optimizer, function)


def after(action):
    """Returns a batch function that first calls `action(n)`."""
    return lambda n: (action(n), batch(n))[1]


def stepping(action):
    """Returns a schedule whose scheduler calls `action(optimizer, count)` at each step."""

    class Scheduler:
        def __init__(self, optimizer):
            self.optimizer, self.count = optimizer, 0

        def step(self):
            self.count += 1
            action(self.optimizer, self.count)

    return Scheduler


# The host tells the step something.


@refused("config.weight")
def batch_sets_a_weight_late():
    config = SimpleNamespace(weight=1.0)
    return job(lambda: config.weight, batch=after(lambda n: setattr(config, "weight", 1.0 + (n > 5))))


@matches
def batch_sets_a_number_that_matters_only_later():
    config = SimpleNamespace(n=0)
    return job(lambda: 2.0 if config.n > 500 else 1.0, batch=after(lambda n: setattr(config, "n", n)))


@refused("for batch(6)")
def batch_sets_a_phase_that_is_tested_by_identity():
    Phase = enum.Enum("Phase", "A B C")
    config = SimpleNamespace(phase=Phase.A)
    sets = after(lambda n: setattr(config, "phase", list(Phase)[min(n // 3, 2)]))
    return job(lambda: 2.0 if config.phase is Phase.C else 1.0, batch=sets)


@refused("extra")
def batch_adds_a_key():
    config = {"weight": 1.0}
    return job(lambda: config.get("extra", 1.0), batch=after(lambda n: n == 4 and config.update(extra=2.0)))


@refused("for batch(4)")
def batch_writes_a_tensors_data():
    weights = torch.ones(())
    return job(lambda: weights, batch=after(lambda n: weights.data.fill_(1 + n // 4)))


@refused("for batch(4)")
def batch_sets_the_environment():
    sets = after(lambda n: os.environ.update(MESHCUT_TEST_WEIGHT=str(1 + n // 4)))
    return job(lambda: float(os.getenv("MESHCUT_TEST_WEIGHT")), batch=sets)


@refused("for batch(3)")
def batch_freezes_a_weight():
    made = []
    freezes = after(lambda n: n == 3 and made[0].bias.requires_grad_(False))
    return job(make=lambda: made.extend(make()) or tuple(made), batch=freezes)


@matches
def batch_overrides_what_make_has_set():
    config = SimpleNamespace(weight=2.0)
    sets = after(lambda n: setattr(config, "weight", 2.0))
    return job(lambda: config.weight, make=lambda: setattr(config, "weight", 1.0) or make(), batch=sets)


@refused("config.beta")
def scheduler_anneals_a_variable():
    config = SimpleNamespace(beta=0.0)
    return job(lambda: 1 + config.beta, schedule=by_lambda(lambda n: setattr(config, "beta", n % 10 / 10) or 1.0))


@refused("_last_lr")
def step_asks_the_scheduler():
    context = {}

    def schedule(optimizer):
        context["scheduler"] = StepLR(optimizer, 3)
        return context["scheduler"]

    return job(lambda: 1 + context["scheduler"].get_last_lr()[0], schedule=schedule)


@refused("scale")
def scheduler_adds_a_setting():
    adds = stepping(lambda optimizer, count: optimizer.param_groups[0].update(scale=1 / count))
    return job(step=lambda model, o, x: step(model, o, x, o.param_groups[0].get("scale", 1.0)), schedule=adds)


@refused("params")
def scheduler_freezes_a_weight():
    return job(schedule=stepping(lambda o, count: o.param_groups[0]["params"][1].requires_grad_(count < 4)))


# The host asks the step, or the scheduler asks `batch`.


def counting():
    progress = {"examples": 0}

    def counts(model, optimizer, x):
        progress["examples"] += len(x)
        return step(model, optimizer, x)

    return progress, counts


@refused("progress")
def scheduler_reads_a_counter_late():
    progress, counts = counting()
    return job(step=counts, schedule=by_lambda(lambda n: 1.0 if n < 6 else 40 / progress["examples"]))


@refused("progress")
def batch_reads_a_counter_inside_try():
    progress, counts = counting()

    def harder(n):
        try:
            return batch(n) * (1 + progress["examples"] / 80)
        except Exception:
            return batch(n)

    return job(step=counts, batch=harder)


@refused("progress")
def batch_resets_a_counter():
    progress, counts = counting()
    return job(step=counts, batch=after(lambda n: n == 5 and progress.update(examples=0)))


@refused("progress")
def dataset_reads_a_counter():
    progress, counts = counting()

    class Curriculum:
        def __len__(self):
            return 100

        def __getitem__(self, index):
            return batch(index)[0] * (1 + progress["examples"] / 80 if index > 50 else 1)

    return job(step=counts, batch=Curriculum(), batch_size=8)


@refused("updates")
def scheduler_reads_the_optimizers_count():
    def counts(model, optimizer, x):
        optimizer.updates = getattr(optimizer, "updates", 0) + 1
        return step(model, optimizer, x)

    return job(step=counts, schedule=lambda o: LambdaLR(o, lambda _: 1 / (1 + getattr(o, "updates", 0))))


@refused("seen")
def scheduler_reads_a_count_of_batches():
    seen = []
    return job(batch=after(seen.append), schedule=by_lambda(lambda _: 1 / (1 + len(seen))))


# They share objects, but tell each other nothing.


@matches
def trainer_whose_methods_share_it():
    class Trainer:
        def __init__(self):
            self.weight, self.cache, self.log, self.rate = 2.0, {}, [], None
            self.data, self.rng = np.zeros((1 << 17, 4)), np.random.default_rng(0)

        def batch(self, n):
            self.log.append(self.rng.random())
            self.latest, self.data[n] = {"number": n}, n
            return self.cache.setdefault(n, batch(n))

        def factor(self, n):
            self.rate = self.weight / (1 + n)
            return self.rate

        def step(self, model, optimizer, x):
            return step(model, optimizer, x, self.weight)

    trainer = Trainer()
    return job(step=trainer.step, batch=trainer.batch, schedule=by_lambda(trainer.factor))


@matches
def trainer_whose_thread_prefetches():
    class Trainer:
        def __init__(self):
            self.pool, self.ahead, self.made, self.count = ThreadPoolExecutor(1), {}, {}, 0

        def load(self, n):
            time.sleep(0.02)
            self.made[n] = batch(n)
            self.count += 1

        def batch(self, n):
            self.pool.submit(self.load, n).result()
            self.ahead |= {k: self.pool.submit(self.load, k) for k in range(n + 1, 2 * n)}
            return self.made[n]

        def step(self, model, optimizer, x):
            return step(model, optimizer, x)

    return job(step=(trainer := Trainer()).step, batch=trainer.batch)


@refused("halves")
def step_asks_an_event():
    halves = threading.Event()
    return job(lambda: 0.5 if halves.is_set() else 1.0)


@matches
def cached_function_that_both_call():
    root = functools.cache(lambda n: (n + 1) ** 0.5)
    return job(lambda: root(3), batch=lambda n: batch(n) / root(n))


@matches
def host_reads_what_make_has_set():
    config = SimpleNamespace(width=1)
    sets = lambda: setattr(config, "width", 4) or make()
    return job(make=sets, batch=lambda n: batch(n) / config.width, schedule=by_lambda(lambda n: config.width / (4 + n)))


@matches
def batch_reads_what_the_first_step_has_set():
    flags = {"started": False}
    return job(lambda: flags.update(started=True) or 1.0, batch=lambda n: batch(n) * (1 + flags["started"]))


@matches
def scheduler_keeps_a_variable_of_its_own():
    own = {"factor": 1.0}
    return job(schedule=by_lambda(lambda _: own.update(factor=own["factor"] * 0.8) or own["factor"]))


@matches
def batch_reads_what_the_scheduler_has_set():
    config = SimpleNamespace(noise=0.0)
    sets = by_lambda(lambda n: setattr(config, "noise", min(n / 20, 1)) or 1.0)
    return job(batch=lambda n: batch(n) + config.noise, schedule=sets)


@matches
def scheduler_notes_something_in_a_group():
    return job(schedule=stepping(lambda o, count: o.param_groups[0].update(lr=0.1 / count, note=f"step {count}")))


@matches
def scheduler_starts_from_the_steps_counter():
    progress, counts = counting()
    return job(step=counts, schedule=lambda optimizer: StepLR(optimizer, 3 + progress["examples"]))


@refused("numbers")
def scheduler_takes_from_an_iterator():
    numbers = itertools.count(1)
    return job(schedule=by_lambda(lambda _: 1 / next(numbers)))


@matches
def make_draws_from_a_generator_that_outlives_it():
    rng, (_, counts) = np.random.default_rng(0), counting()

    def draws():
        model, optimizer = make()
        model.bias.data += rng.normal()
        return model, optimizer

    return job(make=draws, step=counts)


# The shapes change.


def growing(factor_of):
    notes = SimpleNamespace(size=None, count=0)
    noting = lambda model, optimizer, x: step(model, optimizer, x, factor_of(notes, len(x)))
    return job(step=noting, batch=lambda n: batch(n, 4 << min(n // 3, 2)), shape_changes=[3, 6])


@matches
def first_step_notes_its_size():
    return growing(lambda notes, size: setattr(notes, "size", notes.size or size) or size / notes.size)


@matches
def step_compares_with_the_size_before():
    def factor(notes, size):
        before, notes.size = size if notes.size is None else notes.size, size
        return size / before

    return growing(factor)


@matches
def only_large_batches_are_counted():
    def factor(notes, size):
        notes.count += size > 4
        return 1 / (1 + notes.count)

    return growing(factor)


# A GradScaler skips steps.


def overflowing(prepare):
    def scaled():
        model = nn.ModuleDict({"net": net(), "average": net().requires_grad_(False)})
        model.scaler, optimizer = torch.amp.GradScaler("cpu"), torch.optim.Adam(model.net.parameters(), 0.05)
        prepare(model, optimizer)
        return model, optimizer

    def scales(model, optimizer, x):
        model.scaler.scale(model.net(x).square().mean()).backward()
        model.scaler.step(optimizer)
        model.scaler.update()
        optimizer.zero_grad()
        return {"kept": getattr(model, "kept", 0)}

    return job(make=scaled, step=scales, batch=lambda n: batch(n) * (1e18 if n in (0, 3, 4) else 1))


@matches
def average_in_a_hook_of_a_skipped_step():
    def prepare(model, optimizer):
        @torch.no_grad()
        def update(*_):
            model.average.weight.lerp_(model.net.weight, 0.1)
            model.average.bias.data = (model.average.bias + model.net.bias) / 2
            model.kept = model.kept + model.net.bias

        model.kept = torch.zeros(2)
        optimizer.register_step_post_hook(update)

    return overflowing(prepare)


@matches
def counter_in_a_hook_of_a_skipped_step():
    @dataclasses.dataclass
    class Progress:
        updates: int = 0

    def prepare(model, optimizer):
        def warm_up(optimizer, *_):
            progress.updates += 1
            optimizer.param_groups[0]["lr"] = 0.01 * progress.updates

        progress = Progress()
        optimizer.register_step_pre_hook(warm_up)

    return overflowing(prepare)


@matches
def note_in_a_hook_of_a_skipped_first_step():
    def prepare(model, optimizer):
        optimizer.register_step_pre_hook(lambda *_: setattr(model, "norm", model.net.bias.grad.norm()))

    return overflowing(prepare)
