"""GRPO on a small language model: sample on the workers, score in Python, and train on the workers.

    python examples/own_loop/grpo.py --run-dir runs/grpo

The model starts from nothing, and learns from the reward alone to go on with the alphabet: "kdc" should be followed by
"defg". Kill any worker and the loop only waits. Kill the script, and running it again goes on from the last commit.
"""

import argparse
import json

import jax
import jax.numpy as jnp
import numpy as np
import optax
from jax.sharding import PartitionSpec as P

import meshcut

LETTERS = "abcdefghijkl"
PROMPT, ANSWER = 3, 4
"""The number of letters in each."""
PROMPTS, GROUP = 12, 8
"""A round samples a group of answers to each prompt."""
WIDTH, HEADS = 48, 4
CLIP, KL_WEIGHT = 0.2, 0.02
OPTIMIZER = optax.adam(3e-3)


def init(key):
    shapes = {
        "embed": (len(LETTERS), WIDTH),
        "place": (PROMPT + ANSWER, WIDTH),
        "qkv": (WIDTH, 3, HEADS, WIDTH // HEADS),
    }
    shapes |= {
        "merge": (WIDTH, WIDTH),
        "up": (WIDTH, 4 * WIDTH),
        "down": (4 * WIDTH, WIDTH),
        "head": (WIDTH, len(LETTERS)),
    }
    keys = dict(zip(shapes, jax.random.split(key, len(shapes)), strict=True))
    params = {name: jax.random.normal(keys[name], shapes[name]) * (1 if name == "embed" else 0.02) for name in shapes}
    return {"params": params, "reference": params, "opt": OPTIMIZER.init(params)}


def log_probabilities(params, tokens):
    """A transformer of one layer. It returns the log probability of each next letter, at each place."""
    x = params["embed"][tokens] + params["place"]
    q, k, v = jnp.einsum("btd,dchk->cbthk", jax.nn.standardize(x), params["qkv"])
    x += jax.nn.dot_product_attention(q, k, v, is_causal=True).reshape(x.shape) @ params["merge"]
    x += jax.nn.gelu(jax.nn.standardize(x) @ params["up"]) @ params["down"]
    return jax.nn.log_softmax(jax.nn.standardize(x) @ params["head"])


def of_answers(params, tokens):
    """Returns the log probability of each letter of the answers."""
    every = log_probabilities(params, tokens)[:, PROMPT - 1 : -1]
    return jnp.take_along_axis(every, tokens[:, PROMPT:, None], -1)[..., 0]


def generate(state, prompts, seed):
    """Samples an answer to each prompt, a letter at a time."""

    def add_letter(place, tokens):
        key = jax.random.fold_in(jax.random.key(seed), place)
        return tokens.at[:, place].set(
            jax.random.categorical(key, log_probabilities(state["params"], tokens)[:, place - 1])
        )

    tokens = jax.lax.fori_loop(PROMPT, PROMPT + ANSWER, add_letter, jnp.pad(prompts, ((0, 0), (0, ANSWER))))
    return {"tokens": tokens, "sampled": of_answers(state["params"], tokens)}


def step(state, batch):
    def loss(params):
        now = of_answers(params, batch["tokens"])
        ratio, advantage = jnp.exp(now - batch["sampled"]), batch["advantage"][:, None]
        gain = jnp.minimum(ratio * advantage, ratio.clip(1 - CLIP, 1 + CLIP) * advantage)
        drift = of_answers(state["reference"], batch["tokens"]) - now
        kl = (jnp.exp(drift) - drift - 1).mean()
        return KL_WEIGHT * kl - gain.mean(), kl

    gradients, kl = jax.grad(loss, has_aux=True)(state["params"])
    updates, opt = OPTIMIZER.update(gradients, state["opt"])
    state = state | {"params": optax.apply_updates(state["params"], updates), "opt": opt}
    return state, {"reward": batch["reward"].mean(), "kl": kl}


def reward(text):
    """Any Python will do here, such as a verifier or a sandbox. This is the share of letters that follow the last."""
    return sum(text[at - 1 : at + 1] in 2 * LETTERS for at in range(PROMPT, len(text))) / ANSWER


def score(samples):
    """Makes a batch, in which each answer is compared with the others of its group."""
    texts = ("".join(LETTERS[token] for token in row) for row in np.asarray(samples["tokens"]).tolist())
    rewards = np.float32([reward(text) for text in texts]).reshape(PROMPTS, GROUP)
    advantage = (rewards - rewards.mean(1, keepdims=True)) / (rewards.std(1, keepdims=True) + 1e-4)
    return samples | {"reward": rewards.ravel(), "advantage": advantage.ravel()}


def prompts_of(number):
    """Returns a round's prompts. They follow from its number, so a resumed loop makes the same ones."""
    return np.random.default_rng(number).integers(len(LETTERS), size=(PROMPTS, PROMPT)).repeat(GROUP, 0)


def build(mesh):
    """Returns the job. Its `batch` only shows the shapes, since the loop gives every batch."""
    rows = PROMPTS * GROUP
    blank = {"tokens": np.zeros((rows, PROMPT + ANSWER), np.int32), "sampled": np.zeros((rows, ANSWER), np.float32)}
    rules = {"/up$": P(None, "data"), "/down$": P("data")}
    return meshcut.Job(mesh, init, lambda _: score(blank), step, state_rules=rules, batch_rules={"": P("data")})


def train(run, rounds):
    sample = jax.jit(generate)  # It reads only its arguments, so it need not be traced at each call.
    while (number := run.steps_done) < rounds:
        samples = run.call(sample, prompts_of(number), number)
        metrics = run.step(score(samples))
        if run.steps_done % 20 == 0:
            print(f"round {run.commit()}: reward {metrics['reward']:.2f}, KL {metrics['kl']:.2f}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--run-dir", required=True)
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--workers", type=int, default=3)
    flags = parser.parse_args()
    with meshcut.open(build({"data": flags.workers}), run_dir=flags.run_dir) as run:
        train(run, flags.rounds)
    print(json.dumps({"committed_step": run.result.committed_step, "state_digest": run.result.state_digest}))
