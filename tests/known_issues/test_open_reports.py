"""Shows the open bugs in which a fault or a step goes unreported, or a stop gives up. docs/limits.md describes each."""

import os
import signal
import sys
import time

from meshcut.runtime import read_events
from tests.known_issues.support import STILL_OPEN, shows
from tests.runtime.commands import eventually, in_service, train
from tests.support.processes import Popen, family_of, kill_all

pytestmark = STILL_OPEN


LOOP = """
import sys, numpy as np, meshcut
job = meshcut.Job({"data": 1}, lambda key: 0, lambda n: np.ones(4, np.int32), lambda total, x: (total + x.sum(), {}))
with meshcut.open(job, run_dir=sys.argv[1]) as run:
    while True:
        run.step(job.batch(0))
"""


def test_an_open_runs_batch_that_never_arrives_aborts_the_step(tmp_path):
    """The link loses the large packets of the fourth batch, and still carries heartbeats."""
    patch = """
    from meshcut.runtime.services.caller_links import OrderDesk
    OrderDesk._receive = lambda *all, real=OrderDesk._receive: all[-1].order.step < 4 and real(*all)
    """
    loop = Popen([*in_service(tmp_path, "agent", patch), sys.executable, "-c", LOOP, tmp_path / "run"])
    try:
        eventually(lambda: sum(event["event"] == "step" for event in read_events(tmp_path / "run")) == 3)
        time.sleep(11)
        shows("abort" not in [event["event"] for event in read_events(tmp_path / "run")])
    finally:
        kill_all(family_of(loop))
        loop.wait()


def test_a_stop_waits_for_a_new_coordinator_that_is_still_importing(tmp_path):
    patch = f"""
    import os, time
    if os.path.exists({str(tmp_path / "slow")!r}):
        time.sleep(20)
    """
    flags = "--commit-every", 1000, "--set", f"hurry={tmp_path / 'hurry'}"
    prefix = in_service(tmp_path, "coordinator", patch)
    with train(tmp_path / "run", *flags, mesh="data=1,model=1", prefix=prefix) as run:
        eventually(lambda: len(run.events("step")) > 3)
        (tmp_path / "slow").touch()
        os.kill(run.pid("coordinator_started"), signal.SIGKILL)
        eventually(lambda: "Starting another" in run.errors)
        run.process.terminate()
        shows(run.wait() == 1 and not run.events("commit"))
        assert run.wait() == 143
