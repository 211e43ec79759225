"""Small jobs that keep Python state around their step: in `batch`, in the scheduler, in hooks and outside Python.

Each function returns a fresh job, so its eager loop shares nothing with the one that Meshcut records.
"""

import ctypes
import dataclasses
import datetime
import enum
import functools
import io
import itertools
import logging
import os
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from types import MappingProxyType, SimpleNamespace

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


@refused("config.n")
def batch_sets_a_number_that_matters_only_later():
    config = SimpleNamespace(n=0)
    return job(lambda: 2.0 if config.n > 500 else 1.0, batch=after(lambda n: setattr(config, "n", n)))


@refused("config.phase")
def batch_sets_a_phase_that_is_tested_by_identity():
    Phase = enum.Enum("Phase", "A B C")
    config = SimpleNamespace(phase=Phase.A)
    sets = after(lambda n: setattr(config, "phase", list(Phase)[min(n // 3, 2)]))
    return job(lambda: 2.0 if config.phase is Phase.C else 1.0, batch=sets)


@refused("extra")
def batch_adds_a_key():
    config = {"weight": 1.0}
    return job(lambda: config.get("extra", 1.0), batch=after(lambda n: n == 4 and config.update(extra=2.0)))


@refused("weights")
def batch_writes_a_tensors_data():
    weights = torch.ones(())
    return job(lambda: weights, batch=after(lambda n: weights.data.fill_(1 + n // 4)))


@refused("MESHCUT_TEST_WEIGHT")
def batch_sets_the_environment():
    sets = after(lambda n: os.environ.update(MESHCUT_TEST_WEIGHT=str(1 + n // 4)))
    return job(lambda: float(os.getenv("MESHCUT_TEST_WEIGHT")), batch=sets)


@refused("bias")
def batch_freezes_a_weight():
    made = []
    freezes = after(lambda n: n == 3 and made[0].bias.requires_grad_(False))
    return job(make=lambda: made.extend(make()) or tuple(made), batch=freezes)


@refused("config.weight")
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


# The step looks beyond Python's variables.

OUTSIDE = {
    "numpys_fresh_generator": (lambda: 1 + (np.random.default_rng().random() < 1e-9), "fresh seed"),
    "numpys_fresh_random_state": (lambda: 1 + (np.random.RandomState().rand() < 1e-9), "fresh seed"),
    "pythons_fresh_generator": (lambda: 1 + (random.Random().random() < 1e-9), "fresh seed"),
    "the_systems_generator": (lambda: 1 + (random.SystemRandom().random() < 1e-9), "fresh seed"),
    "a_uuid": (lambda: 1 + (uuid.uuid4().int == 0), "fresh seed"),
    "the_date": (lambda: 1 + (datetime.datetime.now().year > 3000), "now"),
    "the_hour": (lambda: 1 + (time.localtime().tm_hour > 30), "localtime"),
    "whether_a_file_exists": (lambda: 1 + os.path.exists("stop"), "reads stop"),
    "a_file": (lambda: len(np.fromfile(__file__, np.uint8, 1)), "reads"),
}
REFUSED |= {f"step_looks_at_{name}": (functools.partial(job, look), words) for name, (look, words) in OUTSIDE.items()}
MATCHING["step_seeds_its_generators"] = lambda: job(lambda: np.random.RandomState(0).rand() + random.Random(1).random())
MATCHING["step_reads_the_environment"] = lambda: job(lambda: float(os.environ.get("MESHCUT_TEST_ABSENT", "2")))
MATCHING["step_prints_the_time"] = lambda: job(logs)
MATCHING["step_tests_a_tensors_type"] = lambda: job(lambda: 1 + (type(torch.ones(1)) is torch.Tensor))


def logs():
    print(datetime.datetime.now())
    return 1.0


@matches
def step_asserts_a_comparison():
    def asserts(model, optimizer, x):
        assert x.max() < 100
        return step(model, optimizer, x)

    return job(step=asserts)


@matches
def first_step_reads_a_file():
    return job(functools.cache(lambda: len(np.fromfile(__file__, np.uint8, 2))))


@refused("file")
def step_reads_on_in_an_open_file():
    file = io.StringIO("1\n" * 5 + "2\n" * 50)
    return job(lambda: float(file.readline()))


@refused("count")
def counter_in_c():
    count = ctypes.c_int()
    return job(lambda: setattr(count, "value", count.value + 1) or 1 + (count.value > 5))


@refused("rows")
def iterator_that_hides_its_state():
    rows = np.nditer(np.arange(50) // 6)
    return job(lambda: 1 + int(next(rows)))


@matches
def counter_in_a_parameters_private_attribute():
    def counts(model, optimizer, x):
        model.bias._updates = getattr(model.bias, "_updates", 0) + 1
        return step(model, optimizer, x, 1 + model.bias._updates // 5)

    return job(step=counts)


@refused("total")
def array_that_is_written_through_a_tensor():
    total = np.zeros(1, np.float32)

    def adds(model, optimizer, x):
        model.total = model.total if hasattr(model, "total") else torch.from_numpy(total)
        model.total += x.abs().mean()
        return step(model, optimizer, x, 1 + float(total[0]))

    return job(step=adds)


@matches
def subclass_of_parameter():
    class Fast(nn.Parameter):
        def rate(self):
            return 0.2

    def in_groups():
        model = net()
        model.bias = Fast(model.bias.data)
        groups = [{"params": [x], "lr": x.rate() if isinstance(x, Fast) else 0.01} for x in model.parameters()]
        return model, torch.optim.SGD(groups)

    return job(make=in_groups)


@matches
def counter_in_an_installed_package():
    def factor():
        torch.nn.calls_so_far += 1
        return 1 + torch.nn.calls_so_far // 5

    nn.calls_so_far = 0
    return job(factor)


def counted_on(owner):
    owner.calls_so_far = 0
    return job(lambda: setattr(owner, "calls_so_far", owner.calls_so_far + 1) or 1 + np.exp(-owner.calls_so_far / 5))


MATCHING["counter_on_a_librarys_class"] = lambda: counted_on(nn.Bilinear)
MATCHING["counter_on_a_module_of_pythons"] = lambda: counted_on(uuid)
MATCHING["counter_on_a_logger"] = lambda: counted_on(logging.Logger("own"))
MATCHING["counter_on_a_member_of_an_enum"] = lambda: counted_on(enum.Enum("Phase", "A").A)


@refused("callbacks")
def counter_that_only_a_set_holds():
    class Callback:
        calls = 0

        def __call__(self):
            self.calls += 1
            return 1 + self.calls // 6

    callbacks = {Callback()}
    return job(lambda: sum(each() for each in callbacks))


@refused("weights")
def generator_whose_variables_stay_the_same():
    weights = (lambda: (yield from [1] * 6 + [2] * 50))()
    return job(lambda: next(weights))


@refused("weight")
def batch_changes_what_a_read_only_view_shows():
    view = MappingProxyType(config := {"weight": 1})
    return job(lambda: view["weight"], batch=after(lambda n: config.update(weight=1 + n // 5)))


@refused("weight")
def batch_passes_an_object_that_it_changes():
    config = SimpleNamespace(weight=1)
    passes = lambda n: (setattr(config, "weight", 1 + n // 5), batch(n), config)
    return job(batch=passes, step=lambda model, optimizer, given: step(model, optimizer, given[1], given[2].weight))


def numbering_layers(numbers):
    def numbers_it():
        model, optimizer = make()
        model.bias.data += next(numbers)
        return model, optimizer

    return job(make=numbers_it, step=counting()[1])


MATCHING["make_takes_from_a_count"] = lambda: numbering_layers(itertools.count())
REFUSED["make_takes_from_a_generator"] = lambda: numbering_layers(n for n in range(9)), "numbers"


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
