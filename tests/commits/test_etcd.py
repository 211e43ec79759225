import contextlib
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from meshcut import commits
from meshcut.cli.etcd import etcd_settings_with_standbys
from meshcut.commits.etcd import client
from meshcut.commits.etcd.certificates import tls_files
from meshcut.commits.etcd.client import EtcdCluster
from meshcut.commits.failures import LogUnavailable
from meshcut.deploy.etcd import wal
from meshcut.deploy.etcd.data_dir import DataDir
from meshcut.deploy.etcd.wal import log_end
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc.trust import TRUST_VARIABLE
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import assert_holds_step, save_step, small_schema, start_run
from tests.support.needs import needs_etcd

pytestmark = needs_etcd
CHECKSUMS = [1, 2, 3, 4]


@pytest.fixture
def cluster(tmp_path):
    with TrialCluster(tmp_path) as trial:
        yield trial


def steps(run_dir, settings):
    return [commit.step for commit in commits.open_log(run_dir, settings).commits]


def test_the_log_fences_and_keeps_runs_apart_over_tls(tmp_path, monkeypatch):
    run_dir = tmp_path / "run"
    with TrialCluster(tmp_path) as cluster:
        old = start_run(run_dir, small_schema(), etcd=cluster.settings(0))
        save_step(old, commits.Shards(run_dir), 1)
        assert commits.open_log(run_dir, cluster.settings(1)).begin_generation("new") == 2
        with pytest.raises(commits.Fenced):
            old.commit(2, CHECKSUMS)
        assert commits.open_log(tmp_path / "other", cluster.settings(name="run/log")).generation == 0

        commits.remember_etcd(run_dir, cluster.settings())
        with commits.read_saved(run_dir) as reader:
            assert_holds_step(reader)
        monkeypatch.setenv(TRUST_VARIABLE, "1")
        authority = tls_files(cluster.settings()).ca
        stranger = EtcdCluster(commits.Etcd(cluster.members.endpoints, "run", authority), retry_for_s=0)
        with pytest.raises(commits.LogUnavailable):
            stranger.call("/kv/range", {"key": "AA=="})


def test_commits_go_on_while_each_member_in_turn_is_frozen(cluster, tmp_path):
    log = start_run(tmp_path, small_schema(), etcd=cluster.settings())
    for index in range(3):
        cluster.processes[index].send_signal(signal.SIGSTOP)
        log.commit(index + 1, CHECKSUMS, keep=None)
        cluster.processes[index].send_signal(signal.SIGCONT)
        cluster.wait_for(index)
    assert steps(tmp_path, cluster.settings()) == [1, 2, 3]


def test_a_minority_neither_writes_nor_answers(cluster, tmp_path):
    log = start_run(tmp_path, small_schema(), etcd=cluster.settings())
    log.commit(1, CHECKSUMS)
    cluster.kill(1, 2)
    with pytest.raises(commits.LogUnavailable):
        log.commit(2, CHECKSUMS)
    with pytest.raises(commits.LogUnavailable):
        log.refresh()
    cluster.start_together(1, 2)
    cluster.wait_for(0, 1, 2)
    log.commit(2, CHECKSUMS)
    assert steps(tmp_path, cluster.settings()) == [1, 2]


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_member_that_lost_data_rejoins_as_new_and_catches_up(cluster, tmp_path, disk):
    def member_ids():
        listed = EtcdCluster(cluster.settings(1)).call("/cluster/member/list", {})
        return {member.id for member in listed.members}

    log, before = start_run(tmp_path, small_schema(), etcd=cluster.settings(1, 2)), member_ids()
    shutil.copytree(cluster.data_dir(0), tmp_path / "old")
    log.commit(1, CHECKSUMS, keep=None)
    cluster.kill(0)
    log.commit(2, CHECKSUMS, keep=None)
    shutil.rmtree(cluster.data_dir(0))
    if disk == "old":
        shutil.move(tmp_path / "old", cluster.data_dir(0))
    cluster.start(0)
    cluster.wait_for(0)
    assert (len(member_ids()), len(member_ids() & before)) == (3, 2)
    cluster.kill(2)
    cluster.wait_for(0)
    assert steps(tmp_path, cluster.settings(0)) == [1, 2]


