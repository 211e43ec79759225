"""The supported releases of JAX: how they are declared, tested and told apart from the others."""

import os
import re
import tomllib
from importlib import metadata
from pathlib import Path

import jax
import numpy as np
import pytest

import meshcut
from meshcut import jax_compat
from tests.support import between, newest_python, one_device
from tests.support.jax_versions import why_no_nnx

ROOT = Path(__file__).parent.parent


def pinned(file, package):
    version = re.search(rf"^{package}==(.*)$", (ROOT / file).read_text(), re.MULTILINE)[1]
    return tuple(map(int, version.split(".")))


@pytest.mark.parametrize("package", ["jax", "jaxlib"])
def test_the_releases_that_are_called_tested_are_those_that_the_tests_run_on(package):
    assert pinned("constraints.txt", package) == jax_compat.OLDEST_TESTED
    assert pinned("constraints-newest.txt", package) == jax_compat.NEWEST_TESTED


def test_the_package_accepts_the_oldest_release_and_is_built_with_its_headers():
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())
    oldest = ".".join(map(str, jax_compat.OLDEST_TESTED))
    assert f"jax>={oldest}" in project["project"]["dependencies"]
    assert f"jaxlib=={oldest}" in project["build-system"]["requires"]


def test_only_an_untested_release_gets_a_warning_and_only_once(monkeypatch):
    warnings = []
    monkeypatch.setattr(jax_compat.releases.logger, "warning", warnings.append)
    for version in (jax_compat.OLDEST_TESTED, (0, 11, 1), jax_compat.NEWEST_TESTED, (1, 0, 0), (1, 0, 0)):
        jax_compat.warn_if_untested(version)
    (warning,) = warnings
    assert "this is JAX 1.0.0" in warning and "meshcut check" in warning


def test_only_jax_compat_imports_private_modules_or_asks_for_the_release():
    private = re.compile(r"^\s*(from|import) jax\._src|jax\.__version_info__", re.MULTILINE)
    folders = {path.parent.name for path in (ROOT / "src").rglob("*.py") if private.search(path.read_text())}
    assert folders == {"jax_compat"}


def test_the_release_that_runs_is_the_one_that_was_asked_for():
    assert jax.__version__ == metadata.version("jaxlib") == os.environ.get("MESHCUT_TESTED_JAX", jax.__version__)


def test_nnx_is_tested_on_the_newest_release_that_it_imports_on():
    """When this fails, Flax has caught up, and `NEWEST_WITH_NNX` can go."""
    assert between.RELEASES[-1] == between.NEWEST_WITH_NNX
    assert bool(why_no_nnx()) == (jax.__version_info__ == jax_compat.NEWEST_TESTED) or not jax_compat.is_tested()


def test_the_documents_list_every_release():
    text = (ROOT / "CONTRIBUTING.md").read_text()
    assert all(release in text for release in between.RELEASES)


def test_constants_never_become_hidden_arguments():
    table, on_host = jax.numpy.arange(10_000.0), np.linspace(0, 1, 10_000, dtype=np.float32)
    module = jax_compat.to_stablehlo(jax.jit(lambda x: x + table + on_host).trace(table), "cpu")
    assert len(module.body.operations[0].arguments) == 1


@pytest.mark.parametrize("ci", ["", "true"])
@pytest.mark.parametrize("has_python", [True, False])
def test_a_later_python_is_found_through_pyenv_or_else_missed_aloud(tmp_path, monkeypatch, capsys, ci, has_python):
    shim, installed = tmp_path / "shims" / "python3.13", tmp_path / "versions" / "3.13.0" / "bin" / "python3"
    for path, exit_code in ((shim, 127), (installed, 0 if has_python else 1)):
        path.parent.mkdir(parents=True)
        path.write_text(f"#!/bin/sh\nexit {exit_code}")
        path.chmod(0o755)
    for name, value in {"PATH": shim.parent, "PYENV_ROOT": tmp_path, "CI": ci}.items():
        monkeypatch.setenv(name, str(value))
    assert newest_python.main() == (bool(ci) and not has_python)
    said = capsys.readouterr()
    assert (said.out.strip(), "Left out" in said.err) == ((str(installed), False) if has_python else ("", True))


@pytest.mark.parametrize("function", [jax.lax.lgamma, jax.lax.digamma])
def test_workers_run_what_only_some_releases_lower_to_a_custom_call(function):
    x = np.linspace(3, 9, 16, dtype=np.float32)
    executable = one_device.compile_local(lambda x: [function(x)], [x])
    np.testing.assert_allclose(one_device.run(executable, [x])[0], function(x), rtol=1e-5)


@pytest.mark.parametrize("on_workers", [False, pytest.param(True, marks=pytest.mark.processes)])
def test_arrays_with_no_elements_pass_through_a_shard_map(on_workers):
    """XLA crashes on these in JAX 0.11.2. Assigning to a whole slice makes one, as its indices."""

    def function(x, empties):
        return x.at[:].set(x + 1), [each.astype(np.complex64).sum() for each in empties], empties

    arguments = np.ones((4, 2), np.float32), [np.ones((2, 0), each) for each in (bool, np.int8, np.complex64)]
    mesh = {"a": 2} if on_workers else jax.sharding.Mesh(jax.devices()[:2], ["a"])
    got = meshcut.jit(function, mesh, jax.P("a"), **{"engine": "jax"} if on_workers else {})(*arguments)
    jax.tree.map(np.testing.assert_array_equal, got, jax.jit(function)(*arguments))


@pytest.mark.skipif(jax.__version_info__ >= (0, 12, 2), reason="JAX now refuses this on one device too")
def test_a_reduction_that_is_bound_as_older_releases_did_it_runs():
    def function(x):
        return jax.lax.reduce_max_p.bind(x, axes=(0,)), jax.lax.reduce_min_p.bind(x, axes=(1,))

    x, mesh = np.arange(8.0).reshape(4, 2), jax.sharding.Mesh(jax.devices()[:2], ["a"])
    jax.tree.map(np.testing.assert_array_equal, meshcut.jit(function, mesh, jax.P("a"))(x), jax.jit(function)(x))
