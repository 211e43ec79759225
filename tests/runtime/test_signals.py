"""A stop signal interrupts the command wherever it lands."""

import signal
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
