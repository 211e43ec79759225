"""A pytest plugin that limits a test which only computes by its processor time.

Such tests run at idle priority, so the clock says how busy the machine was. One that neither computes nor waits for a
core is hung, and still ends by the clock.
"""

import signal

import psutil
import pytest

from tests.support.processes import computed_s, queued_s

LOOK_EVERY = 0.05
"""The part of the limit after which a test that has passed it by the clock is looked at again."""


@pytest.hookimpl(wrapper=True, optionalhook=True)
def pytest_timeout_set_timer(item, settings):
    result = yield
    if settings.method == "signal" and not item.get_closest_marker("processes"):
        me, interval_s = psutil.Process(), LOOK_EVERY * settings.timeout
        expire, began_s, last = signal.getsignal(signal.SIGALRM), sum(me.cpu_times()[:4]), None

        def look(*arguments):
            nonlocal last
            before, last = last, (computed_s(me), queued_s(me))
            if last[0] - began_s > settings.timeout or (before and _busy_s(before, last) < interval_s / 4):
                expire(*arguments)
            signal.setitimer(signal.ITIMER_REAL, interval_s)

        signal.signal(signal.SIGALRM, look)
    return result


def _busy_s(before, after) -> float:
    waited_s = sum(seconds - before[1].get(thread, 0.0) for thread, seconds in after[1].items())
    return after[0] - before[0] + waited_s
