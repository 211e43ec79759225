"""Reports and errors point into installed model libraries, and past the frameworks that those are written in."""

import importlib.util

import jax
import numpy as np
import pytest

import meshcut
from meshcut.frontend.trace import trace_function

LIBRARY = """import flax.linen as nn
import jax


def model(x, features=4):
    layer = nn.Dense(features)
    hidden = layer.apply({"params": {"kernel": x.T, "bias": x[0]}}, x)
    return nn.gelu(hidden).sum()
"""
X = np.ones((4, 4), np.float32)


@pytest.fixture
def library(tmp_path):
    path = tmp_path / "site-packages" / "zoo" / "layers.py"
    path.parent.mkdir(parents=True)
    path.write_text(LIBRARY)
    spec = importlib.util.spec_from_file_location("layers", path)
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return module


def test_operations_are_blamed_on_the_librarys_lines(library):
    graph = trace_function(jax.grad(lambda x: library.model(x)), [X], {"a": 2}, None, None).graph
    lines = {name: {str(op.source) for op in graph.ops if op.name == name} for name in ("dot_general", "tanh")}
    assert lines == {"dot_general": {"zoo/layers.py:7"}, "tanh": {"zoo/layers.py:8"}}


def test_an_error_names_the_users_line_and_then_the_librarys(library):
    with pytest.raises(
        meshcut.BadInput, match=r"test_sources.py:\d+, in <lambda>.*\n  zoo/layers.py:7, in model"
    ) as error:
        trace_function(lambda x: library.model(x, features=5), [X], {"a": 2}, None, None)
    assert "flax/" not in str(error.value).split("test_sources.py")[1]
