"""On GPUs, rows are added into a table by sorting their addresses. Virtual CPU devices run the same code here."""

from unittest import mock

import jax
import numpy as np
import pytest

from meshcut.backends.jax import build
from meshcut.backends.jax.virtual import VirtualMesh, poison_padding
from meshcut.hardware.catalogue import TARGETS
from tests.passes.support import as_written, draw
from tests.support import partitioned

CASES = {
    "embedding": (lambda table, ids, rows: table.at[ids].add(rows), (11, 50)),
    "clipped": (lambda table, ids, rows: table.at[ids].add(rows, mode="clip"), (11, 50)),
    "two indices": (lambda table, ids, rows: table.at[ids, ids[::-1] % 3].add(rows), (11, 3, 50)),
    "columns": (lambda table, ids, rows: table.T.at[:, ids[0]].add(rows[0].T), (11, 50)),
    "batched": (jax.vmap(lambda table, ids, rows: table.at[ids].add(rows)), (5, 11, 50)),
}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("name", CASES)
def test_the_sums_are_those_of_a_scatter_and_a_nan_stays_in_its_row(name, seed):
    function, shape = CASES[name]
    ids, rows = np.random.default_rng(seed).zipf(1.3, (5, 9)).astype("i") % 15 - 2, draw(5, 9, 50).copy()
    rows[0, 4, 7] = np.nan
    given = draw(*shape), ids, rows
    problem = partitioned.problem_for(as_written(function, *given).graph, {"x": 3, "y": 2}, None, None)
    program = partitioned.forced_program(problem, seed)
    with mock.patch.object(build, "add_rows", wraps=build.add_rows) as kernel:
        got = VirtualMesh(program, poison_padding, partitioned.QUICK_COMPILE, TARGETS["h100"])(*given)
    assert kernel.called
    partitioned.assert_all_close(got, partitioned.run_on_one_device(function, given), 1e-5, name)
