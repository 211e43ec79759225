"""A pytest plugin that keeps a test from depending on what earlier tests, or earlier runs of them, have left behind."""

import os
import shlex
import sys
import tempfile

import pytest

from tests.support import machine

OWN_IDS = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", '"$@"; exit $?', "sh"]
"""The shell is there to reap orphans, as init does. When it ends, the kernel ends whatever the tests have left."""


def pytest_configure(config):
    """Each suite starts with no stored plans, as it does on a new machine. Its workers inherit the folder."""
    if "XDG_CACHE_HOME" not in os.environ:
        cache = tempfile.TemporaryDirectory(prefix="tests-cache-", ignore_cleanup_errors=True)
        os.environ["XDG_CACHE_HOME"] = cache.name
        config.add_cleanup(cache.cleanup)


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(specs):
    """Gives each worker a PID namespace if it may, so that no test can see or signal another worker's processes."""
    if machine.has_privilege("process and time namespaces"):
        for spec in specs:
            spec.python = shlex.join([*OWN_IDS, sys.executable])


@pytest.fixture
def tmp_path(tmp_path):
    """Loading a job puts its folder on the path and its module in `sys.modules`, where a later job would find them."""
    yield tmp_path
    own = f"{tmp_path}/"
    if folders := {folder for folder in sys.path if f"{folder}/".startswith(own)}:
        sys.path[:] = [folder for folder in sys.path if folder not in folders]
        for name, module in list(sys.modules.items()):
            if type(module) is type(sys) and str(vars(module).get("__file__")).startswith(own):
                del sys.modules[name]
