"""Ctrl-C ends a command with exit code 130 even while a compiled module is being imported."""

import subprocess
import sys

import pytest

COMMAND = """
import signal, sys
from meshcut.cli import main

def on_event(event, arguments):
    if event == "import" and arguments[0] == "jaxlib._jax" and arguments[1]:
        sys.setprofile(press)

def press(frame, event, _):
    if event == "call":
        sys.setprofile(None)
        signal.raise_signal(signal.SIGINT)

signal.signal(signal.SIGINT, signal.default_int_handler)
sys.addaudithook(on_event)
main()
"""


@pytest.mark.processes
def test_ctrl_c_while_jaxlib_is_imported_does_not_crash(tmp_path):
    (job := tmp_path / "job.py").write_text("import jax, time; time.sleep(60)")
    done = subprocess.run([sys.executable, "-c", COMMAND, "check", job, "--mesh", "data=1"], capture_output=True)
    assert (done.returncode, done.stderr.strip()) == (130, b"")


IN_A_COLLECTION = """
import gc, signal, time
def press(*_):
    gc.callbacks.remove(press)
    signal.raise_signal(signal.SIGINT)
gc.callbacks.append(press)
gc.collect()
time.sleep(60)
"""


@pytest.mark.processes
def test_ctrl_c_in_a_collectors_callback_is_not_lost(tmp_path):
    (job := tmp_path / "job.py").write_text(IN_A_COLLECTION)
    command = "import signal; signal.signal(2, signal.default_int_handler); from meshcut.cli import main; main()"
    done = subprocess.run([sys.executable, "-c", command, "check", job, "--mesh", "data=1"], capture_output=True)
    assert (done.returncode, done.stderr.strip()) == (130, b"")
