"""The commits that a leader lists for healing, read from a real etcd."""

import errno
from unittest import mock

import pytest

from meshcut.commits import Disk, open_log, storage_of
from meshcut.commits.etcd.client import EtcdCluster
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import small_schema, start_run
from tests.support.needs import needs_etcd

pytestmark = needs_etcd
STEPS = range(1, 101)


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    root = tmp_path_factory.mktemp("history")
    with TrialCluster(root, size=1) as cluster:
        log = start_run(root / "run", small_schema(), etcd=cluster.settings(0))
        for step in STEPS:
            log.commit(step, [1, 2, 3, 4], keep=None)
        yield cluster.settings(0), log


def test_a_long_history_is_read_in_a_few_ranges(history, tmp_path):
    etcd, log = history
    with mock.patch.object(EtcdCluster, "call", autospec=True, side_effect=EtcdCluster.call) as call:
        kept = storage_of(tmp_path, etcd).kept_commits(log.run_id)
    assert [commit.step for commit, _ in kept] == list(reversed(STEPS)) and call.call_count < 20


def test_a_log_in_etcd_can_be_read_on_a_machine_whose_disk_is_dead(history, tmp_path, monkeypatch):
    etcd, log = history
    monkeypatch.setattr(Disk, "names", mock.Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    assert open_log(tmp_path, etcd).latest == storage_of(tmp_path, etcd).kept_commits(log.run_id)[0][0] == log.latest
