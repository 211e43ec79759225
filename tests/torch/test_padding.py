"""A batch is padded up only where that is proved to change nothing, and the proof's claims hold for real arrays."""

import random

import jax
import jax.numpy as jnp
import numpy as np
import pytest
import torch
import transformers

import meshcut.torch
from meshcut.frontend.torch.padding import bounds, proof
from meshcut.frontend.torch.padding.twins import Axis, NotProved, Twins
from tests.torch.test_new_shapes import assert_like_eager, batch, llama, step

SMALL = {"vocab_size": 11, "hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}
OWN, PADDED = [6, 4, 8], [6, 16, 16]


def assert_padded(make, step, widths, batch=batch, lengths=(16,)):
    job = meshcut.torch.job({"data": 1}, make, step, batch, lengths=lengths)
    assert [job.batch(n)["labels"].shape[1] for n in range(len(widths))] == widths
    assert_like_eager(job, make, step, batch, len(widths))


def step_with(more):
    def step(model, optimizer, batch):
        batch = {name: each.to("cpu", copy=True) for name, each in batch.items()}
        output = model(**batch)
        extra = more(model, batch, output)
        (output.loss + extra).backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": output.loss.item(), "extra": torch.as_tensor(extra).detach()}

    return step


def with_the_cache(model, batch, output):
    return model(torch.ones(3, 1, dtype=torch.long), past_key_values=output.past_key_values).logits.mean()


def masked_accuracy(_, batch, output):
    labels = batch["labels"][:, 1:]
    return ((output.logits[:, :-1].argmax(-1) == labels) & (labels != -100)).sum() / (labels != -100).sum()


EXTRAS = {
    "the loss alone": (lambda *_: 0.0, PADDED),
    "the number of rows": (lambda _, batch, __: len(batch["labels"]) * 0.1, PADDED),
    "a masked accuracy": (masked_accuracy, PADDED),
    "masked logits": (lambda _, batch, x: (x.logits.square().mean(2) * batch["attention_mask"]).sum(), PADDED),
    "all logits": (lambda _, __, output: 1e-9 * output.logits.square().mean(), OWN),
    "a hinge that is not yet reached": (lambda _, __, output: (output.logits - 100).relu().sum(), OWN),
    "an accuracy": (lambda _, batch, x: (x.logits.argmax(-1) == batch["labels"]).float().mean(), OWN),
    "the length": (lambda _, batch, __: 1 / batch["labels"].size(1), OWN),
    "one length": (lambda _, batch, __: float(batch["labels"].size(1) == 8), [6, 16, 8]),
    "the last position": (lambda _, __, output: output.logits[:, -1].sum(), OWN),
    "the cache": (with_the_cache, OWN),
}


@pytest.mark.parametrize("name", EXTRAS)
def test_batches_are_padded_up_only_if_the_step_ignores_that(name):
    more, widths = EXTRAS[name]
    assert_padded(llama, step_with(more), widths)


def altered(change):
    def make():
        model, optimizer = llama()
        change(model)
        return model, optimizer

    return make


def causal(kind, **options):
    def make():
        model = transformers.AutoModelForCausalLM.from_config(
            transformers.AutoConfig.for_model(kind, **SMALL | options)
        )
        return model, torch.optim.SGD(model.parameters(), 0.3)

    return make


def centre_the_gradient(_, __, x):
    x.register_hook(lambda gradient: gradient - gradient.mean(1, keepdim=True))


def scale_long_rows(_, args, kwargs, embeddings):
    positions = kwargs.get("position_ids", args[-1])
    return tuple(each * (1 + (positions.max() >= 10)) for each in embeddings)


MODELS = {
    "a hook on each token": (altered(lambda x: x.model.norm.register_forward_hook(lambda _, __, x: x.tanh())), PADDED),
    "a window": (causal("mistral", num_key_value_heads=1, sliding_window=3), PADDED),
    "learned positions": (causal("gpt2", resid_pdrop=0, embd_pdrop=0, attn_pdrop=0, n_positions=16), PADDED),
    "too few positions": (causal("gpt2", resid_pdrop=0, embd_pdrop=0, attn_pdrop=0, n_positions=8), OWN),
    "a hook on all tokens": (
        altered(lambda x: x.model.norm.register_forward_hook(lambda _, __, x: x + x.mean(1, keepdim=True))),
        OWN,
    ),
    "a hook on the gradient": (altered(lambda x: x.model.norm.register_forward_hook(centre_the_gradient)), OWN),
    "positions that switch at a length": (
        altered(lambda x: x.model.rotary_emb.register_forward_hook(scale_long_rows, with_kwargs=True)),
        OWN,
    ),
}


@pytest.mark.parametrize("name", MODELS)
def test_batches_are_padded_up_only_if_the_model_ignores_that(name):
    make, widths = MODELS[name]
    assert_padded(make, step, widths)


@pytest.mark.parametrize(("attention", "widths"), [("sdpa", PADDED), ("eager", OWN)])
def test_a_query_that_sees_no_key_must_not_spread_over_the_padding(attention, widths):
    def left_padded(number):
        return {name: each.flip(1) for name, each in batch(number).items()}

    assert_padded(altered(lambda model: model.set_attn_implementation(attention)), step, widths, left_padded)


def test_the_padding_has_no_token_that_the_data_lacks():
    def by_frequency(_, batch, output):
        return (output.logits[..., 0] / torch.arange(11)[batch["input_ids"]] * batch["attention_mask"]).sum() / 50

    assert_padded(llama, step_with(by_frequency), PADDED)


def test_a_leaf_of_64_bits_is_padded_with_its_exact_bits():
    def weighted(number):
        return (rows := batch(number)) | {"weights": rows["input_ids"].double() / 7}

    def weighing(model, optimizer, batch):
        weights = batch.pop("weights")
        return step_with(lambda _, __, output: (output.logits[..., 0] * weights).sum() / 50)(model, optimizer, batch)

    assert_padded(llama, weighing, PADDED, weighted)


def test_keys_that_are_picked_by_score_get_no_padding():
    def picking(_, batch, output):
        scores = output.logits[..., 0].round().masked_fill(batch["attention_mask"] == 0, -torch.inf)
        return scores.topk(2).indices.sum() * 0.1

    job = meshcut.torch.job({"data": 1}, llama, step_with(picking), batch, lengths=[16])
    assert [job.batch(n)["labels"].shape[1] for n in range(3)] == OWN


def test_the_order_of_the_batches_does_not_change_their_padding():
    jobs = [meshcut.torch.job({"data": 1}, llama, step, batch, lengths=[5, 7]) for _ in range(2)]
    forwards = [jobs[0].batch(n)["labels"].shape[1] for n in range(6)]
    assert forwards == [jobs[1].batch(n)["labels"].shape[1] for n in reversed(range(6))][::-1] == [6, 5, 8, 6, 5, 5]


@pytest.mark.processes
def test_a_run_compiles_only_the_padded_shapes_and_resumes_with_the_same_digest(tmp_path):
    def train(steps, name):
        job, events = meshcut.torch.job({"data": 1}, llama, step, batch, lengths=[16]), []
        meshcut.train(job, steps=steps, run_dir=tmp_path / name, observers=[events.append])
        assert [each["event"] for each in events].count("shapes_compiled") <= 1
        return [each["digest"] for each in events if each["event"] == "commit"][-1]

    train(2, "stopped")
    assert train(6, "stopped") == train(6, "whole")


def last_to_front(x, mask):
    return jnp.concatenate([x[:, -1:], x[:, :-1]], 1)


OPERATIONS = [
    lambda x, mask: x * mask,
    lambda x, mask: jnp.where(mask > 0, x, -jnp.inf),
    lambda x, mask: jnp.where(mask > 0, x, 0),
    lambda x, mask: x / mask,
    lambda x, mask: jnp.exp(jnp.minimum(x, 2)),
    lambda x, mask: x + 1,
    lambda x, mask: x / x.shape[1],
    lambda x, mask: x * x.sum(1, keepdims=True),
    lambda x, mask: x - x.max(1, keepdims=True),
    lambda x, mask: x + x.min(1, keepdims=True),
    lambda x, mask: x * x.sum((0, 2), keepdims=True),
    lambda x, mask: x + x.argmax(2, keepdims=True),
    lambda x, mask: x + x.argmax(1, keepdims=True),
    lambda x, mask: x * (x > 0).any(1, keepdims=True),
    lambda x, mask: jax.lax.cumsum(x, 1),
    lambda x, mask: jax.lax.cumsum(x, 1, reverse=True),
    lambda x, mask: jax.lax.cumsum(x.reshape(-1, 2), 0).reshape(x.shape),
    lambda x, mask: x[:, ::-1],
    lambda x, mask: jnp.pad(x[:, 1:], ((0, 0), (0, 1), (0, 0))),
    lambda x, mask: jnp.pad(x[:, :-1], ((0, 0), (1, 0), (0, 0))),
    lambda x, mask: jnp.pad(x[:, :-2], ((0, 0), (0, 2), (0, 0))),
    lambda x, mask: jnp.pad(x, ((0, 0), (0, 1), (0, 0)), constant_values=1)[:, 1:],
    lambda x, mask: jnp.pad(x.reshape(-1, 2)[1:], ((0, 1), (0, 0))).reshape(x.shape),
    last_to_front,
    lambda x, mask: x + x[:, :1],
    lambda x, mask: x + x[:, -1:],
    lambda x, mask: x.reshape(2, 2, -1).swapaxes(1, 2),
    lambda x, mask: x.swapaxes(0, 1).reshape(x.shape),
    lambda x, mask: x.swapaxes(0, 1).reshape(-1, 2).reshape(-1, 2, 2).swapaxes(0, 1),
    lambda x, mask: (x.reshape(-1, 2) * mask.swapaxes(0, 1).reshape(-1, 1)).reshape(x.shape),
    lambda x, mask: (x.reshape(-1, 2) * mask.reshape(-1, 1)).reshape(x.shape),
    lambda x, mask: x + jnp.arange(x.shape[1])[:, None],
    lambda x, mask: x + jnp.arange(x.size).reshape(x.shape),
    lambda x, mask: x * (jnp.arange(x.shape[1]) < 3)[:, None],
    lambda x, mask: x @ (x.swapaxes(1, 2) @ x),
    lambda x, mask: jnp.tril(x @ x.swapaxes(1, 2)) @ x,
    lambda x, mask: jnp.triu(x @ x.swapaxes(1, 2)) @ x,
    lambda x, mask: jnp.take(x, jnp.arange(x.shape[1]), 1, mode="clip"),
    lambda x, mask: jnp.take(x, jnp.arange(x.shape[1]) + 1, 1, mode="clip"),
    lambda x, mask: x.at[jnp.arange(2)[:, None], jnp.arange(x.shape[1])].get(mode="clip"),
    lambda x, mask: jnp.take_along_axis(x, (x > 0).astype(int), 2, mode="clip"),
    lambda x, mask: jnp.take_along_axis(x, (x > 0).astype(int), 1, mode="clip"),
    lambda x, mask: x + jnp.zeros((2, 2)).at[(x[..., 0] > 0).astype(int)].add(x)[:, None],
    lambda x, mask: jax.grad(lambda y: jnp.take_along_axis(y, (x > 0).astype(int), 2).sum())(x) * x,
    lambda x, mask: jax.lax.dynamic_update_slice(jnp.ones((*x.shape[:2], 3)), x, (0, 0, 0))[..., :2],
    lambda x, mask: jax.lax.dynamic_update_slice(jnp.ones((*x.shape[:2], 3)), x, (0, 0, 1))[..., :2],
    lambda x, mask: jax.lax.dynamic_update_slice(x, x[:, :-1], (0, 1, 0)),
]


def real_places(axis):
    return np.arange(axis.padded) % (axis.padded // (axis.rows or 1)) < axis.own // (axis.rows or 1)


@pytest.mark.parametrize("seed", range(4))
def test_what_the_proof_claims_holds_for_drawn_programs(seed):
    draw, numbers, agreeing = random.Random(seed), np.random.default_rng(seed), 0
    for _ in range(60):
        operations, own = draw.choices(OPERATIONS, k=draw.randint(1, 4)), draw.choice([3, 4, 6])

        def program(x, mask, operations=operations):
            for operation in operations:
                x = operation(x, mask)
            return x

        x, mask = numbers.normal(size=(2, 8, 2)).astype(np.float32), np.ones((2, 8, 1), np.float32)
        mask[:, own:] = 0
        inputs = (x[:, :own], mask[:, :own]), (x, mask)
        axes = [Axis(2, 2), Axis(own, 8, 1)]
        of_mask = Twins.of([*axes, Axis(1, 1)], True, bounds.ANY, lambda region: bounds.ZERO if region else bounds.ANY)
        try:
            jaxprs = [jax.make_jaxpr(program)(*each) for each in inputs]
            (found,) = proof._of_jaxprs(*jaxprs, [Twins.opaque([*axes, Axis(2, 2)], True), of_mask])
        except NotProved:
            continue
        short, long = (np.asarray(jax.jit(program)(*each)) for each in inputs)
        lines = [each.__code__.co_firstlineno for each in operations]
        if found.agree and np.isfinite(real := long[:, real_places(found.axes[1])]).all():
            np.testing.assert_allclose(real, short, 1e-3, 1e-4, err_msg=str(lines))
            agreeing += 1
        for region, (low, high) in found.regions:
            part = long[:, real_places(found.axes[1]) != bool(region)] if found.axes[1].rows else long
            assert low > high or not ((part < low) | (part > high)).any(), lines
    assert agreeing >= 10
