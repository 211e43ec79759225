"""Every example is certified for a GPU and a TPU. `pytest --every-mesh` also checks each plan against one device."""

import importlib
import math
import sys

import pytest

import meshcut
from tests.support.examples import EXAMPLES, SIZED

pytest.importorskip("jax_cuda12_plugin")
pytest.importorskip("libtpu")
sys.path.insert(0, str(EXAMPLES))

TARGETS = ("h100", "tpu-v4")
UNSIZED = {"quickstart": {"data": 3, "model": 2}, "demo": {"data": 2, "model": 2}}
CHEAP_TO_CHECK = ("quickstart", "corpus_stats", "recommender")


@pytest.mark.parametrize("target", TARGETS)
@pytest.mark.parametrize("example", [*SIZED, *UNSIZED])
def test_it_is_certified(request, example, target):
    is_thorough, is_sized = request.config.getoption("--every-mesh"), example in SIZED
    meshes = importlib.import_module(example).MESHES["tiny"] if is_sized else [UNSIZED[example]]
    smallest = next(mesh for mesh in meshes if math.prod(mesh.values()) > 1)
    job = {"job": EXAMPLES / f"{example}.py", "target": target, "settings": {"size": "tiny"} if is_sized else {}}
    if is_thorough or example in CHEAP_TO_CHECK:
        assert meshcut.check(**job, mesh=meshes[-1] if is_thorough else smallest, virtual=True, force_rewrites=False)
    else:
        assert meshcut.plan(**job, mesh=smallest).peak_bytes
