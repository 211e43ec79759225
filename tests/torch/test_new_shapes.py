"""A PyTorch job whose batches differ in their sizes computes what its eager loop does."""

import contextlib

import jax
import numpy as np
import pytest
import torch
import transformers

import meshcut
import meshcut.torch
from meshcut.errors import BadInput
from meshcut.job.saved_leaves import after_first_step
from tests.torch.eager_loop import eager, initial_state, translated

LENGTHS = (5, 3, 7, 5, 3, 1)


def batch(number):
    ids = torch.randint(1, 11, (3, LENGTHS[number % 6] + 1), generator=torch.Generator().manual_seed(number))
    mask = torch.ones_like(ids)
    mask[0, -1] = number % 2
    return {"input_ids": ids, "attention_mask": mask, "labels": ids.masked_fill(mask == 0, -100)}


def llama():
    config = transformers.LlamaConfig(
        vocab_size=11, hidden_size=8, intermediate_size=8, num_hidden_layers=1, num_attention_heads=2
    )
    model = transformers.LlamaForCausalLM(config)
    return model, torch.optim.SGD(model.parameters(), 0.3, momentum=0.9, dampening=0.5)


def step(model, optimizer, batch):
    loss = model(**batch).loss
    loss.backward()
    optimizer.step()
    optimizer.zero_grad()
    return {"loss": loss.item()}


def bag():
    model = torch.nn.Embedding(11, 4)
    return model, torch.optim.AdamW(model.parameters(), 0.1)


def step_of_bag(model, optimizer, batch):
    each = model(batch["input_ids"]).square().mean((0, 2))
    each.mean().backward()
    optimizer.step()
    optimizer.zero_grad()
    return {"each": each.detach()}


def assert_like_eager(job, make, step, batch, steps, schedule=None):
    state = initial_state(job)
    got = translated(job, state, steps)
    wanted = eager(make, step, batch, schedule, state, steps)
    jax.tree.map(lambda one, other: np.testing.assert_allclose(one, other, 1e-4, 1e-5), got.metrics, wanted.metrics)
    for name, tensor in wanted.tensors.items():
        if name in got.tensors:
            np.testing.assert_allclose(got.tensors[name], tensor, 1e-4, 1e-5)


def test_a_published_model_with_a_schedule_takes_any_length():
    def schedule(optimizer):
        return torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.8)

    assert_like_eager(meshcut.torch.job({"data": 1}, llama, step, batch, schedule), llama, step, batch, 6, schedule)


def test_a_model_that_adds_hooks_in_its_first_step_takes_any_length():
    def mixtral():
        sizes = dict(vocab_size=11, hidden_size=8, intermediate_size=8, num_hidden_layers=1, num_local_experts=2)
        heads = dict(num_attention_heads=2, num_key_value_heads=2)
        model = transformers.MixtralForCausalLM(transformers.MixtralConfig(**sizes, **heads, output_router_logits=True))
        return model, torch.optim.SGD(model.parameters(), 0.3)

    assert_like_eager(meshcut.torch.job({"data": 1}, mixtral, step, batch), mixtral, step, batch, 2)


def test_the_first_step_may_have_other_shapes_than_the_example():
    job = meshcut.torch.job({"data": 1}, llama, step, batch)
    state = initial_state(job)
    wanted = eager(llama, step, lambda number: batch(number + 1), None, state, 2)
    for number in (1, 2):
        state, metrics = jax.jit(job.step)(state, job.batch(number))
    np.testing.assert_allclose(metrics["loss"], wanted.metrics[-1]["loss"], 1e-5)


def test_a_step_that_may_be_skipped_and_counts_tokens_takes_any_length():
    def make():
        model, optimizer = bag()
        model.scaler, model.tokens = torch.amp.GradScaler("cpu"), 0
        return model, optimizer

    def scaled(model, optimizer, batch):
        model.tokens += batch["input_ids"].numel()
        model.scaler.scale(model(batch["input_ids"]).square().mean()).backward()
        model.scaler.step(optimizer)
        model.scaler.update()
        optimizer.zero_grad()
        return {"tokens": model.tokens}

    assert_like_eager(meshcut.torch.job({"data": 1}, make, scaled, batch), make, scaled, batch, 4)


def test_a_step_that_remembers_its_longest_batch_is_refused():
    def make():
        model, optimizer = bag()
        model.table = torch.zeros(0)
        return model, optimizer

    def growing(model, optimizer, batch):
        if (length := batch["input_ids"].size(1)) > len(model.table):
            model.table = torch.arange(length) / length
        return step_of_bag(model, optimizer, batch) | {"last": model.table[1]}

    job = meshcut.torch.job({"data": 1}, make, growing, batch)
    state = initial_state(job)
    with after_first_step():
        jax.eval_shape(job.step, state, job.batch(1))
    for context, number in ((after_first_step(), 2), (contextlib.nullcontext(), 1)):
        with context, pytest.raises(BadInput, match=r"leaves `model.table` otherwise(.|\n)*order of the shapes"):
            jax.eval_shape(job.step, state, job.batch(number))


