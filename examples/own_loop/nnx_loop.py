"""An ordinary Flax NNX training loop, with its own launcher, data and Orbax checkpoints.

Its only use of Meshcut is the word `meshcut.jit`, where `jax.jit` used to be. To run it as two processes of two
virtual devices each, start it twice:

    JAX_NUM_CPU_DEVICES=2 python nnx_loop.py /tmp/run --coordinator localhost:9876 --processes 2 --process 0 &
    JAX_NUM_CPU_DEVICES=2 python nnx_loop.py /tmp/run --coordinator localhost:9876 --processes 2 --process 1

Started again with more `--steps`, it goes on from its latest checkpoint.
"""

import argparse
from pathlib import Path

import jax
import numpy as np
import optax
import orbax.checkpoint as ocp
from flax import nnx
from jax.sharding import Mesh, NamedSharding
from jax.sharding import PartitionSpec as P

import meshcut

VOCABULARY, WIDTH, ROWS, LENGTH = 64, 32, 16, 12


class Model(nnx.Module):
    """A small language model. Its weights say how they are split, in the usual way for Flax."""

    def __init__(self, rngs: nnx.Rngs):
        def split(*axes):
            return nnx.with_partitioning(nnx.initializers.lecun_normal(), axes)

        self.embed = nnx.Embed(VOCABULARY, WIDTH, embedding_init=split("model", None), rngs=rngs)
        self.norm = nnx.LayerNorm(WIDTH, rngs=rngs)
        self.up = nnx.Linear(WIDTH, 4 * WIDTH, kernel_init=split("data", "model"), rngs=rngs)
        self.dropout = nnx.Dropout(0.1, rngs=rngs)
        self.down = nnx.Linear(4 * WIDTH, WIDTH, kernel_init=split("model", "data"), rngs=rngs)

    def __call__(self, tokens):
        x = self.embed(tokens)
        x += self.down(self.dropout(nnx.gelu(self.up(self.norm(x)))))
        return self.embed.attend(x)


def create():
    model = Model(nnx.Rngs(0))
    return model, nnx.Optimizer(model, optax.adamw(1e-2), wrt=nnx.Param)


def train_step(graph, state, tokens):
    model, optimizer = nnx.merge(graph, state)

    def loss_of(model):
        return optax.softmax_cross_entropy_with_integer_labels(model(tokens[:, :-1]), tokens[:, 1:]).mean()

    loss, gradients = nnx.value_and_grad(loss_of)(model)
    optimizer.update(model, gradients)
    return nnx.state((model, optimizer)), loss


def batch(step: int, mesh: Mesh) -> jax.Array:
    """Each row counts upwards from a random token. A process keeps only the rows of its own devices."""
    rows = (np.random.default_rng(step).integers(VOCABULARY, size=(ROWS, 1)) + np.arange(LENGTH)) % VOCABULARY
    return jax.make_array_from_callback(rows.shape, NamedSharding(mesh, P("data")), lambda index: rows[index])


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("checkpoints", type=Path)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--coordinator")
    parser.add_argument("--processes", type=int)
    parser.add_argument("--process", type=int)
    flags = parser.parse_args()
    if flags.coordinator:
        jax.distributed.initialize(flags.coordinator, flags.processes, flags.process)
    mesh = Mesh(np.reshape(jax.devices(), (jax.process_count(), -1)), ("data", "model"))

    with jax.set_mesh(mesh), ocp.CheckpointManager(flags.checkpoints.resolve()) as checkpoints:
        graph = nnx.graphdef(nnx.eval_shape(create))
        state = meshcut.jit(lambda: nnx.state(create()))()
        if first := checkpoints.latest_step() or 0:
            state = checkpoints.restore(first, args=ocp.args.StandardRestore(state))

        step = meshcut.jit(train_step, static_argnums=0, donate_argnums=1)
        for number in range(first, flags.steps):
            state, loss = step(graph, state, batch(number, mesh))
            print(f"step {number + 1}: loss {loss:.6f}")
        checkpoints.save(flags.steps, args=ocp.args.StandardSave(state))


if __name__ == "__main__":
    main()
