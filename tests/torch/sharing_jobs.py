"""More of stateful_jobs.py: state in shared memory, in PyTorch's settings, in packages and in objects in C."""

import collections
import ctypes
import dataclasses
import decimal
import functools
import io
import json
import logging
import mmap
import string
import sys
import tempfile
import zlib
from types import ModuleType, SimpleNamespace

import numpy as np
import tokenizers
import torch
import transformers
import xxhash
from torch.compiler import is_compiling
from torch.nn.modules.module import register_module_forward_hook
from torch.optim.lr_scheduler import StepLR

from tests.torch.hidden_state_jobs import prepared
from tests.torch.stateful_jobs import (
    MATCHING,
    REFUSED,
    accelerator,
    after,
    batch,
    by_lambda,
    counting,
    job,
    matches,
    net,
    refused,
    step,
    stepping,
)

MATCHING["step_asks_whether_it_is_compiled"] = lambda: job(
    lambda: 1 + torch.compiler.is_compiling() + is_compiling() + torch._dynamo.is_compiling()
)


# NumPy's memory.


@matches
def array_sees_a_write_to_its_tensor():
    def factor():
        torch.from_numpy(array := np.ones(2, np.float32))[1:].add_(1)
        shown = (tensor := torch.ones(1)).numpy()
        tensor /= 2
        return float(array.sum() * shown[0])

    return job(factor)


def writing_data(then):
    def writes(model, optimizer, x):
        array = np.ones(2, np.float32)
        tensor, other = torch.from_numpy(array), torch.from_numpy(array[1:])
        tensor += x.abs().mean()
        return step(model, optimizer, x, then(array, tensor, other))

    return job(step=writes)


MATCHING["array_is_dropped_after_a_write"] = lambda: writing_data(lambda _, tensor, __: tensor[0])
REFUSED["array_is_read_after_a_write"] = lambda: writing_data(lambda array, *_: 1 + (array[0] > 1.5)), "array"
REFUSED["second_tensor_is_read_after_a_write"] = lambda: writing_data(lambda *given: given[2].sum()), "NumPy"


def with_a_buffer_on(array, then, **given):
    uses = lambda model, optimizer, x: step(model, optimizer, x, then(model.shared, x).sum())
    return prepared(lambda model: model.register_buffer("shared", torch.from_numpy(array)), step=uses, **given)


@refused("priorities")
def batch_reads_an_array_that_the_step_writes():
    priorities = np.ones(1, np.float32)
    return with_a_buffer_on(priorities, lambda own, x: own.add_(x.mean()), batch=lambda n: batch(n) * priorities[0])


@matches
def batch_measures_an_array_that_the_step_writes():
    table = np.ones(2, np.float32)
    return with_a_buffer_on(
        table, lambda own, x: own.add_(x.mean() / table.size), batch=lambda n: batch(n) / len(table)
    )


