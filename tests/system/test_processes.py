"""The processes that Meshcut starts share their cores with the workers."""

from unittest.mock import Mock

import pytest

from meshcut.system import processes, threads


@pytest.mark.parametrize(("asked_for", "expected"), [(None, "PASSIVE"), ("ACTIVE", "ACTIVE")])
def test_a_childs_idle_openmp_threads_sleep_unless_the_user_asks_otherwise(
    tmp_path, monkeypatch, capfd, asked_for, expected
):
    (tmp_path / "tell_policy.py").write_text("import os; print(os.environ['OMP_WAIT_POLICY'])")
    monkeypatch.delenv("OMP_WAIT_POLICY", raising=False)  # conftest.py has set it.
    if asked_for:
        monkeypatch.setenv("OMP_WAIT_POLICY", asked_for)
    assert processes.start_module("tell_policy", [], {"PYTHONPATH": str(tmp_path)}).wait() == 0
    assert capfd.readouterr().err.split() == [expected]


def test_the_unstarved_clock_leaves_out_the_wait_for_a_core(monkeypatch):
    monkeypatch.setattr(threads.time, "monotonic", lambda: 100.0)
    monkeypatch.setattr(threads, "Path", lambda _: Mock(read_text=lambda: "5000000000 30000000000 7\n"))
    assert threads.unstarved_clock_s() == 70
