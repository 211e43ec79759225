"""Adds rows into a table in a fixed order, as an embedding's gradient needs, without the cost that XLA has on GPUs.

To make a scatter give the same bits in every run, XLA sorts every *element* of the updates. Here only the addresses are
sorted. A scan then sums each run of equal ones, and each sum is written once.
"""

from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import ArrayType

ADD_ROWS = "add_rows"
"""The name under which a platform offers `add_rows` among its kernels."""


def add_rows(
    table: jax.Array, addresses: jax.Array, rows: jax.Array, numbers: lax.ScatterDimensionNumbers, mode: str
) -> jax.Array:
    """Computes `lax.scatter_add` for a list of addresses and a row for each. Narrow floats are summed in float32."""
    places = lax.iota(np.int32, len(rows))
    *columns, order = lax.sort([*addresses.T, places], is_stable=False, num_keys=addresses.shape[1] + 1)
    ranked = jnp.stack(columns, axis=1)
    differs = (ranked[1:] != ranked[:-1]).any(axis=1)
    starts, ends = (jnp.pad(differs, side, constant_values=True) for side in ((1, 0), (0, 1)))

    def join(earlier: Any, later: Any) -> tuple[jax.Array, jax.Array]:
        return earlier[0] | later[0], jnp.where(later[0], later[1], earlier[1] + later[1])

    terms = rows.at[order].get(mode="promise_in_bounds").astype(ArrayType((), rows.dtype).as_terms().dtype)
    _, sums = lax.associative_scan(join, (starts.reshape(-1, *[1] * (rows.ndim - 1)), terms))
    # The other rows are dropped, each at an address of its own.
    last = jnp.where(ends[:, None], ranked, -2 - places[:, None].astype(ranked.dtype))
    return lax.scatter_add(table, last, sums.astype(table.dtype), numbers, unique_indices=True, mode=mode)
