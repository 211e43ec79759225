"""A trained model that is wrapped, and given again under its new names, may gain an adapter."""

import jax
import pytest

import meshcut
from meshcut.commits import Schema
from meshcut.compiler import Options
from meshcut.runtime import Training
from meshcut.runtime.launch.initial_weights import _init_of, _refuse_if_moved
from meshcut.sharding import Mesh
from tests.commits.support import leaf


def change(shapes, given):
    def init(key):
        return {"params": {name: jax.random.normal(key, shape) for name, shape in shapes.items()}}

    job, mesh = meshcut.Job({"data": 1}, init, int, lambda state, _: (state, {})), Mesh.of({"data": 1})
    saved = Schema.of(mesh, [leaf(mesh, f"params/{name}", (4, 4), "float32") for name in "qk"])
    _refuse_if_moved(
        Training(job, {"data": 1}, 1, "run"), saved, _init_of(job, Options()), [f"params/{x}" for x in given]
    )


def test_no_drop_needs_naming_only_if_no_new_leaf_could_be_a_dropped_one():
    wrapped = {"base_q": (4, 4), "base_k": (4, 4)}
    change(wrapped | {"adapter": (4, 2)}, wrapped)
    with pytest.raises(meshcut.BadInput, match="student would start untrained"):
        change(wrapped | {"student": (4, 4)}, wrapped)
    with pytest.raises(meshcut.BadInput, match="flat_k would start untrained"):
        change({"base_q": (4, 4), "flat_k": (16,)}, ["base_q"])
