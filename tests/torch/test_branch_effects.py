"""Whatever a branch does is selected, or the step is refused. `max` and `min` are branches too.

PYTEST_DONT_REWRITE, since only code that was compiled from its file as it stands can be selected.
"""

import math
import os
from functools import partial

import numpy as np
import pytest

torch = pytest.importorskip("torch")
from torch.utils.checkpoint import checkpoint  # noqa: E402

import meshcut.torch  # noqa: E402
from meshcut import BadInput  # noqa: E402
from tests.torch import stateful_jobs  # noqa: E402
from tests.torch.eager_loop import initial_state, translated  # noqa: E402
from tests.torch.test_selections import assert_as_eager, batch, loss_of, make, update  # noqa: E402


def writes_to_from_numpy(x):
    weights = torch.from_numpy(np.ones(3, "float32"))
    if x > 0:
        weights[0] = 0.1
    return weights.mean()


def backward_if(x, loss):
    if x > 0:
        loss.backward()


def reaches_its_callers_leaf(x):
    leaf = torch.ones((), requires_grad=True)
    leaf.grad = torch.zeros(())
    backward_if(x, 3 * leaf)
    return leaf.grad


def runs_a_hook_by_grad(x):
    leaf, seen = torch.ones((), requires_grad=True), torch.zeros(())
    (y := 2 * leaf).register_hook(lambda grad: seen.add_(grad))
    loss = 3 * y
    if x > 0:
        torch.autograd.grad(loss, leaf)
    return seen


def writes_to_a_base(x):
    whole = torch.ones(4)
    view = whole[:2]
    if x > 0:
        view._base.mul_(0.5)
    return whole.sum()


def writes_through_another_dtype(x):
    whole = torch.ones(2, 2)
    if x > 0:
        whole.view(torch.int32)[0] = 0
    return whole.sum()


def replaces_data(x):
    tensor = torch.ones(2)
    saved = tensor.data
    if x > 0:
        tensor.data = tensor.data * 3
    return tensor.sum() + 10 * saved.sum()


class Damper:
    def weight(self, x):
        __weight = 1.0
        if x > 0:
            __weight = 0.1
        return __weight


def assigns_to_a_mangled_name(x):
    return Damper().weight(x)


def carries_a_variable_through_a_loop(x):
    total = 0.0
    for at, value in enumerate([x + 2, x + 3, x - 1, x * 2, x + 4]):
        if at == 0 or value > 1:
            total += before if at else 0.0  # noqa: F821
            before = value.item()  # noqa: F841
    return total


def is_read_through_locals(x):
    if x > 0:  # noqa: SIM108
        spike = 1.0
    else:
        spike = 0.0
    return locals()["spike"]


def imports(x):
    if x > 0:
        from math import e as base
    else:
        from math import pi as base
    return base


def captures(x):
    scale = 1.0
    if x > 0:
        match [3.0]:
            case [scale]:
                pass
    return scale


def assigns_in_a_test(x):
    scale = 1.0
    if x > 0 and (scale := 3 * x.item()) > 0:
        pass
    return scale


def assigns_in_a_test_that_fails(x):
    scale = 1.0
    if x > 0 and (scale := 3 * x.item()) > 5:
        scale = 7.0
    return scale


def assigns_in_an_inner_function(x):
    def double():
        nonlocal scale
        scale *= 2

    scale = 1.0
    if x > 0:
        double()
    return scale


def binds_in_one_branch(x):
    if x > 0:
        late = 3.0
    return late if x > 0 else 0.0


def defines_a_function_of_its_own(x):
    if x <= 0:
        return 0.0

    def double(y):
        return 2 * y

    return double(x.item())


def leaves_different_temporaries(x):
    if x > 0:
        word, y = "up", x + 1
        print(word)
    else:
        word, y = None, x - 1
    return y