def test_an_empty_member_does_not_vote_when_the_others_have_no_majority(cluster):
    def interrupt(message):
        raise InterruptedError(message)

    cluster.kill(0, 1)
    shutil.rmtree(cluster.data_dir(0))
    with pytest.raises(InterruptedError, match="waits for the others"):
        cluster.start(0, say=interrupt)


def commit_what_only_member_1_keeps(cluster, tmp_path):
    """Member 2 misses a commit, and member 0 takes part in it and is then put back to before it."""
    log = start_run(tmp_path, small_schema(), etcd=cluster.settings(0, 1))
    log.commit(1, CHECKSUMS, keep=None)
    cluster.kill(2)
    shutil.copytree(cluster.data_dir(0), tmp_path / "old")
    log.commit(2, CHECKSUMS, keep=None)
    cluster.kill(0, 1)
    shutil.rmtree(cluster.data_dir(0))
    shutil.move(tmp_path / "old", cluster.data_dir(0))


@pytest.mark.parametrize("tls", [False, True])
def test_an_old_disk_and_a_lagging_member_cannot_outvote_a_commit(tmp_path, tls, monkeypatch):
    if not tls:
        monkeypatch.setenv(TRUST_VARIABLE, "1")
    with TrialCluster(tmp_path, tls) as cluster, ThreadPoolExecutor(1) as pool:
        commit_what_only_member_1_keeps(cluster, tmp_path)
        stale_pair = pool.submit(cluster.start_together, 0, 2)
        try:
            with pytest.raises(commits.LogUnavailable):
                commits.open_log(tmp_path, cluster.settings(0, 2))
        finally:
            cluster.start(1)
        stale_pair.result()
        cluster.wait_for(0, 1, 2)
        assert [steps(tmp_path, cluster.settings(index)) for index in range(3)] == [[1, 2]] * 3


def test_etcd_by_itself_would_lose_that_commit(cluster, tmp_path):
    """This is why members compare their logs. If a newer etcd fails this test, log_comparison.py can go."""
    commit_what_only_member_1_keeps(cluster, tmp_path)
    cluster.start_unchecked(0, 2)
    cluster.wait_for(0, 2)
    assert 2 not in steps(tmp_path, cluster.settings(0, 2))


def test_two_members_cannot_know_whether_the_third_has_a_commit_that_they_lack(cluster, tmp_path):
    """This is why a lost majority returns only with every member: the two have the same logs in either case."""

    def disks():
        return [wal.entry_digests(cluster.data_dir(index)) for index in (0, 2)]

    start_run(tmp_path, small_schema(), etcd=cluster.settings()).commit(1, CHECKSUMS, keep=None)
    cluster.kill(0, 1, 2)
    after_a_power_cut = disks()
    shutil.copytree(cluster.data_dir(0), tmp_path / "old")
    cluster.start_unchecked(0, 1)
    cluster.wait_for(0, 1)
    log = commits.open_log(tmp_path, cluster.settings(0, 1))
    log.begin_generation("without member 2")
    cluster.kill(0, 1)
    shutil.rmtree(cluster.data_dir(0))
    shutil.move(tmp_path / "old", cluster.data_dir(0))
    assert disks() == after_a_power_cut
    assert log_end(cluster.data_dir(1)) > max(log_end(cluster.data_dir(index)) for index in (0, 2))


def test_the_entries_of_retired_commits_leave_etcd(cluster, tmp_path):
    log = start_run(tmp_path, small_schema(), etcd=cluster.settings())
    for step in range(1, 101):
        log.commit(step, CHECKSUMS, keep=2)
    assert client.EtcdLog(cluster.settings())._from(0, count_only=True).count < 100


