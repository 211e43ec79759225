"""What a step does with a batch's layout and private attributes, and with kept tensors, matches eager PyTorch."""

import contextlib
import contextvars
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

torch = pytest.importorskip("torch")
from meshcut import BadInput  # noqa: E402
from tests.torch import stateful_jobs  # noqa: E402
from tests.torch.sharing_jobs import reading, with_attributes  # noqa: E402
from tests.torch.stateful_jobs import batch  # noqa: E402
from tests.torch.test_python_state import assert_as_eager  # noqa: E402


def assert_as_eager_or_refused(case):
    with contextlib.suppress(BadInput):
        assert_as_eager(case)


def assert_accepted(case):
    try:
        assert_as_eager(case)
    except BadInput as refusal:
        raise AssertionError(str(refusal)) from refusal


def through_a_view(x):
    x.T.reshape(-1)[:8] = 0
    return x.abs().mean()


def through_a_copy(x):
    (copy := x.clone()).flatten()[::2] = 0
    return copy.abs().mean()


def transposed(n):
    return batch(n).T.contiguous().T


@pytest.mark.parametrize("scale", [torch.Tensor.mul_, torch.mul, pytest.param(lambda x, _: x, id="unwritten")])
@pytest.mark.parametrize("write", [through_a_view, through_a_copy])
def test_a_write_to_a_reshape_of_a_transposed_batch(write, scale):
    assert_as_eager(reading(lambda x: write(scale(x, 2)), transposed))


@pytest.mark.parametrize(
    "case",
    [
        reading(lambda x: through_a_copy(x[1:]), transposed),
        reading(through_a_view, lambda n: transposed(n) if n else batch(n)),
    ],
    ids=["copy_of_a_part", "later_batches"],
)
def test_a_write_to_a_reshape_depends_on_no_layout(case):
    assert_as_eager(case)


def test_a_private_attribute_that_batch_0_lacks():
    late = lambda n: with_attributes(lambda _: {"_weight": 0.5} if n > 3 else {})(n)
    assert_as_eager_or_refused(reading(lambda it: getattr(it, "_weight", 1.0), late))


@pytest.mark.parametrize(
    "ask",
    [
        lambda it: getattr(it._config, "weight", 1.0),
        lambda it: 1 + isinstance(it._extra, dict),
        lambda it: 1 + (it._config.kind == "long"),
    ],
    ids=["getattr", "isinstance", "kind"],
)
def test_an_unsent_attribute_answers_no_question(ask):
    private = lambda x: {"_config": SimpleNamespace(weight=0.5, kind="long"), "_extra": {"x": x + 1}}
    assert_as_eager_or_refused(reading(ask, with_attributes(private)))


def test_a_private_attribute_may_differ_if_another_object_has_its_name():
    other = SimpleNamespace(_rows=2)
    assert_accepted(reading(lambda _: other._rows, with_attributes(lambda x: {"_rows": x.tolist()})))


def test_an_unsent_dict_that_is_read_by_attribute_gives_no_default():
    config = type(
        "Config", (dict,), {"__getattr__": lambda self, name: object.__getattribute__(SimpleNamespace(**self), name)}
    )
    private = with_attributes(lambda _: {"_config": config(weight=0.5)})
    assert_as_eager_or_refused(reading(lambda it: getattr(it._config, "weight", 1.0), private))


def test_a_private_object_may_gain_an_attribute():
    private = lambda n: with_attributes(lambda _: {"_it": SimpleNamespace(**({"weight": 0.5} if n > 3 else {}))})(n)
    assert_as_eager_or_refused(reading(lambda it: getattr(it._it, "weight", 1.0), private))


def moved(value):
    if isinstance(value, list):
        return [moved(each) for each in value]
    return value.to("cpu") if hasattr(value, "to") else value


@pytest.mark.parametrize("private", [[Path("a.png")], torch.nn.Identity()], ids=["paths", "module"])
def test_a_step_may_move_all_attributes_of_its_batch(private):
    move = lambda it: len([moved(each) for each in vars(it).values()])
    assert_accepted(reading(move, with_attributes(lambda _: {"_extra": private})))


def test_a_later_attribute_whose_name_is_in_a_variable():
    name = "boost"

    def tagged(n):
        vars(x := batch(n)).update({name: 3.0} if n > 3 else {})
        return x

    assert_as_eager_or_refused(reading(lambda x: getattr(x, name, 1.0), tagged))


def test_strides_may_differ_if_a_slice_is_copied_whatever_they_are():
    def shifted(x):
        (copy := x.mul_(2)[:, 1:].contiguous())[:, 0] = 1
        return copy.abs().mean()

    assert_accepted(reading(shifted, lambda n: batch(n).repeat(1, 1 + n % 2)[:, : batch(n).shape[1]]))


def test_a_write_to_a_clone_of_a_written_batch_that_is_transposed_later():
    def through_a_copy(x):
        (copy := x.mul_(2).clone()).flatten()[::2] = 0
        return copy.abs().mean()

    assert_as_eager(reading(through_a_copy, lambda n: batch(n).T.contiguous().T if n > 3 else batch(n)))


def test_a_flag_may_be_told_from_a_tensor_by_identity():
    flagged = lambda n: {"x": batch(n), "flag": n % 2 == 0}
    assert_accepted(reading(lambda it: sum(each is not it["x"] for each in it.values()), flagged))


def test_a_later_tensor_may_have_an_attribute_that_nobody_reads():
    def tagged(n):
        vars(x := batch(n)).update({"source": "extra"} if n > 3 else {})
        return x

    assert_accepted(reading(torch.mean, tagged))


def test_an_optimizer_may_start_two_entries_from_one_gradient():
    class Storm(torch.optim.Optimizer):
        @torch.no_grad()
        def step(self):
            for p in self.param_groups[0]["params"]:
                state = self.state[p]
                state["d"] = p.grad + 0.5 * (state["d"] - state["last"]) if state else p.grad.detach()
                state["last"] = p.grad.detach()
                p -= 0.05 * state["d"]

    make = lambda: ((model := stateful_jobs.net()), Storm(model.parameters(), {"lr": 0.05}))
    assert_accepted(lambda: stateful_jobs.job(make=make))


def in_a_context_variable():
    count = contextvars.ContextVar("count", default=0)
    return stateful_jobs.job(lambda: count.set(count.get() + 1) and 0.9 ** count.get())


def in_an_array():
    count = np.zeros(1)
    return stateful_jobs.job(lambda: 0.9 ** np.add(count, 1, out=count)[0])


def in_the_data_of_a_global():
    count = torch.zeros((), requires_grad=True)
    return reading(lambda x: setattr(count, "data", count + (x > 0).sum()) or 0.99**count, batch)()


def interpolated():
    seen = SimpleNamespace(steps=0)
    return stateful_jobs.job(lambda: setattr(seen, "steps", seen.steps + 1) or np.interp(seen.steps, [0, 9], [0, 1]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="None of these takes a stand-in.")
@pytest.mark.parametrize("case", [in_a_context_variable, in_an_array, in_the_data_of_a_global, interpolated])
def test_a_counter_may_be_kept_or_used_outside_python(case):
    assert_accepted(case)


def test_a_counter_may_go_into_divmod():
    def case():
        seen = SimpleNamespace(steps=0)
        return stateful_jobs.job(lambda: setattr(seen, "steps", seen.steps + 1) or 1 + sum(divmod(seen.steps, 4)))

    assert_accepted(case)