def hooks_a_tensor_of_its_own(x):
    result = 0.0
    if x > 0:
        y = 2 * (leaf := torch.ones((), requires_grad=True))
        y.register_hook(lambda grad: grad * 5)
        result = torch.autograd.grad(y, leaf)[0]
    return result


def chooses_inside_a_generator(x):
    scales = [2.0, 3.0]
    chosen = (scales[at] if x > at - 1 else 0.0 for at in range(2))
    return sum(chosen)


def casts_under_an_autocast(x):
    weight, y = torch.ones(1, 1, requires_grad=True), 0.0
    with torch.autocast("cpu"):
        if x > 0:
            y = (weight @ weight).item()
        return (weight @ weight).item() + y


def sums_tensors_and_numbers(x):
    total = max(0.0, x + 0.5)
    total += 1
    total *= x
    (larger := max(0.0, x + 2)).mul_(3)
    total += larger
    return total


SELECTED = [writes_to_from_numpy, reaches_its_callers_leaf, runs_a_hook_by_grad, writes_to_a_base, replaces_data]
SELECTED += [writes_through_another_dtype, assigns_to_a_mangled_name, carries_a_variable_through_a_loop, imports]
SELECTED += [is_read_through_locals, captures, assigns_in_a_test, assigns_in_an_inner_function, binds_in_one_branch]
SELECTED += [defines_a_function_of_its_own, leaves_different_temporaries, hooks_a_tensor_of_its_own]
SELECTED += [
    assigns_in_a_test_that_fails,
    sums_tensors_and_numbers,
    chooses_inside_a_generator,
    casts_under_an_autocast,
]


def reporting(function):
    return lambda model, optimizer, given: {"y": function(given["labels"][0].float())}


@pytest.mark.parametrize("function", SELECTED)
def test_an_effect_is_selected(function):
    assert_as_eager(make, reporting(function))


def hooks_a_node(x):
    y = 2 * (leaf := torch.ones((), requires_grad=True))
    if x > 0:
        y.grad_fn.register_prehook(lambda grads: (grads[0] / 10,))
    return torch.autograd.grad(y, leaf)[0]


def leaves_a_cast_in_autocasts_cache(x):
    weight = torch.ones(1, 1, requires_grad=True)
    with torch.autocast("cpu"):
        if x > 0:
            weight.data.mul_(2)
            weight @ weight
        return (weight @ weight).item()


def defines_two_functions(x):
    if x > 0:

        def weighted():
            return 1.0
    else:

        def weighted():
            return 2.0

    return weighted()


def terms(x):
    if x > 0:
        yield 1.0


def yields(x):
    return sum(terms(x))


def asks_whether_it_is_bound(x):
    if x > 0:
        late = 1.0
    return "late" in locals()


def carries_a_text_through_a_loop(x):
    total = 0.0
    for at in range(3):
        if at == 0 or x > 0:
            total += len(text) if at else 0  # noqa: F821
            text = "a" * at  # noqa: F841
    return total


def writes_to_a_shared_array(x):
    weights = torch.from_numpy(array := np.ones(3, "float32"))
    if x > 0:
        weights[0] = 0.1
    return float(array.sum())


def sets_the_environment(x):
    if x > 0:
        os.environ["MESHCUT_TEST_OF_A_BRANCH"] = "1"
    return 0


def seeds_a_generator(x):
    generator = torch.Generator()
    if x > 0:
        generator.manual_seed(1)
    return torch.rand((), generator=generator)


def writes_to_what_max_has_chosen(x):
    larger = max(x, y := 1 - x)
    larger += 1
    return y


def writes_to_a_choice_of_a_choice(x):
    first = (y := x + 1) if x > 0 else x + 2
    second = first if x > -1 else x + 3
    second += 1
    return y


def rewinds_the_generator(x):
    state, first = torch.get_rng_state(), torch.rand(())
    if x > 0:
        torch.set_rng_state(state)
    return first == torch.rand(())


