"""One function gives the exit code of a stop, for `train`, for a hand-over and for `submit --hosts`."""

import signal
from unittest.mock import Mock

import pytest

from meshcut.commits import LogUnavailable
from meshcut.deploy.roles import Progress, Report
from meshcut.deploy.ssh.launch import conclusion
from meshcut.runtime.launch import train
from meshcut.runtime.launch.result import UnsavedSteps, exit_code_of_stop
from meshcut.runtime.protocol.messages import Outcome


def test_a_stop_ends_with_its_signal_only_if_the_furthest_step_is_committed():
    assert exit_code_of_stop(signal.SIGINT, 0, None) == 130 and exit_code_of_stop(signal.SIGTERM, 7, 9) == 143
    with pytest.raises(UnsavedSteps, match="reached step 7, and no step after 6") as raised:
        exit_code_of_stop(signal.SIGTERM, 7, 6)
    assert raised.value.exit_code == 1


def test_submit_counts_the_furthest_step_of_any_host():
    reports = [Report(143, progress=Progress(180, 100)), Report(143, progress=Progress(106, 106))]
    with pytest.raises(UnsavedSteps, match="reached step 180, and no step after 106"):
        conclusion(Report(130), reports)
    assert conclusion(Report(130), [*reports, Report(143, progress=Progress(180, 180))]).exit_code == 130


@pytest.mark.parametrize("committed", [None, 50])
def test_a_hand_over_names_its_unsaved_steps_although_the_log_is_away(committed):
    log = Mock(refresh=Mock(side_effect=LogUnavailable("etcd does not answer")))
    outcome = train._as_logged(Outcome(committed, unsaved=60), log, signal.SIGTERM)
    with pytest.raises(UnsavedSteps):
        exit_code_of_stop(signal.SIGTERM, outcome.unsaved, outcome.committed_step)