def test_a_full_database_loses_no_commit_and_says_what_to_do(tmp_path, monkeypatch):
    monkeypatch.setattr("meshcut.deploy.etcd.members.QUOTA_BYTES", 1 << 20)
    with TrialCluster(tmp_path) as cluster:
        log = start_run(tmp_path, small_schema(), etcd=cluster.settings())
        log.commit(1, CHECKSUMS, keep=None)
        filler = EtcdCluster(cluster.settings(), retry_for_s=0)
        while True:
            try:
                filler.call("/kv/put", {"key": "AA==", "value": "eHh4" * 50_000})
            except LogUnavailable as error:
                if "is full" in str(error):
                    break
        with pytest.raises(LogUnavailable, match=r"is full.*Export"):
            log.commit(2, CHECKSUMS, keep=None)
        assert steps(tmp_path, cluster.settings()) == [1]
        cluster.kill(0, 1, 2)
        for index in range(3):
            DataDir(cluster.data_dir(index)).set_database_aside()
        cluster.start_unchecked(0, 1, 2)
        cluster.wait_for(0, 1, 2)
        assert steps(tmp_path, cluster.settings()) == [1]


def test_a_cluster_that_filled_an_earlier_releases_quota_takes_commits_again(tmp_path, monkeypatch):
    monkeypatch.setattr("meshcut.deploy.etcd.members.QUOTA_BYTES", 1 << 20)
    with TrialCluster(tmp_path, size=1) as cluster:
        monkeypatch.undo()
        log, filler = start_run(tmp_path, small_schema(), etcd=cluster.settings(0)), EtcdCluster(cluster.settings(0), 0)
        while not EtcdCluster(cluster.settings(0)).call("/maintenance/alarm", {"action": "GET"}).alarms:
            with contextlib.suppress(LogUnavailable):
                filler.call("/kv/put", {"key": "AA==", "value": "eHh4" * 50_000})
        cluster.kill(0)
        assert "--quota-backend-bytes=-1" in cluster.members.command(cluster.members.addresses[0], cluster.data_dir(0))
        flags = *cluster.flags, "--me", cluster.flags[1], cluster.data_dir(0)
        with subprocess.Popen([sys.executable, "-m", "meshcut.cli", "etcd", *flags]) as member:
            try:
                EtcdCluster(cluster.settings(0), 120).call("/kv/put", {"key": "AA==", "value": "eHh4" * 50_000})
                log.commit(1, CHECKSUMS, keep=None)
                assert steps(tmp_path, cluster.settings(0)) == [1]
            finally:
                member.terminate()


def test_members_that_cannot_read_their_logs_say_so_and_keep_their_data(cluster):
    def interrupt(message):
        raise InterruptedError(message)

    cluster.kill(0, 1, 2)
    (file,) = cluster.data_dir(0).glob("member/wal/*.wal")
    file.write_bytes(b"another format")
    with pytest.raises(InterruptedError, match="write-ahead log cannot be read"):
        cluster.start(0, say=interrupt)
    assert file.read_bytes() == b"another format"


def test_a_member_keeps_its_disk_until_the_others_have_committed_without_it(cluster):
    """They may lose their majority just after answering, and one of them may not have caught up."""

    def lose_the_majority(message):
        if "waits for the others" in message:
            raise InterruptedError
        if "rejoins" in message:
            cluster.kill(1, 2)

    cluster.kill(0)
    cluster.wait_for(1, 2)
    with pytest.raises(InterruptedError):
        cluster.start(0, say=lose_the_majority)
    assert not (cluster.data_dir(0) / "rejoining").exists()


def test_an_empty_replacement_lets_the_others_start_after_a_power_cut(cluster, tmp_path):
    start_run(tmp_path, small_schema(), etcd=cluster.settings()).commit(1, CHECKSUMS)
    cluster.kill(0, 1, 2)
    shutil.rmtree(cluster.data_dir(1))
    cluster.start_together(0, 1, 2)
    cluster.wait_for(0, 1, 2)
    assert steps(tmp_path, cluster.settings(1)) == [1]


def flip_a_bit_of_the_last_entry(cluster, tmp_path, offset):
    """Commits step 1, and starts all members again with one flipped bit in the database of member 0."""
    start_run(tmp_path, small_schema(), etcd=cluster.settings()).commit(1, CHECKSUMS)
    assert [steps(tmp_path, cluster.settings(index)) for index in range(3)] == [[1]] * 3
    member = EtcdCluster(cluster.settings(0))._members[0][1]
    member.post(member.get_url("/maintenance/hash"), json={})  # This writes the database out.
    cluster.kill(0, 1, 2)
    path = cluster.data_dir(0) / "member" / "snap" / "db"
    data = bytearray(path.read_bytes())
    for found in re.finditer(max(re.findall(rb"/log/\d{9}", data)), bytes(data)):
        data[found.start() + offset] ^= 1
    path.write_bytes(data)
    cluster.start_unchecked(0, 1, 2)
    cluster.wait_for(0, 1, 2)


