"""Every example gives one device's answer on awkward meshes. `pytest --every-mesh` tries them all."""

import importlib
import json
import re
import subprocess
import sys
from pathlib import Path

import jax
import numpy as np
import pytest

from tests.support.between import NEWEST_WITH_NNX
from tests.support.examples import EXAMPLES, SIZED

MESHCUT = Path(sys.executable).with_name("meshcut")
sys.path.insert(0, str(EXAMPLES))


pytestmark = pytest.mark.processes


def meshcut(*arguments) -> str:
    result = subprocess.run([MESHCUT, *arguments], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def tiny_meshes(example: str) -> list[str]:
    listed = importlib.import_module(example).MESHES["tiny"]
    return [",".join(f"{axis}={ways}" for axis, ways in mesh.items()) for mesh in listed]


def pytest_generate_tests(metafunc):
    """A check takes about 25 CPU-seconds, so by default the examples take turns at their three most awkward meshes."""
    if "mesh" in metafunc.fixturenames:
        if metafunc.config.getoption("--every-mesh"):
            cases = [(example, mesh) for example in SIZED for mesh in tiny_meshes(example)]
        else:
            cases = [(example, tiny_meshes(example)[-1 - turn % 3]) for turn, example in enumerate(SIZED)]
        metafunc.parametrize("example, mesh", cases)


def test_matches_one_device(example, mesh, pytestconfig):
    forces = example in ("decoder_unrolled", "moe") or pytestconfig.getoption("--every-mesh")
    flags = ["--mesh", mesh, "--set", "size=tiny", "--json", "--force-rewrites" if forces else "--no-force-rewrites"]
    # Two steps, so that optimizers are also checked with moments that are not zero.
    output = meshcut("check", EXAMPLES / f"{example}.py", "--steps", "2", *flags)
    leaves = json.loads(output.splitlines()[-1])["leaves"]
    # An example that came close to its tolerance would pass or fail by luck.
    # An update is far smaller than its leaf, so the same rounding is a larger fraction of it.
    assert all(leaf["error"] < {"value": 2.5e-5, "update": 1e-4}[leaf["quantity"]] for leaf in leaves)


@pytest.mark.skipif(jax.__version__ != NEWEST_WITH_NNX, reason="the test above covers the oldest release")
def test_an_nnx_model_matches_one_device(pytestconfig):
    test_matches_one_device("vit", tiny_meshes("vit")[-1], pytestconfig)


def test_the_quickstart_matches_one_device():
    meshcut("check", EXAMPLES / "quickstart.py", "--mesh", "data=3,model=2")


def test_the_demo_learns_to_recite(tmp_path):
    run_dir, weights = tmp_path / "run", tmp_path / "demo.safetensors"
    meshcut("train", EXAMPLES / "demo.py", "--mesh", "data=2,model=2", "--steps", "300", "--run-dir", run_dir)
    meshcut("export", run_dir, weights)
    demo = importlib.import_module("demo")
    words = re.findall(r"\w+", demo.sample(weights, "Alice was"))
    known = set(re.findall(r"\w+", demo.TEXT.tobytes().decode()))
    assert len(set(words)) >= 15
    assert np.mean([word in known for word in words]) > 0.8
