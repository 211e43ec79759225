"""A job file would not see its caller's Gin bindings, so they are refused."""

import importlib
import sys

import gin
import pytest

import meshcut

JOB = """
import gin, jax.numpy as jnp, numpy as np, meshcut
rate = gin.configurable("rate_of_this_test", module="job")(lambda value=0.1: value)
def build(mesh, bound=""):
    gin.parse_config(bound)
    return meshcut.Job(mesh, lambda key: jnp.zeros(()), lambda n: np.float32(1), lambda w, x: (w + rate() * x, {}))
"""


@pytest.mark.processes
def test_a_binding_is_refused_unless_the_job_makes_it_too(tmp_path, request, monkeypatch):
    (job := tmp_path / "bound_job.py").write_text(JOB)
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("bound_job")
    request.addfinalizer(lambda: sys.modules.pop("bound_job"))
    request.addfinalizer(gin.clear_config)
    gin.parse_config(bound := "rate_of_this_test.value = 0.5")
    with pytest.raises(meshcut.BadInput, match="has told a library"):
        meshcut.plan(job, {"x": 1})
    assert meshcut.plan(job, {"x": 1}, settings={"bound": bound}).peak_bytes
