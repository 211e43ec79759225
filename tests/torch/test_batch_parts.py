"""What a step asks about a batch's scalars and attributes gets eager PyTorch's answer, or is refused with the line."""

import collections
import dataclasses
import enum
import functools
import numbers
import operator
import sys

import numpy as np
import pytest

torch = pytest.importorskip("torch")
import meshcut.torch  # noqa: E402
from meshcut import BadInput  # noqa: E402
from meshcut.errors import BrokenRule  # noqa: E402
from tests.torch.eager_loop import initial_state, translated  # noqa: E402
from tests.torch.sharing_jobs import reading, with_attributes  # noqa: E402
from tests.torch.stateful_jobs import batch  # noqa: E402
from tests.torch.test_python_state import assert_as_eager, built, caller  # noqa: E402

YES, MISSING = True, object()
LINE = r"test_batch_parts.py:\d+"


def scalars(n):
    return {"flag": n % 2 == 0, "other": n % 3 == 0, "count": n, "rate": 1 / (n + 1), "always": True}


def by_value(given):
    match given["flag"]:
        case True:
            return 1
    return 0


def by_class(given):
    match given["rate"], given["flag"]:
        case float(rate), bool():
            return rate
    return 0


def catches(given):
    try:
        return given["flag"] is True
    except Exception:
        return 0


@functools.singledispatch
def dispatched(_):
    return 0


dispatched.register(float, lambda rate: rate)


def defined(source, file):
    exec(compile(source, file, "exec"), variables := {})
    return variables["f"]


def of_a_library(test):
    return defined(f"f = lambda it: {test}", "/site-packages/a_library.py")


REFUSED = {
    "is_true": lambda it: it["flag"] is True,
    "is_not_false": lambda it: 1 if it.get("flag") is not False else 0,
    "reversed": lambda it: True is it["flag"],
    "by_name": lambda it: it["flag"] is YES,
    "two_flags": lambda it: it["flag"] is it["other"],
    "in_a_generator": lambda it: sum(each is True for each in it.values()),
    "computed": lambda it: (it["count"] > 3) is True,
    "from_a_tensor": lambda it: (torch.ones(()) * it["rate"] > 0.3).item() is True,
    "operator": lambda it: operator.is_(it["flag"], True),
    "operator_by_name": defined("from operator import is_not\nf = lambda it: is_not(False, it['flag'])", "a.py"),
    "match": by_value,
    "caught": catches,
    "in_a_library": of_a_library("it['flag'] is True"),
    "type_in_a_library": of_a_library("type(it['rate']) is float"),
    "operator_called_by_c": lambda it: sum(map(operator.is_, it.values(), [True])),
}
MATCHING = {
    "as_numbers": lambda it: it["flag"] * it["count"] * it["rate"],
    "other_tests": lambda it: (it["flag"] is not None) + (it["flag"] is MISSING) + 2 * (it["count"] is True),
    "operator": lambda it: operator.is_(it["flag"], None) + 2 * operator.is_not(it["flag"], MISSING),
    "itself": lambda it: it["flag"] is it["flag"],
    "beside_another_flag": lambda it: it["flag"] + it["flag"] * (YES is True),
    "isinstance": lambda it: sum(isinstance(x, kind) for x in it.values() for kind in (bool, int, numbers.Real)) / 9,
    "type": lambda it: (type(it["flag"]) is bool) + (type(it["count"]) is int) + (type(it["rate"]) is float),
    "type_beside_a_use_as_a_class": lambda it: isinstance(it, type) + (type(it["rate"]) is float) + (type(int) is type),
    "match": by_class,
    "isscalar": lambda it: np.isscalar(it["rate"]),
    "singledispatch": lambda it: dispatched(it["rate"]),
    "constant_in_a_library": of_a_library("it['always'] is False"),
}


@pytest.mark.parametrize("name", REFUSED)
def test_a_test_that_a_stand_in_would_answer_wrongly_is_refused(name):
    with pytest.raises(BadInput, match=f"(?s)(tests a number|needs a tensor's value).*{LINE}"):
        initial_state(built(**reading(lambda it: 1 + REFUSED[name](it), scalars)()))


@pytest.mark.parametrize("name", MATCHING)
def test_any_other_use_of_a_scalar_matches_eager(name):
    ask = MATCHING[name]
    assert_as_eager(reading(lambda it: 1 + ask(it), scalars))


def test_private_settings_are_the_real_ones():
    mode = enum.Enum("Mode", "MEAN SUM")
    private = lambda x: {"_flag": True, "_mode": mode.SUM, "_options": {"pad": [0, MISSING]}, "_unread": x.tolist()}
    ask = lambda it: (it._flag is True) + (it._mode is mode.SUM) + (it._options["pad"][1] is MISSING)
    assert_as_eager(reading(ask, with_attributes(private)))


