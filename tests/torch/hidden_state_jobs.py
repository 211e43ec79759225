"""More of stateful_jobs.py: steps that keep state where it is hard to see, or that look outside Python."""

import collections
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
import time
import uuid
from types import MappingProxyType, SimpleNamespace

import numpy as np
import torch
from torch import nn
from torch.nn.modules.module import register_module_forward_hook

from tests.torch.stateful_jobs import (
    MATCHING,
    REFUSED,
    accelerator,
    after,
    batch,
    by_lambda,
    counting,
    job,
    make,
    matches,
    net,
    refused,
    step,
)

SOFTSIGN = nn.functional.softsign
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


@refused("today")
def counter_that_is_a_date():
    today = [datetime.date(2020, 1, 1)]
    return job(lambda: today.append(today.pop() + datetime.timedelta(1)) or 1 + today[0].day // 7)


@refused("weights")
def batch_reorders_a_dict():
    weights = {"a": 1.0, "b": 2.0}
    return job(
        lambda: next(iter(weights.values())), batch=after(lambda n: n == 5 and weights.update(a=weights.pop("a")))
    )


@matches
def counters_by_parameter_and_by_its_id():
    counts = collections.Counter()

    def counting(model, optimizer, x):
        counts.update([model.bias, id(model.weight), id(model)])
        return step(model, optimizer, x, 3 / sum(counts.values()))

    return job(step=counting)


class Ramp:
    calls = 0

    def __call__(self, module, inputs, output):
        self.calls += 1
        return output * (1 + self.calls // 6)


def prepared(action, **given):
    def prepares():
        action((made := make())[0])
        return made

    return job(make=prepares, **given)


MATCHING["counter_in_a_hooks_object"] = lambda: prepared(lambda model: model.register_forward_hook(Ramp()))
MATCHING["counter_in_a_hook_for_all_modules"] = lambda: prepared(lambda _: register_module_forward_hook(Ramp()))


@matches
def counter_in_a_patch_of_pytorchs_function():
    def patch(_):
        ramp = Ramp()
        torch.nn.functional.softsign = lambda x: ramp(None, None, 2 * SOFTSIGN(x))

    return prepared(patch, factor=lambda: nn.Softsign()(torch.ones(())))


@matches
def model_from_outside_is_cast_in_make():
    model = net().double()
    return job(make=lambda: (model.float(), torch.optim.SGD(model.parameters(), 0.05)))


@matches
def step_assigns_to_the_data_of_a_real_tensor():
    average = torch.zeros(())
    return job(lambda: setattr(average, "data", average + 1) or average)


def numbering_layers(numbers):
    def numbers_it():
        model, optimizer = make()
        model.bias.data += next(numbers)
        return model, optimizer

    return job(make=numbers_it, step=counting()[1])


MATCHING["make_takes_from_a_count"] = lambda: numbering_layers(itertools.count())
REFUSED["make_takes_from_a_generator"] = lambda: numbering_layers(n for n in range(9)), "numbers"


@refused("Tensor.data")
def batch_assigns_to_a_weights_data():
    made = []
    sets = after(lambda n: n == 3 and setattr(made[0].bias, "data", torch.zeros(2)))
    return job(make=lambda: made.extend(make()) or tuple(made), batch=sets)


@refused("for batch(6)")
def batch_switches_to_a_third_object():
    stages = [SimpleNamespace(level=level) for level in range(3)]
    now = {"stage": stages[0]}
    moves = after(lambda n: now.update(stage=stages[min(n // 3, 2)]))
    return job(lambda: 1 + (now["stage"] is stages[2]), batch=moves)


@matches
def length_of_an_order_that_batch_reshuffles():
    data = SimpleNamespace(order=np.arange(4))
    shuffles = after(lambda n: setattr(data, "order", np.random.default_rng(n).permutation(4)))
    return job(lambda: len(data.order), batch=shuffles, schedule=by_lambda(lambda n: 0.5 ** (n // len(data.order))))


@refused("cache")
def length_of_a_list_that_grows_late():
    cache = [0, 0]
    return job(lambda: len(cache), batch=after(lambda n: cache.append(n) if n == 6 else cache.__setitem__(0, n)))


@matches
def table_that_the_step_moves_and_batch_reads():
    shared = SimpleNamespace(table=torch.arange(3.0))

    def factor():
        shared.table = shared.table.to(accelerator())
        return shared.table[1]

    return job(factor, batch=lambda n: batch(n) * shared.table[2])


@matches
def counter_in_a_frozen_dataclass_with_slots():
    now = [dataclasses.make_dataclass("Progress", ["steps"], frozen=True, slots=True)(0)]
    return job(lambda: now.append(dataclasses.replace(now[0], steps=now.pop().steps + 1)) or 0.9 ** now[0].steps)
