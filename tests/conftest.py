"""Settings for every test."""

import math
import os

import hypothesis
import jax
import pytest

VIRTUAL_DEVICES = 24

os.environ["MESHCUT_REHEARSAL"] = "1"  # The machines of these tests share one host, and some keep their runs in memory.
# Through JAX's configuration and not the environment, so that the processes which tests start are not affected.
jax.config.update("jax_platforms", "cpu")
jax.config.update("jax_num_cpu_devices", VIRTUAL_DEVICES)
# How long an example takes depends on what else the machine is running, so it says nothing about the code.
hypothesis.settings.register_profile(
    "untimed", hypothesis.settings(), deadline=None, suppress_health_check=[hypothesis.HealthCheck.too_slow]
)
hypothesis.settings.load_profile("untimed")
pytest.register_assert_rewrite("tests.support")
pytest_plugins = ["tests.support.needs"]


def pytest_addoption(parser):
    parser.addoption("--update-golden", action="store_true", help="record the graphs and plans in tests/golden afresh")
    parser.addoption("--every-mesh", action="store_true", help="check each example on all its meshes, not on one")
    parser.addoption("--every-pair", action="store_true", help="reshard every pair of shardings on the jax engine too")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Moves each long test to the head of another worker's share. xdist cuts the list into equal, consecutive parts."""
    if workers := getattr(config, "workerinput", {}).get("workercount"):
        total, long = len(items), [each for each in items if each.get_closest_marker("long")]
        items[:] = [each for each in items if each not in long]
        for position, item in enumerate(long):
            items.insert(math.ceil(total * (position * workers // len(long)) / workers), item)