def adds_to_a_tensor_or_a_number(x):
    total = extra = x + 1 if x > 0 else 0.0
    total += 1
    return extra


def asks_which_has_won(x):
    larger = max(both := [x + 1, 1 - x])
    return sum(each * (2 if each is larger else 1) for each in both)


def replays_a_draw_in_either_branch(x):
    state, first = torch.get_rng_state(), torch.rand(())
    torch.set_rng_state(state)
    return first == (torch.rand(()) if x > 0 else torch.rand(()))  # noqa: RUF034


REFUSED = {
    asks_which_has_won: "with `is`",
    replays_a_draw_in_either_branch: "repeats an earlier one",
    rewinds_the_generator: "repeats an earlier one",
    adds_to_a_tensor_or_a_number: "selected from",
    writes_to_a_choice_of_a_choice: "selected from",
    hooks_a_node: "added a hook",
    leaves_a_cast_in_autocasts_cache: "autocast",
    defines_two_functions: "`weighted`",
    yields: "needs a tensor's value",
    asks_whether_it_is_bound: "`late`",
    carries_a_text_through_a_loop: "`text`",
    writes_to_a_shared_array: "array",
    sets_the_environment: "outside the process",
    seeds_a_generator: "seed",
    writes_to_what_max_has_chosen: "selected from",
}


@pytest.mark.parametrize("function", REFUSED)
def test_an_effect_that_cannot_be_selected_is_refused(function):
    with pytest.raises(BadInput, match=REFUSED[function]):
        initial_state(meshcut.torch.job({"data": 1}, make, reporting(function), batch))


class SkipsSpikes(torch.optim.SGD):
    def step(self):
        if self.param_groups[0]["params"][0].grad.isfinite().all():
            super().step()


def test_an_optimizer_may_skip_its_base_classs_step():
    def step(model, optimizer, given):
        return {"it": update(model, optimizer, loss_of(model, given) * given["factor"]) and model.it}

    assert_as_eager(lambda: (model := make()[0], SkipsSpikes(model.parameters(), 0.05)), step)


def test_a_draw_after_a_branch_is_not_the_branchs_own():
    def step(model, optimizer, given):
        first = torch.zeros(())
        if given["factor"] > 0:
            first = torch.rand((), generator=generator)
        return {"is_same": first == torch.rand((), generator=generator)}

    generator, job = torch.Generator(), meshcut.torch.job({"data": 1}, make, step, batch)
    assert not any(each["is_same"] for each in translated(job, initial_state(job), 3).metrics)


def test_a_kept_tensor_that_was_chosen_may_be_written_to():
    def step(model, optimizer, given):
        model.best = max(model.best, given["x"][0].sum())
        model.best *= 0.9
        return {"best": model.best}

    def made():
        model, optimizer = make()
        model.best = torch.zeros(())
        return model, optimizer

    assert_as_eager(made, step)


def two_heads(kind, **settings):
    def made():
        heads = torch.nn.ModuleList([stateful_jobs.net(), stateful_jobs.net()])
        heads.it, heads[1].bias.data = 0, heads[1].bias.data + 0.3
        return heads, kind(heads.parameters(), 0.05, **settings)

    return made


def mean_of_some_rows(model, given):
    rows = (given["labels"] > 0).float() * (given["labels"][0] > 0)
    return (model(given["x"]).square().sum(1) * rows).sum() / rows.sum()