@refused("weights")
def batch_writes_the_array_behind_a_buffer():
    weights = np.ones(1, np.float32)
    return with_a_buffer_on(weights, lambda own, x: own, batch=after(lambda n: weights.fill(1 + n // 5)))


# The batch's memory, of which the step gets a clone.


def writing_to_the_batch(write, given=None):
    data = batch(0, 24)
    slices = lambda n: data[n % 3 * 8 :][:8]
    return job(step=lambda model, optimizer, x: step(model, optimizer, write(x)), batch=given or slices)


def refilling(rows=8):
    buffer = torch.ones(8, 4)
    return lambda n: (buffer[:rows].copy_(batch(n, rows)), buffer)[1]


MATCHING["step_scales_a_fresh_batch"] = lambda: writing_to_the_batch(lambda x: x.mul_(0.5), batch)
MATCHING["step_scales_a_refilled_buffer"] = lambda: writing_to_the_batch(lambda x: x.mul_(0.5), refilling())
MATCHING["step_masks_a_slice_of_the_data"] = lambda: writing_to_the_batch(lambda x: x.masked_fill_(x > 1, -1))
MATCHING["step_scales_a_slice_of_the_data"] = lambda: writing_to_the_batch(lambda x: x.mul_(0.5))
MATCHING["step_uses_what_it_masks"] = lambda: writing_to_the_batch(lambda x: x.max() * x.clamp_(max=1))
MATCHING["step_writes_to_a_tensor_that_the_batch_has_twice"] = lambda: writing_to_the_batch(
    lambda pair: pair[0].mul_(0.5) + pair[1], lambda n: [batch(n)] * 2
)
MATCHING["step_masks_a_position"] = lambda: writing_to_the_batch(lambda x: (x[-1].zero_(), x)[1])
MATCHING["step_scales_a_partly_refilled_buffer"] = lambda: writing_to_the_batch(lambda x: x.div_(2), refilling(4))


@matches
def step_masks_a_slice_with_a_new_mask():
    data = batch(0)
    return writing_to_the_batch(lambda pair: pair[0].masked_fill_(pair[1], 0), lambda n: (data, batch(n) > 1))


@matches
def step_keeps_a_buffer_that_batch_refills():
    def keeps(model, optimizer, x):
        previous, model.previous = getattr(model, "previous", x), x
        return step(model, optimizer, previous)

    return job(step=keeps, batch=refilling())


# Flags and settings.


def resetting(uses):
    now = SimpleNamespace(is_fresh=False)
    return job(lambda: setattr(now, "is_fresh", False) or 1, batch=lambda n: batch(n) * uses(now))


MATCHING["batch_sets_a_flag_that_the_step_resets"] = lambda: resetting(
    lambda now: setattr(now, "is_fresh", True) or 1 + now.is_fresh
)
REFUSED["batch_reads_a_flag_that_the_step_resets"] = (
    lambda: resetting(lambda now: (1 + now.is_fresh, setattr(now, "is_fresh", True))[0]),
    "that the step resets",
)
SETTING = {
    "autocast": lambda n: torch.set_autocast_enabled("cpu", n > 5),
    "grad mode": lambda n: torch.set_grad_enabled(n < 5) and None,
    "hooks": lambda n: n == 5 and register_module_forward_hook(lambda *given: 2 * given[2]) and None,
}
for words, sets in SETTING.items():
    REFUSED[f"batch_sets_{words}"] = functools.partial(job, batch=after(sets)), words
REFUSED["scheduler_sets_autocast"] = lambda: job(schedule=by_lambda(lambda n: SETTING["autocast"](n) or 1)), "autocast"


@matches
def first_step_changes_a_setting():
    def turns_on(model, optimizer, x):
        model.calls = getattr(model, "calls", 0) + 1
        factor = 1 + (torch.get_autocast_dtype("cuda") == torch.bfloat16)
        torch.set_autocast_dtype("cuda", torch.bfloat16)
        return step(model, optimizer, x, factor / model.calls)

    return job(step=turns_on)


REFUSED["step_turns_cudas_autocast_on"] = lambda: job(lambda: torch.set_autocast_enabled("cuda", True) or 1), "by hand"


# Schedules.


def scheduling(name, value, factor):
    def schedule(optimizer):
        optimizer.param_groups[0][name] = value(0)
        return stepping(lambda _, count: optimizer.param_groups[0].update({name: value(count)}))(optimizer)

    return job(schedule=schedule, step=lambda m, o, x: step(m, o, x, factor(o.param_groups[0][name])))


MATCHING["scheduled_count_of_tokens"] = lambda: scheduling("tokens", lambda n: n * (2**40 + 1), lambda n: 1 + (n & 1))
MATCHING["scheduled_whole_float"] = lambda: scheduling("tokens", lambda n: 1e15 + n, lambda n: 1 + n % 2)
REFUSED["weight_decay_that_begins_late"] = (
    lambda: scheduling("weight_decay", lambda n: n // 5 / 9, lambda _: 1),
    "decay",
)


@matches
def schedule_of_two_optimizers():
    def make():
        return (model := net()), {name: torch.optim.SGD([each], 0.1) for name, each in model.named_parameters()}

    def both(parts):
        return SimpleNamespace(step=lambda: [each.step() for each in parts], zero_grad=lambda: None)

    schedule = lambda optimizers: both([StepLR(each, len(name) - 2, 0.5) for name, each in optimizers.items()])
    return job(
        make=make, step=lambda model, optimizers, x: step(model, both(optimizers.values()), x), schedule=schedule
    )


REFUSED["scheduler_clears_the_state"] = (
    lambda: job(
        make=lambda: (model := torch.nn.Sequential(net()), torch.optim.Adam(model.parameters())),
        schedule=stepping(lambda optimizer, count: count == 5 and optimizer.state.clear()),
    ),
    "of the schedule",
)


# Objects in C.


@refused("cache_info")
def step_counts_a_caches_hits():
    cached = functools.cache(lambda: 1)
    return job(lambda: cached() + cached.cache_info().hits // 6)


@refused("tell")
def step_counts_what_it_has_logged():
    log = tempfile.TemporaryFile("w")  # noqa: SIM115
    return job(lambda: log.write("x") + log.tell() // 6)


@refused("initial_seed")
def step_counts_in_a_generators_seed():
    counter = torch.Generator().manual_seed(0)
    return job(lambda: counter.manual_seed(counter.initial_seed() + 1).initial_seed() % 3)


REFUSED["step_asks_for_pytorchs_seed"] = lambda: job(lambda: 1 + (torch.initial_seed() == 1)), "initial_seed"
MATCHING["step_prints_the_seed"] = lambda: job(prints_the_seed)
MATCHING["step_asks_for_its_own_seed"] = lambda: job(lambda: torch.Generator().manual_seed(2).initial_seed())


@matches
def both_sides_seed_one_generator():
    shared = torch.Generator()
    draw = lambda n: torch.randn(8, 4, generator=shared.manual_seed(n))
    return job(lambda: 1 + (draw(0) > 9).sum(), batch=draw)


def prints_the_seed():
    print(torch.initial_seed())
    logging.getLogger(__name__).warning("A step")
    return 1


@refused("notes")
def batch_rewrites_a_file_in_memory():
    notes = io.StringIO("1")
    return job(lambda: int(notes.getvalue()), batch=after(lambda n: (notes.write(str(1 + n // 5)), notes.seek(0))))


@refused("memory")
def step_reads_on_in_a_mapping():
    memory = mmap.mmap(-1, 99, access=mmap.ACCESS_READ)
    return job(lambda: len(memory.read(1)))


@refused("packer")
def step_uses_an_object_that_hides_its_state():
    packer = zlib.compressobj()
    return job(lambda: 1 + (len(packer.compress(b"x")) > 9))


@refused("for batch(5)")
def batch_sets_the_precision_of_decimals():
    sets = after(lambda n: setattr(decimal.getcontext(), "prec", 28 + (n < 5)))
    return job(lambda: decimal.getcontext().prec / 28, batch=sets)


# Installed packages.

PACKAGE = """
_SETTINGS = {"name": "trial", "weights": {"loss": 1.0}, "calls": 0}

def weight():
    return _SETTINGS["weights"]["loss"]

def set_weight(value):
    _SETTINGS["weights"]["loss"] = value

def count():
    _SETTINGS["calls"] += 1
    return _SETTINGS["calls"]

class Losses:
    _by_name = {"main": abs}

    @classmethod
    def register(cls, name, function):
        cls._by_name[name] = function

    def get(self, name):
        return self._by_name[name]

_SHOWN = []

def print_line(text):
    _SHOWN.append(str(text))

import queue, threading

class Shared:
    def __init__(self, **parts):
        self.parts, self.values = parts, {"weight": 1}

_LOCKED = Shared(lock=threading.Lock(), queue=queue.Queue())
_LARGE = Shared(names={str(number): [number] for number in range(3000)})

def locked():
    return _LOCKED.values

def large():
    return _LARGE.values
"""


def installed():
    package = sys.modules["a_labs_package"] = ModuleType("a_labs_package")
    package.__file__ = "/site-packages/a_labs_package.py"
    exec(compile(PACKAGE, package.__file__, "exec"), vars(package))
    return package


def using_a_package(factor, action=lambda package, n: None):
    package = installed()
    return job(lambda: factor(package), batch=after(lambda n: action(package, n)))


MATCHING["counter_in_a_packages_registry"] = lambda: using_a_package(lambda lab: 1 + lab.count() // 6)
MATCHING["batch_registers_what_no_step_reads"] = lambda: using_a_package(
    lambda lab: lab.Losses().get("main")(-1), lambda lab, n: n == 5 and lab.Losses.register("other", float)
)
REFUSED["batch_changes_a_packages_registry"] = (
    lambda: using_a_package(lambda lab: lab.weight(), lambda lab, n: lab.set_weight(1.0 + n // 5)),
    "_SETTINGS[weights][loss]",
)
REFUSED["batch_changes_a_classs_registry"] = (
    lambda: using_a_package(
        lambda lab: lab.Losses().get("main")(-1), lambda lab, n: n == 5 and lab.Losses.register("main", float)
    ),
    "_by_name[main]",
)


def counted(values):
    values["calls"] = values.get("calls", 0) + 1
    return values["calls"]


REFUSED["batch_changes_a_registry_with_a_lock"] = (
    lambda: using_a_package(lambda lab: lab.locked()["weight"], lambda lab, n: lab.locked().update(weight=1 + n // 5)),
    "for batch(5)",
)
REFUSED["batch_changes_a_large_registry"] = (
    lambda: using_a_package(lambda lab: lab.large()["weight"], lambda lab, n: lab.large().update(weight=1 + n // 5)),
    "for batch(5)",
)
REFUSED["step_counts_in_a_registry_with_a_lock"] = (
    lambda: using_a_package(lambda lab: 1 + counted(lab.locked()) // 9),
    "something else",
)
MATCHING["both_sides_log_to_a_registry_with_a_lock"] = lambda: using_a_package(
    lambda lab: counted(lab.locked()) and 2, lambda lab, _: counted(lab.locked())
)


def with_a_tokenizer(factor, action):
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel({"a": 0}, "a"))
    return job(lambda: factor(tokenizer), batch=after(lambda n: action(tokenizer, n)))


def padded(tokenizer, length):
    tokenizer.enable_padding(length=length)
    return len(tokenizer.encode("a"))


MATCHING["both_sides_set_a_tokenizers_padding"] = lambda: with_a_tokenizer(lambda it: padded(it, 2), padded)
REFUSED["batch_sets_a_tokenizers_padding"] = (
    lambda: with_a_tokenizer(lambda it: len(it.encode("a")), lambda it, n: padded(it, 1 + n // 5)),
    "for batch(5)",
)
REFUSED["batch_adds_a_token"] = (
    lambda: with_a_tokenizer(lambda it: it.get_vocab_size(), lambda it, n: n == 5 and it.add_tokens(["b"])),
    "for batch(5)",
)


@refused("for batch(5)")
def batch_sets_a_compiled_librarys_variable():
    libc = ctypes.CDLL(None)
    libc.getenv.restype = ctypes.c_char_p
    sets = after(lambda n: libc.setenv(b"MESHCUT_TEST_IN_C", b"%d" % (1 + n // 5), 1))
    return job(lambda: int(libc.getenv(b"MESHCUT_TEST_IN_C")), batch=sets)


MATCHING["step_calls_a_compiled_function"] = lambda: job(lambda: 1 + xxhash.xxh32_intdigest(b"") % 2)


@refused("stages")
def batch_changes_a_list_on_one_of_pythons_modules():
    string.stages = ["short"]
    return job(lambda: len(string.stages[0]), batch=after(lambda n: n == 5 and string.stages.insert(0, "longer")))


@refused("for batch(5)")
def batch_sets_a_level_that_the_step_looks_up():
    sets = after(lambda n: logging.getLogger("a job").setLevel(1 + n // 5))
    return job(lambda: logging.getLogger("a job").level, batch=sets)


# Moves.


def keeping_the_first_bias(move):
    def keeps(model):
        model.first = move(model.to(accelerator()).bias.detach())
        model.first = model.first.clone() if accelerator() == "cpu" else model.first

    return prepared(keeps, step=lambda m, o, x: step(m, o, x, 1 + 9 * (m.bias.detach().cpu() - m.first).norm()))


@matches
def move_to_a_device_from_a_config():
    config = json.loads('{"device": "cpu"}')
    return keeping_the_first_bias(lambda bias: bias.to(config["device"]))


MATCHING["move_by_as_tensor"] = lambda: keeping_the_first_bias(lambda bias: torch.as_tensor(bias, device="cpu"))
MATCHING["move_by_type"] = lambda: keeping_the_first_bias(lambda bias: bias.type(torch.FloatTensor))
REFUSED["move_to_a_computed_device"] = lambda: keeping_the_first_bias(lambda x: x.to("CPU".lower())), "was moved"


@matches
def move_to_a_devices_own_text():
    def moves(model, optimizer, x):
        kind = model.bias.device.type
        return step(model, optimizer, x.to(kind), model.bias.to(torch.device(kind)).exp().mean())

    return prepared(lambda model: model.to(accelerator()), step=moves)


# What `make` sets.


@matches
def batch_caches_what_make_has_set():
    config = {"scale": 1, "more": {}}
    scale, sets = functools.cache(lambda: config["scale"]), lambda _: config.update(scale=2, more={"factor": 0.5})
    given = lambda n: {"x": batch(n) * scale(), **config["more"]}
    return prepared(sets, batch=given, step=lambda model, optimizer, named: step(model, optimizer, **named))


@refused("data")
def make_scales_a_large_array_and_has_to_run_again():
    data = np.ones(1 << 18)
    return prepared(lambda _: np.multiply(data, 0.5, data), step=counting()[1])


@matches
def step_clips_its_numbers_and_takes_the_largest():
    factor = lambda x: np.clip(max(each.item() for each in x[0]), 0.5, 1.5)
    return job(step=lambda model, optimizer, x: step(model, optimizer, x, factor(x)))


@matches
def make_replaces_a_large_array_and_has_to_run_again():
    data = [np.ones(1 << 18)]
    return prepared(lambda _: data.append(data.pop() / 2), step=counting()[1], batch=lambda n: batch(n) * data[0][0])


# Tensors from outside `make`.


def with_banks(banks, **given):
    def fills(model, optimizer, x):
        for bank in banks:
            bank[1:].lerp_(x[0, 1:], 0.5)
        return step(model, optimizer, x, sum(banks).norm())

    return job(step=fills, **given)


MATCHING["step_writes_to_global_tensors"] = lambda: with_banks([torch.ones(4) / 2, torch.zeros(4)])


@refused("part")
def batch_reads_a_view_of_a_tensor_that_the_step_writes():
    part = (bank := torch.ones(4))[2]
    return with_banks([bank], batch=lambda n: batch(n) * part)


@refused("data")
def weight_is_a_slice_of_the_data():
    def make():
        (model := net()).weight = torch.nn.Parameter(data[:2])
        return model, torch.optim.SGD(model.parameters(), 0.1)

    data = batch(0)
    return job(make=make, batch=lambda _: data.clone())


@refused("window")
def step_fills_a_deque():
    window = collections.deque(maxlen=9)
    return job(lambda: window.append(1) or 1)


# What a batch holds beside its items.


class ByAttribute(dict):
    def __init__(self, **items):
        super().__init__(items)
        self.__dict__ = self


@dataclasses.dataclass
class Weighted:
    x: torch.Tensor

    def __post_init__(self):
        self.weight, self.count = self.x.abs().mean(), int((self.x > 0).sum())


def weighted_dict(n):
    given = collections.UserDict(x=batch(n))
    vars(given).update(weight=batch(n).abs().mean(), count=n)
    return given


def reading(factor, make_batch):
    return lambda: job(step=lambda m, o, given: step(m, o, batch(0), factor(given)), batch=make_batch)


MATCHING["dict_is_read_by_attribute"] = reading(lambda it: it.x.abs().mean(), lambda n: ByAttribute(x=batch(n)))
MATCHING["dataclass_has_more_than_fields"] = reading(lambda it: it.weight * it.count / 9, lambda n: Weighted(batch(n)))
MATCHING["dict_has_attributes"] = reading(lambda it: it.weight * it.count / 9, weighted_dict)
MATCHING["batch_requires_a_gradient"] = reading(
    lambda x: torch.autograd.grad(x.square().mean(), x)[0].norm(), lambda n: batch(n).requires_grad_()
)


def with_attributes(of):
    def make_batch(n):
        vars(given := Plain(x=batch(n))).update(of(given["x"]))
        return given

    Plain = type("Plain", (dict,), {})
    return make_batch


MATCHING["dict_mirrors_its_items"] = reading(lambda it: it.x.norm(), with_attributes(lambda x: {"x": x}))
MATCHING["dict_has_masks_under_the_same_keys"] = reading(
    lambda it: it.masks["x"].sum() / 9, with_attributes(lambda x: {"masks": {"x": x > 0}})
)
REFUSED["dict_has_a_private_number"] = (
    reading(lambda it: float(it._count), with_attributes(lambda x: {"_count": int((x > 0).sum())})),
    "for batch(1)",
)


@refused("for batch(1)")
def step_asks_a_batch_for_its_words():
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel({"a": 0}, "a"))
    encodes = lambda n: transformers.BatchEncoding({"x": batch(n)}, [tokenizer.encode("a" * (n + 1))])
    return reading(lambda given: given.token_to_chars(0).end, encodes)()


@matches
def make_is_the_first_to_use_a_path():
    class Base:
        __slots__ = ("parts", "text")

    class Hiding(Base):
        """As `pathlib`'s classes are in Python 3.13."""

        __slots__ = ()
        text = property(lambda self: self.parts + "/")

    path = Hiding()
    path.parts = "a"
    return prepared(lambda _: setattr(path, "parts", "b"))


def masks_a_reshape(x):
    flat = x.reshape(-1)
    flat[flat < 0] = 0
    return x.abs().mean() + flat.mean()


STRIDED = {"a_slice": lambda x: x[:, :3], "transposed": torch.t, "sparse": lambda x: x[:, ::2]}
STRIDED |= {"expanded": lambda x: x[0].expand(8, 4), "windows": lambda x: x.flatten().unfold(0, 4, 2)}
for name, view in STRIDED.items():
    MATCHING[f"step_reshapes_a_batch_that_is_{name}"] = reading(masks_a_reshape, lambda n, view=view: view(batch(n)))


@matches
def step_logs_and_prints_through_a_package_that_keeps_a_history():
    def factor():
        log.warning("A step")
        lab.print_line("A step")
        return 1

    (log := logging.Logger("own")).addFilter((lab := installed()).print_line)
    return job(factor)


@matches
def both_sides_fill_one_dict_with_their_own_items():
    def ones(length):
        if length not in made:
            made[length] = np.ones(length)
        return made[length]

    made = {}
    return job(lambda: ones(2).sum(), batch=lambda n: batch(n) * float(ones(5 + n % 3).mean()))
