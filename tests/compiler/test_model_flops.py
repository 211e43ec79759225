"""The model's flops equal the hand formulas that other trainers use for their MFU, however the model is spelt."""

import importlib.util
from dataclasses import replace
from functools import partial
from pathlib import Path

import jax
import jax.numpy as jnp
import numpy as np
import optax
import pytest

import meshcut
from meshcut.compiler.model_flops import model_flops
from meshcut.frontend.trace import trace_function

LAYERS, BATCH, LENGTH, HEADS, HEAD, WINDOW = 4, 2, 512, 4, 16, 64
WIDTH, TOKENS = HEADS * HEAD, BATCH * LENGTH
EXPERTS, CHOICES, HIDDEN = 8, 2, 256
POSITION = np.arange(LENGTH)
CAUSAL_KEYS, WINDOW_KEYS = (POSITION + 1).mean(), np.minimum(POSITION + 1, WINDOW).mean()


def floats(*shape):
    return jax.ShapeDtypeStruct(shape, np.float32)


def counted(function, *arguments):
    traced = trace_function(function, arguments, mesh={"data": 1}, in_shardings=None, out_shardings=None)
    return model_flops(traced.graph).total


def trained(layer, is_scanned=True):
    """Returns a step over stacked layers, with the gradient of the input too, so each matmul has two more."""

    def loss(weights, x, *rest):
        def body(x, each):
            return x + layer(x, *each, *rest), None

        if is_scanned:
            return jax.lax.scan(body, x, (weights, jnp.arange(LAYERS)))[0].sum()
        for number in range(LAYERS):
            x, _ = body(x, (jax.tree.map(lambda w, number=number: w[number], weights), number))
        return x.sum()

    return jax.value_and_grad(loss, (0, 1))


def causal(number, documents):
    return jnp.tril(jnp.ones((LENGTH, LENGTH), bool))


def window(number, documents, size=WINDOW):
    distance = jnp.arange(LENGTH)[:, None] - jnp.arange(LENGTH)
    return (distance >= 0) & (distance < size)


def alternating(number, documents):
    return window(number, documents, jnp.where(number % 2 == 0, WINDOW, LENGTH))


def packed(number, documents):
    return causal(number, documents) & (documents[:, None, :, None] == documents[:, None, None, :])


def unpadded(number, documents):
    return causal(number, documents) & (documents != 1)[:, None, None, :]


def with_sink(scores, count=1):
    return jax.nn.softmax(jnp.concatenate([scores, jnp.ones((*scores.shape[:-1], count))], -1))[..., :-count]


def attention(x, w, number, documents, mask=causal, softmax=jax.nn.softmax, cap=None, is_added=False):
    q, k, v = (jnp.reshape(x @ w[part], (BATCH, LENGTH, HEADS, HEAD)) for part in range(3))
    scores = jnp.einsum("bshd,bthd->bhst", q, k) * HEAD**-0.5
    scores = cap * jnp.tanh(scores / cap) if cap else scores
    allowed = mask(number, documents)
    scores = scores + (1 - allowed) * -1e9 if is_added else jnp.where(allowed, scores, -jnp.inf)
    return jnp.einsum("bhst,bthd->bshd", softmax(scores), v).reshape(x.shape)


def library(x, w, number, documents):
    q, k, v = (jnp.reshape(x @ w[part], (BATCH, LENGTH, HEADS, HEAD)) for part in range(3))
    return jax.nn.dot_product_attention(q, k, v, is_causal=True, local_window_size=(WINDOW - 1, 0)).reshape(x.shape)


ATTENTION_INPUTS = floats(LAYERS, 3, WIDTH, WIDTH), floats(BATCH, LENGTH, WIDTH), np.zeros((BATCH, LENGTH), np.int32)
ATTENTIONS = {
    "no mask": (partial(attention, mask=lambda *_: True), LENGTH),
    "causal": (attention, CAUSAL_KEYS),
    "added mask": (partial(attention, is_added=True), CAUSAL_KEYS),
    "window": (partial(attention, mask=window), WINDOW_KEYS),
    "alternating": (partial(attention, mask=alternating), (WINDOW_KEYS + CAUSAL_KEYS) / 2),
    "packed": (partial(attention, mask=packed), CAUSAL_KEYS),
    "positions": (partial(attention, mask=lambda _, ids: ids[:, None, None] <= ids[:, None, :, None]), CAUSAL_KEYS),
    "padded": (partial(attention, mask=unpadded), CAUSAL_KEYS),
    "cap": (partial(attention, cap=30.0), CAUSAL_KEYS),
    "sink": (partial(attention, mask=window, softmax=with_sink), WINDOW_KEYS),
    "two sinks": (partial(attention, softmax=partial(with_sink, count=2)), CAUSAL_KEYS),
    "clipped": (partial(attention, softmax=lambda x: jax.nn.softmax(jnp.minimum(x, 30))), CAUSAL_KEYS),
    "library": (library, WINDOW_KEYS),
}
CHECKPOINTS = {
    "none": lambda layer: layer,
    "full": jax.checkpoint,
    "no barrier": partial(jax.checkpoint, prevent_cse=False),
    "dots": partial(jax.checkpoint, policy=jax.checkpoint_policies.dots_with_no_batch_dims_saveable),
    "nested": lambda layer: jax.checkpoint(lambda *arguments: jnp.sin(jax.checkpoint(layer)(*arguments))),
}


