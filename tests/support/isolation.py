"""A pytest plugin that keeps a test from depending on what earlier tests, or earlier runs of them, have left behind."""

import os
import sys
import tempfile

import pytest

from tests.support import machine


def pytest_configure(config):
    """In CI each suite starts with no stored plans, as it does on a new machine. Its workers inherit the folder."""
    if machine.is_ci() and "XDG_CACHE_HOME" not in os.environ:
        cache = tempfile.TemporaryDirectory(prefix="tests-cache-", ignore_cleanup_errors=True)
        os.environ["XDG_CACHE_HOME"] = cache.name
        config.add_cleanup(cache.cleanup)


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
