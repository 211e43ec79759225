"""A stop signal interrupts the command wherever it lands."""

import signal
import subprocess
import sys
import time

import pytest

from meshcut.runtime.os.supervisor import Interrupted, Signals
from tests.runtime.commands import JOB, train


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


def test_a_jobs_own_handler_does_not_keep_a_stop_from_committing(tmp_path):
    handler = "import runpy, signal, sys\nsignal.signal(signal.SIGTERM, lambda *_: sys.exit(0))\n"
    (job := tmp_path / "handling.py").write_text(f"{handler}build = runpy.run_path({str(JOB)!r})['build']")
    with train(tmp_path / "run", "--commit-every", 10**9, steps=10**9, mesh="data=1,model=1", job=job) as run:
        run.await_event("step")
        run.process.terminate()
        assert run.result(exit_code=143)["committed_step"] == run.events("step")[-1]["step"]


def test_the_death_of_a_jobs_child_does_not_interrupt_a_stop():
    """PyTorch's DataLoader has such a handler, which raises once the stop signal has ended its workers."""
    deaths, signals = [], Signals()
    previous, signals.deferred = signal.signal(signal.SIGCHLD, handler := lambda *_: deaths.append(1)), True
    try:
        with signals.caught():
            signal.raise_signal(signal.SIGTERM)
            deaths.clear()
            signal.raise_signal(signal.SIGCHLD)
            assert not deaths
        assert signal.getsignal(signal.SIGCHLD) is handler
    finally:
        signal.signal(signal.SIGCHLD, previous)