@pytest.mark.parametrize("early, late", [(None, 1), (True, False), (1, True), (["a"], ["b"])])
def test_a_private_setting_that_the_arithmetic_depends_on_may_not_change(early, late):
    def make_batch(n):
        return with_attributes(lambda _: {"_mode": early if n < 30 else late})(n)

    built(**reading(lambda _: 1, make_batch)()).frontend.confirm_step(30)
    (job := built(**reading(lambda it: 1 + (repr(it._mode) == repr(early)), make_batch)())).frontend.confirm_step(29)
    with pytest.raises(BrokenRule, match=r"(?s)batch\(30\).*_jobs.py:\d+"):
        job.frontend.confirm_step(30)


@pytest.mark.parametrize("name", ["_count", "_task"])
def test_any_private_attribute_is_the_batchs_own(name):
    task = type("Task", (), {})()
    ask = lambda it: (it._task is task) if name == "_task" else 1 + vars(it)[name]
    assert_as_eager(reading(ask, with_attributes(lambda _: {"_count": 1, "_task": task})))


def test_a_step_may_keep_a_batch_that_has_private_attributes():
    def case():
        kept = {}
        return reading(lambda it: kept.update(last=it) or 1, with_attributes(lambda x: {"_rows": x.tolist()}))()

    assert_as_eager(case)


def test_a_called_function_sees_each_arguments_private_settings():
    call, read = caller(built())[0], lambda _, it: torch.ones(()) * it._factor
    assert [call(read, with_attributes(lambda _, x=x: {"_factor": x})(0)) for x in (1, 2)] == [1, 2]


def padded_or_cut(n):
    return batch(n)[:, :3].contiguous() if n % 4 < 3 else batch(n)[:, :3]


@pytest.mark.parametrize("offset", [0, 3])
def test_strides_may_differ_if_nothing_is_reshaped_before_the_write(offset):
    def masks(x):
        x[x < 0] = 0
        return x.reshape(-1).mean()

    assert_as_eager(reading(masks, lambda n: padded_or_cut(n + offset)))


@pytest.mark.parametrize("reshape", [torch.flatten, torch.Tensor.contiguous, lambda x: x.reshape(-1)])
def test_strides_may_differ_before_a_write_to_a_reshape(reshape):
    assert_as_eager(reading(lambda x: reshape(x).abs_().mean() + x.mean(), padded_or_cut))


def test_a_debugger_still_sees_the_lines_of_a_watched_function():
    ask, events, previous = MATCHING["other_tests"], [], sys.gettrace()

    def debugger(frame, event, _):
        return debugger if frame.f_code is ask.__code__ and not debugger.see(event) else None

    debugger.see = events.append
    sys.settrace(debugger)
    try:
        initial_state(built(**reading(ask, scalars)()))
    finally:
        sys.settrace(previous)
    assert {*events} == {"call", "line", "return"}


@pytest.mark.parametrize("kind", [enum.Enum, enum.IntEnum])
def test_an_enum_that_changes_ends_the_run_at_once(kind):
    warm, main = kind("Phase", "WARM MAIN")
    case = reading(lambda phase: 1 + (phase is warm), lambda n: warm if n < 30 else main)
    assert_as_eager(case)
    with pytest.raises(BrokenRule, match=r"(?s)batch\(30\).*_jobs.py:\d+"):
        built(**case()).frontend.confirm_step(30)


@dataclasses.dataclass
class Slotted:
    __slots__ = ("weight", "x")
    x: torch.Tensor


CONTAINERS = {
    "tuple": lambda x: type("Pair", (tuple,), {})([x]),
    "namedtuple": type("Pair", (collections.namedtuple("Pair", "x"),), {}),
    "list": lambda x: type("Rows", (list,), {})([x]),
    "list_with_slots": lambda x: type("Rows", (list,), {"__slots__": ("weight",)})([x]),
    "dict_with_slots": lambda x: type("Items", (dict,), {"__slots__": ("weight", "unset")})(x=x),
    "dataclass_with_slots": Slotted,
}


def weighted(container):
    def make_batch(n):
        given = container(batch(n))
        given.weight = batch(n).abs().mean()
        return given

    return {"batch": make_batch, "step": lambda _, __, given: {"weight": 1 * getattr(given, "weight", 1)}}


@pytest.mark.parametrize("name", CONTAINERS)
def test_the_attributes_of_any_container_travel(name):
    metrics = translated(job := built(**weighted(CONTAINERS[name])), initial_state(job), 3).metrics
    assert [each["weight"] for each in metrics] == pytest.approx([batch(n).abs().mean().item() for n in range(3)])


def test_the_attribute_of_a_tensor_may_not_decide_the_arithmetic():
    case = weighted(torch.clone)
    assert_as_eager(reading(torch.mean, case["batch"]))
    with pytest.raises(BadInput, match=rf"(?s)batch\(1\).*{LINE}"):
        initial_state(built(**case))


def test_a_flag_may_be_tested_by_a_function_in_c():
    assert_as_eager(reading(lambda it: 1 + (bool in map(type, it.values())), scalars))


def test_a_float_of_numpys_is_a_tensor_here_and_in_the_loop_that_a_job_stands_for():
    assert torch.is_tensor(meshcut.torch.deliver(np.float64(1)))
    assert_as_eager(reading(lambda rate: 1 + isinstance(rate, float), lambda n: np.float64(n)))
