"""An embedding's gradient with the same bits in every run, by sorting the tokens and not every element. Run it to time both."""

import os
import sys

import jax
import jax.numpy as jnp
import numpy as np


def scattered(tokens, rows, vocab):
    return jnp.zeros((vocab, rows.shape[1]), jnp.float32).at[tokens].add(rows.astype(jnp.float32))


def by_runs(tokens, rows, vocab):
    """Sums each run of equal tokens by a scan that restarts, and reads each sum at its run's end."""
    ranked, order = jax.lax.sort([tokens, jnp.arange(len(tokens))], num_keys=2)
    add = lambda a, b: (b[0], jnp.where(a[0] == b[0], a[1] + b[1], b[1]))
    _, sums = jax.lax.associative_scan(add, (ranked[:, None], rows[order].astype(jnp.float32)))
    last = (jnp.searchsorted(ranked, jnp.arange(vocab), "right", method="scan_unrolled") - 1).clip(0)
    return jnp.where((ranked[last] == jnp.arange(vocab))[:, None], sums[last], 0)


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