EXTREMES = {
    "a hinge beside a loss": lambda model, x: loss_of(model, x) + max(0, model(x["x"]).mean()),
    "only hinges": lambda model, x: sum(max(0.0, 1 - y) for y in model(x["x"])[:, 0]),
    "the larger of several": lambda model, x: max([(model(x["x"][at]) - at).square().sum() for at in range(3)]),
    "a loser that is NaN": lambda model, x: loss_of(model, x) + max(0.0, mean_of_some_rows(model, x)),
    "a loser that overflows": lambda model, x: (y := loss_of(model, x)) + min((y * x["factor"]).exp(), 3.0),
    "a reentrant checkpoint": lambda model, x: (
        loss_of(model, x)
        + max(0.0, checkpoint(lambda _: mean_of_some_rows(model, x), model.bias * 1, use_reentrant=True))
    ),
    "a clamp": lambda model, x: (y := loss_of(model, x)) + min(max(0.5, mean_of_some_rows(model, x)), y),
    "a gradient's norm": lambda model, x: torch.autograd.grad(
        loss_of(model, x) + max(0.0, mean_of_some_rows(model, x)), model.weight, create_graph=True
    )[0].norm(),
}


@pytest.mark.parametrize("name", EXTREMES)
def test_max_and_min_have_the_gradients_of_eager_pytorch(name):
    assert_as_eager(make, lambda model, optimizer, given: update(model, optimizer, EXTREMES[name](model, given)))


def the_worse_head(model, optimizer, given):
    return update(model, optimizer, max(loss_of(head, given) for head in model))


def a_penalty_on_another_head(model, optimizer, given):
    return update(model, optimizer, loss_of(model[0], given) + max(1.0, loss_of(model[1], given)))


def both_heads_unless_they_tie(model, optimizer, given):
    one, other = (loss_of(head, given) * (given["factor"] < 2) for head in model)
    (max(one, other) + 0.1 * min(one, other)).backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 0.5)
    optimizer.step()
    optimizer.zero_grad()
    return {"one": one, "other": other}


def two_passes(model, optimizer, given):
    max(loss_of(model[0], given) * given["factor"].clamp(max=9), 3 * loss_of(model[1], given)).backward()
    return update(model, optimizer, max(head(given["x"])[0, 0] for head in model))


def makes_its_optimizer(model, _, given):
    return the_worse_head(model, torch.optim.AdamW(model.parameters(), 0.05), given)


SGD, ADAMW = two_heads(torch.optim.SGD), two_heads(torch.optim.AdamW)
UPDATES = [(SGD, the_worse_head), (SGD, a_penalty_on_another_head), (ADAMW, the_worse_head), (ADAMW, two_passes)]
UPDATES += [(ADAMW, a_penalty_on_another_head), (two_heads(torch.optim.AdamW, fused=True), both_heads_unless_they_tie)]
UPDATES += [(two_heads(torch.optim.SGD, momentum=0.9, weight_decay=0.1), both_heads_unless_they_tie)]
UPDATES += [(SGD, makes_its_optimizer)]
UPDATES += [
    (two_heads(getattr(torch.optim, name)), both_heads_unless_they_tie)
    for name in ("AdamW", "Adamax", "Adadelta", "Adagrad", "Adafactor", "NAdam", "RAdam", "RMSprop")
]


@pytest.mark.parametrize("made, step", UPDATES)
def test_a_weight_whose_gradient_is_none_is_not_updated(made, step):
    assert_as_eager(made, step)


def decays_what_has_a_gradient(model, optimizer, given):
    max(loss_of(head, given) for head in model).backward()
    for each in model.parameters():
        if each.grad is not None:
            each.data.mul_(0.9)
    optimizer.zero_grad()


def adds_a_gradient_in_a_branch(model, optimizer, given):
    max(losses := [loss_of(head, given) for head in model]).backward(retain_graph=True)
    if given["factor"] > 1:
        sum(losses).backward()
    optimizer.step()
    optimizer.zero_grad()


def keeps_zeros(model, optimizer, given):
    max(loss_of(head, given) for head in model).backward()
    optimizer.step()
    optimizer.zero_grad(set_to_none=False)


def counts_the_optimizers_state(model, optimizer, given):
    return the_worse_head(model, optimizer, given) | {"count": len(optimizer.state)}


