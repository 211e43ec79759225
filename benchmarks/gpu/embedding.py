"""An embedding's gradient with the same bits in every run, by sorting the tokens and not every element. Run it to time both."""

import os
import sys

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.rules.helpers.row_sums import add_rows


def scattered(tokens, rows, vocab):
    return jnp.zeros((vocab, rows.shape[1]), jnp.float32).at[tokens].add(rows.astype(jnp.float32))


def by_runs(tokens, rows, vocab):
    numbers = jax.lax.ScatterDimensionNumbers((1,), (0,), (0,))
    table = jnp.zeros((vocab, rows.shape[1]), jnp.float32)
    return add_rows(table, tokens[:, None], rows.astype(jnp.float32), numbers, "drop")


if __name__ == "__main__":
    os.environ.setdefault("XLA_PYTHON_CLIENT_PREALLOCATE", "false")
    import common

    common.prepare()
    count, width, vocab = (1000, 16, 300) if "--tiny" in sys.argv else (32768, 2048, 32768)
    rng = np.random.default_rng(0)
    arrays = (
        jnp.asarray(rng.zipf(1.2, count) % vocab),
        jnp.asarray(rng.standard_normal((count, width), np.float32), jnp.bfloat16),
    )
    ready = {
        f"{function.__name__}, same bits: {is_same}": jax.jit(function, static_argnums=2)
        .lower(*arrays, vocab)
        .compile({"xla_gpu_exclude_nondeterministic_ops": is_same})
        for function, is_same in [(scattered, False), (scattered, True), (by_runs, True)]
    }
    with common.alone():
        first = next(iter(ready.values()))(*arrays)
        for name, compiled in ready.items():
            ms, gap = (
                common.milliseconds(lambda: compiled(*arrays), jax.block_until_ready, 3, 3),
                jnp.abs(compiled(*arrays) - first).max(),
            )
            print(
                f"| {name} | {ms:.2f} ms | {compiled.memory_analysis().temp_size_in_bytes / 1e9:.2f} GB | differs by {gap:.1e}",
                flush=True,
            )
        os._exit(0)
