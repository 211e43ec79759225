"""The compiler's process may be signalled or killed like any other."""

import os
import signal

import pytest

from meshcut.backends.child_compiler import Compiler, CompilerDied

PLATFORM = """
import os
def prepare_child(): pass
def compile_in_child(code, signals, folder):
    if (tries := len(os.listdir(folder))) < len(signals):
        os.mkdir(f"{folder}/{tries}")
        os.kill(os.getpid(), signals[tries])
    return {"tries": tries}, code
"""


def compiled(folder, *signals):
    (folder / "signalled_platform.py").write_text(PLATFORM)
    (folder / "tries").mkdir()
    compiler = Compiler("signalled_platform", {"PYTHONPATH": os.fspath(folder)})
    return compiler.compile(b"code", signals=signals, folder=os.fspath(folder / "tries"))


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_a_stop_signal_does_not_end_it(tmp_path, number):
    assert compiled(tmp_path, number)[:2] == ({"tries": 0}, b"code")


def test_one_that_is_killed_is_replaced(tmp_path):
    assert compiled(tmp_path, signal.SIGKILL)[:2] == ({"tries": 1}, b"code")


def test_a_second_kill_is_reported(tmp_path):
    with pytest.raises(CompilerDied, match="status -9"):
        compiled(tmp_path, signal.SIGKILL, signal.SIGKILL)
