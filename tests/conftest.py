"""Settings for every test."""

import gc
import os

# Dozens of tests run at once, so no library may keep a thread spinning on every core. They read these as they load.
os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_WAIT_POLICY="PASSIVE")

import hypothesis
import jax
import pytest
from hypothesis.internal.conjecture import providers

VIRTUAL_DEVICES = 24
IN_REAL_TIME = (
    "tests/backends/transport/",
    "tests/commits/",
    "tests/deploy/",
    "tests/known_issues/",
    "tests/rpc/",
    "tests/runtime/",
)
"""These tests inject faults and wait for real timeouts, so all of them get the mark `processes`."""

os.environ["MESHCUT_REHEARSAL"] = "1"  # The machines of these tests share one host, and some keep their runs in memory.
os.environ["MESHCUT_STRICT_REWRITES"] = "1"  # A user would get a warning, and a plan without the faulty rewrite.
# Through JAX's configuration and not the environment, so that the processes which tests start are not affected.
jax.config.update("jax_platforms", "cpu")
jax.config.update("jax_num_cpu_devices", VIRTUAL_DEVICES)
# How long an example takes depends on what else the machine is running, so it says nothing about the code.
hypothesis.settings.register_profile(
    "fixed",
    hypothesis.settings(),
    deadline=None,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
    derandomize=True,
    database=None,
)
hypothesis.settings.load_profile("fixed")
# It also draws numbers that it finds in the modules imported so far, so the examples would depend on earlier tests.
providers._get_local_constants = providers.Constants
gc.set_threshold(*gc.get_threshold()[:2], 200)  # A full collection scans all of JAX and PyTorch.
pytest.register_assert_rewrite("tests.support")
pytest_plugins = [
    "tests.support.buckets",
    "tests.support.failures",
    "tests.support.isolation",
    "tests.support.lanes",
    "tests.support.longest_first",
    "tests.support.needs",
    "tests.support.processor_time",
]


def pytest_addoption(parser):
    parser.addoption("--update-golden", action="store_true", help="record the graphs and plans in tests/golden afresh")
    parser.addoption("--every-mesh", action="store_true", help="check each example on all its meshes, not on one")
    parser.addoption("--every-pair", action="store_true", help="reshard every pair of shardings on the jax engine too")


def pytest_itemcollected(item):
    if item.nodeid.startswith(IN_REAL_TIME):
        item.add_marker("processes")
