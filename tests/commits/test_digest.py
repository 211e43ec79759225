"""A state's digest follows its values, and nothing else."""

import itertools

import numpy as np
import pytest

from meshcut import commits
from meshcut.commits.shards import digest
from meshcut.sharding import Mesh
from tests.commits.support import MESH, blocks_of, leaf, state_at


def digest_of(schema: commits.Schema, state: dict[str, np.ndarray]) -> str:
    blocks = (blocks_of(schema, state, rank, padding=rank) for rank in range(schema.mesh.size))
    return digest.to_text(digest.combine(digest.partial_digest(schema, rank, own) for rank, own in enumerate(blocks)))


@pytest.mark.parametrize("dtype", ["bool", "bfloat16", "float32", "int64", "complex128"])
@pytest.mark.parametrize("shape", [(7, 5, 3), (3, 40_001), (40_001, 9), (0, 4)])
def test_it_does_not_depend_on_the_sharding_or_the_mesh(shape, dtype):
    shardings = [(), ("data",), (None, "model"), ("model", "data"), (None, ("data", "model"))]
    schemas = [
        commits.Schema.of(mesh, [leaf(mesh, "w", shape, dtype, *axes), leaf(mesh, "scalar", (), dtype)])
        for mesh in (MESH, Mesh.of({"data": 3, "model": 1}))
        for axes in shardings
    ]
    state = state_at(schemas[0], 1)
    assert len({digest_of(schema, state) for schema in schemas}) == 1


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_it_tells_apart_states_that_a_plain_sum_would_not(dtype):
    schema = commits.Schema.of(MESH, [leaf(MESH, name, (4, 4), dtype, "data") for name in "ab"])
    a, b = np.arange(1, 33, dtype=dtype).reshape(2, 4, 4)
    states = [(a, b), (b, a), (a.T, b), (a[::-1], b), (a[:, ::-1], b), (-a, b), (-a, -b)]
    for signs in itertools.chain(*(itertools.combinations(range(16), count) for count in (1, 2))):
        states.append((np.where(np.isin(np.arange(16), signs).reshape(4, 4), -a, a), b))
    assert len({digest_of(schema, dict(zip("ab", state, strict=True))) for state in states}) == len(states)