@pytest.mark.parametrize("offset", [1, 11, 70], ids=["key", "index", "value"])
def test_a_flipped_bit_in_one_members_database_hides_no_commit(cluster, tmp_path, offset):
    flip_a_bit_of_the_last_entry(cluster, tmp_path, offset)
    assert steps(tmp_path, cluster.settings(0, 1, 2)) == [1]


def test_slow_members_are_heard_about_an_entry_that_another_lacks(cluster, tmp_path, monkeypatch):
    """Members 1 and 2 first take longer than `SECOND_OPINION_S` to answer, and then answer nothing."""

    def post(self, *arguments, **more):
        if self.port != cluster.members.addresses[0].port:
            time.sleep(min(delay_s, self.timeout))
            if delay_s > self.timeout:
                raise TimeoutError
        return real_post(self, *arguments, **more)

    flip_a_bit_of_the_last_entry(cluster, tmp_path, offset=1)
    real_post, delay_s = client.Etcd3Client.post, 1.5 * client.SECOND_OPINION_S
    monkeypatch.setattr(client.Etcd3Client, "post", post)
    assert steps(tmp_path, cluster.settings(0, 1, 2)) == [1]

    log, delay_s = client.EtcdLog(cluster.settings(0, 1, 2)), 60
    log._cluster._retry_for_s = 0
    with pytest.raises(commits.LogUnavailable):
        log.last()


def test_a_member_never_discards_the_data_of_another_cluster(cluster, tmp_path):
    cluster.kill(0)
    shutil.rmtree(cluster.data_dir(0))
    with TrialCluster(tmp_path / "other") as other:
        other.kill(0, 1, 2)
        shutil.copytree(other.data_dir(0), cluster.data_dir(0))
    before = log_end(cluster.data_dir(0))
    cluster.wait_for(1, 2)
    with pytest.raises(MeshcutError, match="another cluster"):
        cluster.start(0)
    assert log_end(cluster.data_dir(0)) == before


def test_a_log_ends_where_etcd_says_and_before_a_torn_record(cluster, tmp_path):
    start_run(tmp_path, small_schema(), etcd=cluster.settings(0)).commit(1, CHECKSUMS)
    member = EtcdCluster(cluster.settings(0))._members[0][1]
    status = member.post(member.get_url("/maintenance/status"), json={})
    cluster.kill(0, 1, 2)
    term, position = log_end(cluster.data_dir(0))[:2]
    assert (term, position) == (int(status["raftTerm"]), int(status["raftIndex"]))

    (file,) = cluster.data_dir(0).glob("member/wal/*.wal")
    data = file.read_bytes()
    with file.open("r+b") as damaged:
        damaged.seek(data.rindex(b"meshcut/run/log"))
        damaged.write(bytes(8))
    assert log_end(cluster.data_dir(0))[:2] == (term, position - 1)


def test_coordinators_with_different_paths_agree_on_a_name_that_no_other_run_gets(cluster, tmp_path):
    def name(run_dir, machine, secret="secret", claims=True):
        endpoints = ",".join(cluster.members.endpoints)
        settings = etcd_settings_with_standbys(
            tmp_path / run_dir, endpoints, "", cluster.secret_file, tmp_path / secret
        )
        commits.storage_of(tmp_path / run_dir, settings).check_name(machine, claims)
        return settings.name

    name("refused/run", "m0", claims=False)
    assert name("a/run", "m0") == name("elsewhere/run", "m1") == name("a/run", "m0")
    assert name("b/run", "m0", secret="another") != name("a/run", "m0")
    with pytest.raises(BadInput, match=r"would share its log in etcd with .*a/run"):
        name("b/run", "m0")


def test_a_directory_with_its_own_log_refuses_etcd(tmp_path):
    start_run(tmp_path, small_schema())
    with pytest.raises(BadInput, match="Leave out --etcd"):
        commits.open_log(tmp_path, commits.Etcd(("127.0.0.1:1",), "run"))