UNSURE = [(SGD, decays_what_has_a_gradient), (ADAMW, adds_a_gradient_in_a_branch), (ADAMW, keeps_zeros)]
UNSURE += [(ADAMW, counts_the_optimizers_state), (two_heads(torch.optim.Rprop), the_worse_head)]
UNSURE += [(two_heads(torch.optim.SGD, momentum=0.9, dampening=0.5), the_worse_head)]


@pytest.mark.parametrize("made, step", UNSURE)
def test_no_way_leads_round_the_refusal_of_a_gradient_that_may_be_none(made, step):
    with pytest.raises(BadInput, match="may leave as None"):
        initial_state(meshcut.torch.job({"data": 1}, made, step, batch))


def asks_for_classes(x):
    low, high = min(x, 0.5), x + 1 if x > 0 else 2
    both = max(low, high)
    answers = [torch.is_tensor(low), isinstance(high, int), hasattr(both, "item"), isinstance(-2 * low, torch.Tensor)]
    answers += [torch.is_tensor(low + high), torch.is_tensor(low + x), torch.is_tensor(torch.as_tensor(low))]
    low += 1
    answers += [isinstance(low, int | float), isinstance(low, str), torch.is_tensor(low > 1)]
    return sum(each * 2**at for at, each in enumerate(answers))


def test_a_number_that_is_chosen_over_a_tensor_stays_a_number():
    assert_as_eager(make, reporting(asks_for_classes))


def asks_numpy(x):
    return x + np.isscalar(min(x, 0.5))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the step's own questions follow the choice.")
def test_a_library_sees_the_number_that_was_chosen():
    assert_as_eager(make, reporting(asks_numpy))


def test_a_step_may_branch_on_the_class_of_a_hinge():
    def step(model, optimizer, given):
        hinge = max(0.0, model(given["x"]).square().mean() * (given["labels"][0] - 0.5))
        shown = round(hinge.item() if torch.is_tensor(hinge) else hinge, 3)
        loss = loss_of(model, given)
        if isinstance(hinge, torch.Tensor):
            loss = loss / 2 + hinge
        if not torch.is_tensor(hinge):
            hinge = torch.tensor(hinge)
        return update(model, optimizer, loss + hinge) | {"shown": shown}

    assert_as_eager(make, step)


@pytest.mark.parametrize("floor", [lambda: 0.0, lambda: torch.tensor(0.0)])
def test_a_hinge_requires_a_gradient_only_if_it_wins(floor):
    def step(model, optimizer, given):
        loss = 2 * max(floor(), loss_of(model, given) * (given["labels"][0] - 0.5))
        if is_needed := getattr(loss, "requires_grad", False):
            update(model, optimizer, loss)
        return {"is_needed": is_needed, "both": (loss + model.bias.sum()).requires_grad}

    assert_as_eager(make, step)


def test_the_node_of_a_hinge_is_not_shown():
    step = lambda model, _, given: {"y": max(torch.tensor(0.0), model(given["x"]).sum()).grad_fn is None}
    with pytest.raises(BadInput, match="`grad_fn`"):
        initial_state(meshcut.torch.job({"data": 1}, make, step, batch))


def matches_a_class(model, x):
    match min(x, 0.5):
        case torch.Tensor():
            return 1
    return 0


def asks_a_step_later(model, x):
    was, model.kept = torch.is_tensor(getattr(model, "kept", x)), min(x, 0.5)
    return was


@pytest.mark.parametrize("function", [matches_a_class, asks_a_step_later, lambda _, x: type(min(x, 0.5)) is float])
def test_any_other_question_about_the_class_of_a_choice_is_refused(function):
    with pytest.raises(BadInput, match=r"the class of something|`match`"):
        initial_state(meshcut.torch.job({"data": 1}, make, lambda x, _, y: {"y": function(x, y["x"].sum())}, batch))