def attention_flops(keys):
    return LAYERS * TOKENS * (6 * 3 * WIDTH**2 + 12 * keys * WIDTH)


@pytest.mark.parametrize("is_scanned", [True, False])
@pytest.mark.parametrize("name", ATTENTIONS)
def test_only_visible_keys_count(name, is_scanned):
    layer, keys = ATTENTIONS[name]
    assert counted(trained(layer, is_scanned), *ATTENTION_INPUTS) == pytest.approx(attention_flops(keys), 0.01)


@pytest.mark.parametrize("is_scanned", [True, False])
@pytest.mark.parametrize("name", CHECKPOINTS)
def test_recomputation_does_not_count(name, is_scanned):
    step = trained(CHECKPOINTS[name](attention), is_scanned)
    assert counted(step, *ATTENTION_INPUTS) == pytest.approx(attention_flops(CAUSAL_KEYS), 0.01)


def all_experts(x, w):
    return jnp.einsum("teh,ehd->ted", jax.nn.gelu(jnp.einsum("td,edh->teh", x, w["up"])), w["down"])


def grouped(x, w, logits):
    gates, chosen = jax.lax.top_k(logits, CHOICES)
    order, sizes = jnp.argsort(chosen.ravel()), jnp.bincount(chosen.ravel(), length=EXPERTS)
    made = jax.lax.ragged_dot(jax.nn.gelu(jax.lax.ragged_dot(x[order // CHOICES], w["up"], sizes)), w["down"], sizes)
    return (made[jnp.argsort(order)].reshape(TOKENS, CHOICES, -1) * gates[..., None]).sum(1)


def one_hot_gates(x, w, logits):
    gates, chosen = jax.lax.top_k(logits, CHOICES)
    return jnp.einsum("te,ted->td", (jax.nn.one_hot(chosen, EXPERTS) * gates[..., None]).sum(1), all_experts(x, w))


def scattered_gates(x, w, logits):
    gates, chosen = jax.lax.top_k(logits, CHOICES)
    dense = jnp.zeros_like(logits).at[jnp.arange(TOKENS)[:, None], chosen].set(gates)
    return (dense[..., None] * all_experts(x, w)).sum(1)


def threshold(x, w, logits):
    gates = jax.nn.softmax(jnp.where(logits < jax.lax.top_k(logits, CHOICES)[0][:, -1:], -jnp.inf, logits))
    return jnp.einsum("te,ted->td", gates, all_experts(x, w))


def gathered(x, w, logits):
    gates, chosen = jax.lax.top_k(logits, CHOICES)
    return (jnp.take_along_axis(all_experts(x, w), chosen[..., None], 1) * gates[..., None]).sum(1)


def looped(x, w, logits):
    gates, chosen = jax.lax.top_k(logits, CHOICES)
    weights = (jnp.where(chosen == e, gates, 0).sum(-1, keepdims=True) for e in range(EXPERTS))
    return sum(weight * (jax.nn.gelu(x @ w["up"][e]) @ w["down"][e]) for e, weight in enumerate(weights))


def queued(logits):
    gates, chosen = jax.lax.top_k(logits, CHOICES)
    wanted = jax.nn.one_hot(chosen, EXPERTS, dtype=jnp.int32)
    place = (jnp.cumsum(wanted.reshape(-1, EXPERTS), 0).reshape(wanted.shape) * wanted).sum(-1) - 1
    return gates, chosen, wanted, place, 2 * CHOICES * TOKENS // EXPERTS


def in_slots(x, w):
    return jnp.einsum("ech,ehd->ecd", jax.nn.gelu(jnp.einsum("ecd,edh->ech", x, w["up"])), w["down"])


def gshard(x, w, logits):
    gates, _, wanted, place, capacity = queued(logits)
    combine = jnp.einsum("tke,tkc->tec", gates[..., None] * wanted, jax.nn.one_hot(place, capacity))
    return jnp.einsum("tec,ecd->td", combine, in_slots(jnp.einsum("tec,td->ecd", (combine > 0) * 1.0, x), w))


def buffered(x, w, logits):
    gates, chosen, _, place, capacity = queued(logits)
    slots = jnp.zeros((EXPERTS, capacity, WIDTH)).at[chosen, place].add(x[:, None])
    return (in_slots(slots, w)[chosen, place] * gates[..., None]).sum(1)


def soft(x, w, logits):
    return jnp.einsum("te,ted->td", jax.nn.softmax(logits), all_experts(x, w))


@pytest.mark.parametrize("checkpoint", ["none", "full"])
@pytest.mark.parametrize(
    "mixture", [grouped, one_hot_gates, scattered_gates, threshold, gathered, looped, gshard, buffered, soft]
)
def test_only_chosen_experts_count(mixture, checkpoint):
    shapes = {"router": (WIDTH, EXPERTS), "up": (EXPERTS, WIDTH, HIDDEN), "down": (EXPERTS, HIDDEN, WIDTH)}
    weights = {name: floats(LAYERS, *shape) for name, shape in shapes.items()}
    step = trained(CHECKPOINTS[checkpoint](lambda x, w, _: mixture(x, w, x @ w["router"])))
    active = (EXPERTS if mixture is soft else CHOICES) * 2 * WIDTH * HIDDEN + WIDTH * EXPERTS
    assert counted(step, weights, floats(TOKENS, WIDTH)) == pytest.approx(6 * LAYERS * TOKENS * active, 0.01)


def test_a_one_hot_of_labels_spares_no_matmul_but_a_lookup_is_none():
    def loss(weights, tokens):
        x = jax.nn.one_hot(tokens, 4096) @ weights["embed"]
        logits = x @ weights["unembed"]
        return (logits * jax.nn.one_hot(tokens, 4096)).sum(), logits.argmax(-1)[0]

    weights = {"embed": floats(4096, WIDTH), "unembed": floats(WIDTH, 4096)}
    flops = counted(jax.value_and_grad(loss, has_aux=True), weights, np.zeros(TOKENS, np.int32))
    assert flops == pytest.approx(6 * TOKENS * WIDTH * 4096, 0.001)


def test_an_activation_with_an_exponential_is_no_attention():
    step = trained(lambda x, w, _: jax.nn.softplus(x @ w) @ w)
    plan = meshcut.jit(step, {"data": 1}).plan(floats(LAYERS, WIDTH, WIDTH), floats(TOKENS, WIDTH))
    assert not any("attention" in each for each in plan.warnings)


def test_the_optimizers_matmuls_do_not_count():
    optimizer, weights = optax.contrib.muon(0.1), floats(WIDTH, WIDTH)

    def step(w, state, x):
        loss, gradient = jax.value_and_grad(lambda w: jnp.tanh(x @ w).sum())(w)
        return loss, optimizer.update(gradient, state, w)

    assert counted(step, weights, jax.eval_shape(optimizer.init, weights), floats(8, WIDTH)) == 4 * 8 * WIDTH**2


def test_a_strided_convolutions_gradients_cost_what_it_does():
    step = jax.value_and_grad(lambda x, w: jax.lax.conv(x, w, (2, 2), "SAME").sum(), (0, 1))
    assert counted(step, floats(2, 8, 32, 32), floats(16, 8, 3, 3)) == 3 * 2 * (2 * 16 * 16 * 16) * (8 * 3 * 3)


@pytest.mark.parametrize("name", ["dense-70b", "long-8b", "dropping-30b", "dropless-235b", "lora-8b"])
def test_the_large_jobs_have_the_flops_of_their_formula(name):
    spec = importlib.util.spec_from_file_location("large_jobs", Path(__file__).parents[2] / "benchmarks/large/jobs.py")
    spec.loader.exec_module(jobs := importlib.util.module_from_spec(spec))
    job = jobs.build({"data": 1}, name, batch=8)
    flops = counted(job.step, jax.eval_shape(job.init, jax.random.key(0)), job.batch(0))
    assert flops == pytest.approx(jobs.model_flops(replace(jobs.JOBS[name].config, batch=8)), 0.015)


@pytest.mark.parametrize(
    ("name", "as_written", "reason"),
    [
        ("causal", False, None),
        ("causal", True, "--as-written"),
        ("sink", False, None),
        ("cap", False, None),
        ("two sinks", False, "number of its scores"),
        ("clipped", False, "min"),
    ],
)
def test_attention_that_is_not_fused_has_its_warning_and_the_same_flops(name, as_written, reason):
    layer, keys = ATTENTIONS[name]
    plan = meshcut.jit(trained(layer), {"data": 1}, as_written=as_written).plan(*ATTENTION_INPUTS)
    assert [reason in each for each in plan.warnings if "not fused" in each] == [True] * bool(reason)
    assert plan.model_flops == pytest.approx(attention_flops(keys), 0.01)
    assert plan.time_spent.useful_s == pytest.approx(plan.model_flops / 1e11) and plan.time_spent.overhead_s > 0
    assert sum(plan.time_spent) == pytest.approx(plan.predicted_step_s)
    assert plan.predicted_mfu == pytest.approx(plan.model_flops / 1e11 / plan.predicted_step_s)