def test_a_variable_that_is_set_before_a_new_shape_comes_is_not_recorded_with_it():
    """The command would record it without, since only the loaders have made the batch that sets it."""
    weight = [1.0]

    def setting(number):
        weight[0] = 2.0 if number >= 8 else 1.0
        return batch(2 * (number >= 8))

    def weighted(model, optimizer, batch):
        return {"each": step_of_bag(model, optimizer, batch)["each"] * weight[0]}

    job = meshcut.torch.job({"data": 1}, bag, weighted, setting)
    with pytest.raises(BadInput, match=r"computes something else for batch\(8\)"):
        translated(job, initial_state(job), 9)


@pytest.mark.processes
def test_data_loaders_that_pad_to_the_longest_train_and_evaluate(tmp_path):
    rows = [torch.arange(1, 2 + at % 4) for at in range(7)]

    def loader(**options):
        def collate(rows):
            return {"input_ids": torch.nn.utils.rnn.pad_sequence(rows, batch_first=True)}

        return torch.utils.data.DataLoader(rows, collate_fn=collate, **options)

    def make():
        model = torch.nn.Embedding.from_pretrained(torch.full((11, 4), 0.5), freeze=False)
        return model, torch.optim.SGD(model.parameters(), 0.3, momentum=0.9, dampening=0.5)

    def evaluate(model, batch):
        return {"sum": model(batch["input_ids"]).sum((1, 2)).mean()}

    valid = meshcut.Evaluation(evaluate, loader(batch_sampler=[[0], [1, 2, 3], [4, 5]]))
    job = meshcut.torch.job(
        {"data": 2}, make, step_of_bag, loader(batch_size=2, drop_last=True), evaluations={"valid": valid}
    )
    result = meshcut.train(job, steps=3, eval_every=3, run_dir=tmp_path)
    model, optimizer = make()
    for each in loader(batch_size=2, drop_last=True):
        last = step_of_bag(model, optimizer, each)
    sums = torch.cat([model(each["input_ids"]).sum((1, 2)) for each in valid.data])
    np.testing.assert_allclose(result.metrics["each"], last["each"], 1e-5)
    np.testing.assert_allclose(result.evaluation["valid/sum"], sums.mean().item(), 1e-5)
    assert meshcut.check(job, steps=2, force_rewrites=False)


def test_all_that_is_wrong_with_the_data_is_refused_at_once_and_before_the_step_is_recorded(tmp_path):
    def never(*_):
        pytest.fail("The step was recorded.")

    def noise(_):
        return torch.rand(2)

    job = meshcut.torch.job({"data": 1}, bag, never, noise, evaluate=never, eval_batch=lambda number: 1 / number)
    with pytest.raises(BadInput, match=r"(?s)2 problems.*1\. .*ZeroDivisionError.*2\. Two calls of batch\(0\)"):
        meshcut.train(job, steps=1, run_dir=tmp_path)


def test_all_evaluations_are_refused_at_once():
    def counting(model, batch):
        return {"is_small": len(model(batch["input_ids"]).unique()) < 2}

    def hiding(model, batch):
        with contextlib.suppress(Exception):
            return {"count": len(model(batch["input_ids"]).nonzero().tolist())}

    functions = {"one": counting, "sound": lambda *_: {}, "other": hiding}
    sets = {name: meshcut.Evaluation(function, [batch(0)]) for name, function in functions.items()}
    with pytest.raises(BadInput, match=r"(?s)2 problems.*is_small.*nonzero"):
        initial_state(meshcut.torch.job({"data": 1}, bag, step_of_bag, batch, evaluations=sets))


def test_a_later_shape_may_not_train_what_the_export_has_left_out():
    def make():
        model = torch.nn.ModuleDict({"llama": llama()[0], "extra": torch.nn.Linear(1, 1)})
        return model, torch.optim.SGD(model.parameters(), 0.3)

    def with_extra(model, optimizer, batch):
        if batch["input_ids"].shape[1] != LENGTHS[0] + 1:
            model.extra(torch.ones(1)).sum().backward()
        return step(model.llama, optimizer, batch)

    job = meshcut.torch.job({"data": 1}, make, with_extra, batch)
    with pytest.raises(BadInput, match=r"changes params/extra\.bias, which it leaves alone with the first shapes"):
        translated(job, initial_state(job), 2)
