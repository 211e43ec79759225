"""A stop signal interrupts the command wherever it lands."""

import signal
import subprocess
import sys
import time

import pytest

from meshcut.runtime.os.supervisor import Interrupted, Signals


def test_a_signal_that_lands_in_a_destructor_still_interrupts(capsys):
    class Unlucky:
        def __del__(self):
            signal.raise_signal(signal.SIGINT)

    signals = Signals()
    with pytest.raises(Interrupted), signals.caught():
        Unlucky()
        time.sleep(30)
    assert signals.received == signal.SIGINT
    assert not capsys.readouterr().err


def test_a_signal_that_is_held_interrupts_only_after_the_block():
    signals, reached = Signals(), []
    with pytest.raises(Interrupted), signals.caught(), signals.held():
        signal.raise_signal(signal.SIGTERM)
        reached.append(signals.received)
    assert reached == [signal.SIGTERM]


INTERRUPTED_IN_AN_IMPORT = """
import runpy, signal, sys
signal.signal(signal.SIGINT, signal.default_int_handler)
sys.addaudithook(lambda event, details: event == "import" and details[0] == "typer" and signal.raise_signal({:d}))
runpy.run_module("meshcut.cli", run_name="__main__")
"""


def test_ctrl_c_while_the_command_is_imported_prints_no_traceback():
    command = sys.executable, "-c", INTERRUPTED_IN_AN_IMPORT.format(signal.SIGINT), "--version"
    done = subprocess.run(command, capture_output=True, text=True)
    assert "KeyboardInterrupt" not in done.stderr and done.returncode == 130


@pytest.mark.parametrize("name", ["train", "agent"])
def test_sigterm_while_the_command_is_imported_gives_its_exit_code(name):
    command = sys.executable, "-c", INTERRUPTED_IN_AN_IMPORT.format(signal.SIGTERM), name
    assert subprocess.run(command).returncode == 143
