"""Shows the open bugs of aborts and planned restarts. docs/limits.md describes each."""

import contextlib
import socket

import pytest

from meshcut import checkpoint
from meshcut.rpc import tcp
from meshcut.rpc.links import Link
from tests.rpc.test_links import fill_window, make_deaf, silences_s
from tests.rpc.test_tcp import connected_pair
from tests.runtime.test_leaving import JOB, close_after_losing_a_base
from tests.simulation.test_planned_ends import ENDS, has_left, last_step, run_until, with_spare

pytestmark = pytest.mark.processes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A whole commit needs one more step.")
def test_a_drain_beside_a_stuck_batch_needs_no_base():
    with with_spare(periods=(1000,)) as world:
        for machine in world.machines.values():
            machine.stuck_batch = 46
        run_until(world, lambda: last_step(world) == 45)
        ENDS["drain"](world)
        run_until(world, lambda: has_left(world))
        assert not world.open_log().latest.bases


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Before Linux 6.15, nothing is sent on such a link.")
def test_a_cut_of_one_connection_that_is_full_both_ways_is_found(monkeypatch):
    with connected_pair() as (near, far), socket.create_server((near.getpeername()[0], 0)) as listener:
        for end in (near, far):
            fill_window(end)
        with contextlib.closing(Link(1, near)) as link:
            link.probe_port, read = listener.getsockname()[1], tcp.tcp_info
            make_deaf(near)
            # The kernel's next probe of the window may be two minutes away.
            monkeypatch.setattr(tcp, "tcp_info", lambda sock: read(sock)._replace(unanswered_probes=0))
            assert silences_s(link, 4)[-1] > 3.5


@pytest.mark.xfail(strict=True, raises=checkpoint.Damaged, reason="Only workers read a reserve.")
def test_a_run_that_ends_on_its_reserve_can_be_exported(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (job := tmp_path / "job.py").write_text(JOB)
    close_after_losing_a_base(job)
    with checkpoint.read_saved(tmp_path / "run") as reader:
        reader.read_whole("frozen")