@pytest.mark.parametrize("dtype, number", [(torch.bfloat16, 0.999), (torch.float16, 1e-8), (torch.float32, 0.9999999)])
def test_a_number_that_is_chosen_over_a_tensor_keeps_its_digits(dtype, number):
    def shares(x):
        chosen = [min((x + 2).to(dtype), number), (x + 2).to(dtype) if x > 5 else number]
        return sum(float(each * (1 - each)) for each in chosen) / (number * (1 - number))

    assert_as_eager(make, reporting(shares))


def test_a_later_backward_pass_may_make_a_gradient_certain():
    def step(model, optimizer, given):
        max(loss_of(head, given) for head in model).backward()
        return update(model, optimizer, math.pi * sum(head(given["x"]).mean() for head in model))

    assert_as_eager(two_heads(torch.optim.AdamW), step)


def test_a_loss_whose_hinges_are_all_zero_ends_the_run():
    def step(model, optimizer, given):
        return update(model, optimizer, max(0.0, loss_of(model, given) * (given["factor"] > 1)))

    job = meshcut.torch.job({"data": 1}, make, step, batch)
    for steps in (1, 2):
        state = translated(job, initial_state(job), steps).tensors
        assert any(np.isnan(leaf) for name, leaf in state.items() if "needs no gradient" in name) == (steps == 2)


def test_a_hook_on_a_weight_that_may_get_no_gradient_is_refused():
    def made():
        heads, optimizer = two_heads(torch.optim.SGD)()
        heads[1].bias.register_hook(lambda grad: grad + 1)
        return heads, optimizer

    with pytest.raises(BadInput, match=r"(?s)may leave as None.*backward"):
        initial_state(meshcut.torch.job({"data": 1}, made, the_worse_head, batch))


class Counted(torch.autograd.Function):
    @staticmethod
    def forward(context, x, model):
        context.model = model
        return x.clone()

    @staticmethod
    def backward(context, gradient):
        count(context.model)
        return gradient, None


def count(model, *_):
    model.skipped += 1
    model.average.add_(1)


def through_a_hooked_module(model, y):
    (module := torch.nn.Tanh()).register_full_backward_hook(partial(count, model))
    return module(y)


HOOKED = {
    "tensor": lambda model, y: y.register_hook(lambda gradient: count(model) or 2 * gradient) and y,
    "before a node": lambda model, y: y.grad_fn.register_prehook(partial(count, model)) and y,
    "after a node": lambda model, y: y.grad_fn.register_hook(partial(count, model)) and y,
    "module": through_a_hooked_module,
    "function": lambda model, y: Counted.apply(y, model),
}


@pytest.mark.parametrize("name", HOOKED)
def test_a_hook_on_the_operand_that_loses_does_not_run(name):
    def step(model, optimizer, given):
        penalty = HOOKED[name](model, model(given["x"]).square().mean()) * (given["labels"][0] - 0.5)
        return update(model, optimizer, loss_of(model, given) + max(0.0, penalty)) | {"runs": model.skipped}

    assert_as_eager(make, step)


def appends_in_a_hook(model, y):
    seen = []
    y.register_hook(seen.append)
    (model.bias.sum() + max(0.0, y.mean())).backward()
    return len(seen)


def retains_a_gradient(model, y):
    y.retain_grad()
    (model.bias.sum() + max(0.0, y.mean())).backward()
    return y.grad is None


def counts_in_a_checkpoint(model, y):
    again = checkpoint(lambda x: (x + model.average.add_(1).sum()).sin(), y, use_reentrant=False)
    (model.bias.sum() + max(0.0, again.mean())).backward()
    return 0


@pytest.mark.parametrize(
    "function, words",
    [(appends_in_a_hook, "A hook"), (retains_a_gradient, "leave as None"), (counts_in_a_checkpoint, "is recomputed")],
)
def test_any_other_trace_of_the_operand_that_loses_is_refused(function, words):
    with pytest.raises(BadInput, match=words):
        initial_state(meshcut.torch.job({"data": 1}, make, lambda x, _, y: {"y": function(x, x(y["x"]))}, batch))
