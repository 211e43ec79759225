"""Members of etcd whose disks are damaged, full or lost at an awkward moment. None may lose a commit or give up."""

import contextlib
import errno
import itertools
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest

from meshcut import commits
from meshcut.commits.etcd import client
from meshcut.commits.etcd.client import EtcdCluster
from meshcut.commits.failures import LogUnavailable
from meshcut.deploy.etcd import supervisor, wal
from meshcut.deploy.etcd.data_dir import DataDir
from meshcut.deploy.etcd.log_comparison import serving_log_end
from meshcut.deploy.etcd.members import Members, has_majority
from meshcut.deploy.etcd.moving import Origin, first_to_move
from meshcut.errors import BadInput
from meshcut.rpc import Address, Secret
from meshcut.rpc.trust import TRUST_VARIABLE
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import small_schema, start_run
from tests.commits.test_commands import background
from tests.commits.test_etcd import CHECKSUMS, commit_what_only_member_1_keeps, steps
from tests.runtime import commands
from tests.runtime.commands import JOB, eventually
from tests.support.needs import needs_etcd
from tests.support.ports import free_ports

pytestmark = needs_etcd


@pytest.fixture
def cluster(tmp_path):
    with TrialCluster(tmp_path) as trial:
        yield trial


@contextlib.contextmanager
def supervised(cluster, *indices, new=False):
    """Runs `meshcut etcd` for these members."""
    addresses, flags = cluster.members.addresses, [*cluster.flags, *["--new"] * new]
    with contextlib.ExitStack() as stack:
        for index in indices:
            stack.enter_context(background("etcd", cluster.data_dir(index), *flags, "--me", addresses[index]))
        yield


def commit_one(cluster, tmp_path):
    start_run(tmp_path, small_schema(), etcd=cluster.settings()).commit(1, CHECKSUMS, keep=None)
    cluster.wait_for(*cluster.processes)


def flip_in_every_copy(file, pattern):
    content = file.read_bytes()
    with file.open("r+b") as opened:
        for found in re.finditer(pattern, content):
            opened.seek(found.start())
            opened.write(bytes([content[found.start()] ^ 1]))


def die_after_leaving(cluster, index):
    """Restarts a member, which dies once it has been removed from the cluster and before it is added again."""
    call = EtcdCluster.call

    def call_or_die(self, path, request):
        if path.endswith("/add"):
            raise InterruptedError
        return call(self, path, request)

    cluster.kill(index)
    with mock.patch.object(EtcdCluster, "call", call_or_die), pytest.raises(InterruptedError):
        cluster.start(index)


def interrupt(message):
    raise InterruptedError(message)


def test_a_disk_that_is_lost_while_another_member_rejoins_costs_no_commit(cluster, tmp_path):
    commit_one(cluster, tmp_path)
    cluster.kill(2)
    with supervised(cluster, 2):
        cluster.wait_for(2)
        eventually(lambda: not DataDir(cluster.data_dir(2)).is_rejoining())
        die_after_leaving(cluster, 0)
        assert list(cluster.data_dir(0).glob("replaced-*/member/wal/*.wal"))
        cluster.wait_for(1, 2)
        commits.open_log(tmp_path, cluster.settings(1, 2)).begin_generation("without member 0")
        cluster.kill(1)
        shutil.rmtree(cluster.data_dir(1))
        with supervised(cluster, 0, 1):
            cluster.wait_for(0, 1, 2)
            assert commits.open_log(tmp_path, cluster.settings()).leader == "without member 0"
            assert steps(tmp_path, cluster.settings()) == [1]
            eventually(lambda: os.listdir(cluster.data_dir(0)) == ["member"])


def test_a_rebuilt_cluster_keeps_the_entries_beyond_the_last_commit_mark(cluster, tmp_path):
    """The WAL is cut after its last entry, as when the power fails before that entry's mark is synced."""
    commit_one(cluster, tmp_path)
    cluster.kill(0, 1, 2)
    (file,) = wal.files(cluster.data_dir(0))
    last = [record for record in wal._intact_records(file.read_bytes()) if b"/log/" in record.data][-1]
    os.truncate(file, last.end)
    assert wal.mark_all_committed(cluster.data_dir(0))
    DataDir(cluster.data_dir(0)).set_database_aside()
    command = cluster.members.command(cluster.members.addresses[0], cluster.data_dir(0))
    cluster.processes[0] = subprocess.Popen([*command, "--force-new-cluster"], stderr=subprocess.DEVNULL)
    cluster.wait_for(0)
    assert steps(tmp_path, cluster.settings(0)) == [1]


def test_two_lost_disks_do_not_rebuild_the_cluster_from_the_third(cluster):
    """The third may have missed a commit."""
    eventually(lambda: not wal.never_run(cluster.data_dir(0)))
    cluster.kill(0, 1, 2)
    me, *others = cluster.members.addresses
    for ends, rebuilds in [((wal.NO_LOG, wal.NO_LOG), False), ((wal.NO_LOG, wal.GIVEN_UP), True)]:
        with mock.patch.object(
            type(cluster.members), "_ends_of_others", return_value=dict(zip(others, ends, strict=True))
        ):
            assert ("--force-new-cluster" in cluster.members.prepare(me, cluster.data_dir(0), False, print)) == rebuilds


def decide(cluster, *ends_of_others):
    """Returns the command with which member 0 starts when the others wait with these logs, or None if it waits too."""
    me, *others = cluster.members.addresses
    ends = {address: end for address, end in zip(others, ends_of_others, strict=True) if end is not None}
    with mock.patch.object(type(cluster.members), "_ends_of_others", return_value=ends):
        data = DataDir(cluster.data_dir(0))
        return cluster.members._start_without_a_majority(me, data, data.log_end(), print)


def test_a_backup_from_just_after_a_rebuild_starts_only_if_no_log_is_better(cluster, tmp_path):
    """Its log names one voter, so it would be a majority by itself."""
    commit_one(cluster, tmp_path)
    cluster.kill(0, 1, 2)
    cluster.processes[0] = subprocess.Popen(decide(cluster, wal.NO_LOG, wal.GIVEN_UP), stderr=subprocess.DEVNULL)
    cluster.wait_for(0)
    commits.open_log(tmp_path, cluster.settings(0)).begin_generation("alone")
    cluster.kill(0)
    backup = DataDir(cluster.data_dir(0)).log_end()
    better, partial = wal.LogEnd(backup.term, backup.position + 9), wal.LogEnd(1, 3)
    for behind in (wal.GIVEN_UP, partial):
        assert decide(cluster, behind, better) is None
        assert decide(cluster, behind, None) is None
    assert decide(cluster, wal.NO_LOG, wal.NO_LOG) is None
    assert "--force-new-cluster" in decide(cluster, wal.GIVEN_UP, partial)

    _, me, other = cluster.members.addresses
    with mock.patch.object(type(cluster.members), "_ends_of_others", return_value={other: backup}):
        assert cluster.members.needs_rebuilding(me, DataDir(cluster.data_dir(1)))


def test_a_member_that_has_caught_up_rebuilds_before_its_supervisor_has_noticed(cluster, tmp_path):
    cluster.kill(0)
    cluster.wait_for(1, 2)
    cluster.start(0)
    cluster.wait_for(0)
    commit_one(cluster, tmp_path)
    cluster.kill(0, 1, 2)
    assert DataDir(cluster.data_dir(0)).is_rejoining()
    assert "--force-new-cluster" in decide(cluster, wal.GIVEN_UP, wal.NO_LOG)

    (file,) = wal.files(cluster.data_dir(0))
    entries = [record for record in wal._intact_records(file.read_bytes()) if record.kind == wal._KIND_ENTRY]
    os.truncate(file, entries[3].end)  # Now it had only begun to catch up.
    assert decide(cluster, wal.GIVEN_UP, wal.NO_LOG) is None


def test_a_member_that_could_not_be_added_waits_with_the_others_at_once(cluster):
    """They may have lost their majority, and then cannot start until it tells them where its log ends."""
    call, additions = EtcdCluster.call, []

    def lose_the_majority(self, path, request):
        if path.endswith("/add"):
            assert not additions
            additions.append(request)
            cluster.kill(1, 2)
            raise LogUnavailable("no majority")
        return call(self, path, request)

    def stop_when_waiting(message):
        if additions:
            interrupt(message)

    cluster.kill(0)
    with mock.patch.object(EtcdCluster, "call", lose_the_majority), pytest.raises(InterruptedError, match="waits for"):
        cluster.start(0, say=stop_when_waiting)


def test_damaged_databases_are_built_again_from_the_logs(cluster, tmp_path):
    commit_one(cluster, tmp_path)
    for index in range(3):
        member = EtcdCluster(cluster.settings(index))._members[0][1]
        member.post(member.get_url("/maintenance/hash"), json={})  # This writes the database out.
    cluster.kill(0, 1, 2)
    for index in (0, 1):
        flip_in_every_copy(cluster.data_dir(index) / "member/snap/db", b"/log/")
    os.truncate(cluster.data_dir(2) / "member/snap/db", 9000)
    with supervised(cluster, 0, 1, 2):
        cluster.wait_for(0, 1, 2)
        assert [steps(tmp_path, cluster.settings(index)) for index in range(3)] == [[1]] * 3


def test_a_member_that_is_ahead_but_cannot_start_counts_as_having_no_log(cluster, tmp_path):
    log = start_run(tmp_path, small_schema(), etcd=cluster.settings(1, 2))
    cluster.kill(0)
    cluster.wait_for(1, 2)
    log.commit(1, CHECKSUMS, keep=None)
    EtcdCluster(cluster.settings(1, 2)).call("/kv/put", {"key": "bGFzdC1rZXk="})  # The key is "last-key".
    cluster.kill(1, 2)
    assert not wal.is_damaged(cluster.data_dir(2))
    flip_in_every_copy(wal.files(cluster.data_dir(2))[0], b"last-key")
    with supervised(cluster, 0, 1, 2):
        cluster.wait_for(0, 1, 2)
        assert steps(tmp_path, cluster.settings()) == [1]


def test_a_member_outlasts_failures_and_still_counts_its_intact_log(cluster, tmp_path, monkeypatch):
    """If the only member with a commit disowned its log, the other two would outvote it."""
    commit_what_only_member_1_keeps(cluster, tmp_path)
    errors = [OSError(code, os.strerror(code)) for code in (errno.EROFS, errno.ENOSPC, errno.EIO)]
    prepare = mock.Mock(side_effect=[*errors, *[["false"]] * 8, KeyboardInterrupt])
    monkeypatch.setattr(type(cluster.members), "prepare", prepare)
    monkeypatch.setattr(supervisor, "PAUSE_S", 0.01)
    with pytest.raises(KeyboardInterrupt):
        supervisor.run_member(cluster.members, cluster.members.addresses[1], cluster.data_dir(1), False, print)
    assert all(call.args[-1] is True for call in prepare.call_args_list)


def test_a_torn_record_is_not_damage(cluster):
    """Otherwise a member whose disk is full after a power cut would disown its log."""
    EtcdCluster(cluster.settings(0)).call("/kv/put", {"key": "AA==", "value": "eHh4" * 1000})  # 3,000 times "x".
    cluster.kill(0, 1, 2)
    (file,) = wal.files(cluster.data_dir(0))
    sector = (file.read_bytes().rindex(b"x" * 3000) // 512 + 1) * 512
    for content, is_damage in [(bytes(512), False), (b"y" * 512, True)]:
        with file.open("r+b") as opened:
            opened.seek(sector)
            opened.write(content)
        assert wal.is_damaged(cluster.data_dir(0)) == is_damage


def test_replaced_data_is_kept_if_the_cluster_may_lack_some_of_it(cluster, tmp_path):
    """The cluster is founded again at the same addresses, and so has the same ID."""
    shutil.copytree(cluster.data_dir(0), tmp_path / "short")
    commit_one(cluster, tmp_path)
    cluster.kill(0, 1, 2)
    data, end = DataDir(cluster.data_dir(0)), wal.log_end(cluster.data_dir(0))
    data.begin_rejoin()
    assert sum(file.stat().st_size for file in data.path.glob("replaced-*/member/wal/*")) < 1 << 20
    shutil.move(tmp_path / "short" / "member", data.path)
    (kept,) = data.finish_catching_up()
    assert wal.log_end(kept) == end


def test_new_founds_nothing_when_a_waiting_member_has_data(cluster):
    cluster.kill(0, 1, 2)
    shutil.rmtree(cluster.data_dir(0))
    shutil.rmtree(cluster.data_dir(1))
    me, _, other = cluster.members.addresses
    ends = {other: wal.log_end(cluster.data_dir(2))}
    with (
        mock.patch.object(type(cluster.members), "_ends_of_others", return_value=ends),
        pytest.raises(InterruptedError, match="waits for the others"),
    ):
        cluster.members.prepare(me, cluster.data_dir(0), True, interrupt)


def test_two_members_cannot_share_a_directory(cluster, monkeypatch):
    monkeypatch.setattr(supervisor, "RELEASE_S", 0)
    cluster.kill(0, 1, 2)
    first, second, _ = cluster.members.addresses
    with supervisor._claim(first, cluster.data_dir(0)), pytest.raises(BadInput, match="Another member is using"):
        supervisor.run_member(cluster.members, second, cluster.data_dir(0), False, interrupt)


def test_new_founds_nothing_when_the_others_are_silent(cluster):
    """A supervisor runs the first command line again, after the disk was lost."""
    cluster.kill(0, 1, 2)
    shutil.rmtree(cluster.data_dir(0))
    with pytest.raises(InterruptedError, match="waits for the others"):
        cluster.start(0, new=True, say=interrupt)


def found_without_member_2(cluster):
    cluster.kill(0, 1, 2)
    for index in range(3):
        shutil.rmtree(cluster.data_dir(index))
    cluster.start_together(0, 1, new=True)
    cluster.wait_for(0, 1)


def lose_a_disk_before_member_2_has_ever_run(cluster, tmp_path):
    """The commit is that of an earlier version, which did not wait for every member."""
    found_without_member_2(cluster)
    with mock.patch.object(client.EtcdLog, "await_founding"):
        commit_one(cluster, tmp_path)
    cluster.kill(1)
    shutil.rmtree(cluster.data_dir(1))


def start_member_1_beside_founder_2(cluster, say):
    with serving_log_end(wal.NO_LOG, cluster.members.addresses[2], cluster.members.tls, set()):
        cluster.start(1, new=True, say=say)


def test_new_founds_nothing_once_a_member_has_been_found_running(cluster, tmp_path):
    """Its supervisor stops it before it compares logs, and that moment of silence is no consent."""
    lose_a_disk_before_member_2_has_ever_run(cluster, tmp_path)
    rounds = iter(range(3))

    def has_majority(_):
        if (turn := next(rounds, None)) is None:
            raise InterruptedError
        if turn == 1:
            cluster.kill(0)
        return False

    with mock.patch("meshcut.deploy.etcd.members.has_majority", has_majority), pytest.raises(InterruptedError):
        start_member_1_beside_founder_2(cluster, print)


def test_new_founds_nothing_while_the_only_member_with_data_is_down(cluster, tmp_path, monkeypatch):
    """Two empty members cannot be told from a first start. So nothing is committed while one has never run."""
    found_without_member_2(cluster)
    with monkeypatch.context() as patch, pytest.raises(LogUnavailable, match="Start the rest"):
        patch.setattr(client, "FOUNDING_PATIENCE_S", 0)
        commit_one(cluster, tmp_path)
    cluster.start(2, new=True)
    cluster.wait_for(2)
    commit_one(cluster, tmp_path)
    cluster.kill(0, 1, 2)
    shutil.rmtree(cluster.data_dir(1))
    with supervised(cluster, 1, 2, new=True):
        first, second, _ = cluster.members.addresses
        eventually(lambda: second in cluster.members._ends_of_others(first))
        with supervised(cluster, 0):
            cluster.wait_for(0, 1, 2)
            assert [steps(tmp_path, cluster.settings(index)) for index in range(3)] == [[1]] * 3


def test_a_member_that_is_down_or_rejoining_holds_up_no_later_run(cluster, tmp_path, monkeypatch):
    commit_one(cluster, tmp_path)
    monkeypatch.setattr(client, "FOUNDING_PATIENCE_S", 0)
    log = client.EtcdLog(cluster.settings())
    cluster.kill(2)
    cluster.wait_for(0, 1)
    log.await_founding()
    cluster.members.prepare(cluster.members.addresses[2], cluster.data_dir(2), False, print)
    log.await_founding()


@pytest.mark.parametrize("founders_have_stopped", [False, True])
def test_a_second_founding_gives_way_to_the_only_member_with_a_commit(cluster, tmp_path, founders_have_stopped):
    """Nobody can tell it from the first start of two members out of three, until the third returns."""
    lose_a_disk_before_member_2_has_ever_run(cluster, tmp_path)
    cluster.kill(0)
    with contextlib.ExitStack() as founders:
        founders.enter_context(supervised(cluster, 1, 2, new=True))
        cluster.wait_for(1, 2)
        assert not client.holds_runs(EtcdCluster(cluster.settings(1, 2)))
        if founders_have_stopped:
            founders.close()
        with supervised(cluster, 0, *[1, 2] * founders_have_stopped, new=True):
            cluster.wait_for(0)
            assert steps(tmp_path, cluster.settings(0)) == [1]
            cluster.wait_for(1, 2)
            assert [steps(tmp_path, cluster.settings(index)) for index in (1, 2)] == [[1]] * 2


def test_no_log_of_a_second_founding_meets_the_first_in_raft(cluster, tmp_path):
    """Both clusters have the same ID, and may have different entries with the same term and position."""
    commit_one(cluster, tmp_path)
    cluster.kill(0, 1, 2)
    longer, shorter = wal.LogEnd(99, 99, 3, is_founding=True), wal.LogEnd(2, 4, 3, is_founding=True)
    assert decide(cluster, shorter, None) is None
    for other in (shorter, wal.NO_LOG, wal.GIVEN_UP):
        assert "--force-new-cluster" in decide(cluster, longer, other)


def found_anew(cluster, tmp_path):
    """Empties every member and commits a step in a new cluster. Returns a backup of member 0's earlier disk."""
    cluster.wait_for(0)
    cluster.kill(0, 1, 2)
    backup = cluster.data_dir(0).rename(tmp_path / "backup")
    for index in (1, 2):
        shutil.rmtree(cluster.data_dir(index))
    cluster.start_unchecked(0, 1, 2)
    cluster.wait_for(0, 1, 2)
    commit_one(cluster, tmp_path)
    return backup


def restore_member_0(cluster, backup):
    shutil.rmtree(cluster.data_dir(0))
    backup.rename(cluster.data_dir(0))


def lengthen_the_log(cluster, has_runs):
    """It then ends beyond that of a cluster with one commit, even if that has needed a few elections."""
    if has_runs:
        earlier = client.EtcdLog(cluster.settings(name="earlier"))
        for index in range(40):
            earlier.create(index, b"")
    etcd = EtcdCluster(cluster.settings(), retry_for_s=120)
    while wal.log_end(cluster.data_dir(0)).term < 8:
        ids = [member.id for member in etcd.call("/cluster/member/list", {}).members]
        for index, target in itertools.product(range(3), ids):
            with contextlib.suppress(LogUnavailable):  # Only the leader obeys.
                member = EtcdCluster(cluster.settings(index), retry_for_s=0)
                member.call("/maintenance/transfer-leadership", {"targetID": target})


@pytest.mark.parametrize("has_runs", [True, False])
def test_a_longer_log_of_an_earlier_cluster_at_the_same_addresses_outvotes_no_commit(cluster, tmp_path, has_runs):
    lengthen_the_log(cluster, has_runs)
    backup = found_anew(cluster, tmp_path)
    cluster.kill(0, 1, 2)
    restore_member_0(cluster, backup)
    with supervised(cluster, 0, 1, 2):
        cluster.wait_for(0, 1, 2)
        assert [steps(tmp_path, cluster.settings(index)) for index in range(3)] == [[1]] * 3
        eventually(lambda: list(cluster.data_dir(0).glob("kept-*")))


def test_an_earlier_cluster_that_ended_with_its_first_entry_outvotes_no_commit(cluster, tmp_path):
    """etcd writes the mark that an entry is committed only with the next, so that log names no history."""
    lengthen_the_log(cluster, has_runs=False)
    client.EtcdLog(cluster.settings(name="earlier")).create(0, b"")
    backup = found_anew(cluster, tmp_path)
    cluster.kill(0, 1, 2)
    (file,) = wal.files(backup)
    os.truncate(file, next(record.end for record in wal._intact_records(file.read_bytes()) if b"/log/" in record.data))
    restore_member_0(cluster, backup)
    with supervised(cluster, 0, 1, 2):
        cluster.wait_for(0, 1, 2)
        assert [steps(tmp_path, cluster.settings(index)) for index in range(3)] == [[1]] * 3


@pytest.mark.parametrize("has_runs", [True, False])
def test_a_member_that_is_rejoining_lets_no_earlier_clusters_log_start(cluster, tmp_path, has_runs):
    """Member 1 has the only copy of the commit, and says nothing, whether it is down or its etcd still runs."""
    lengthen_the_log(cluster, has_runs)
    backup = found_anew(cluster, tmp_path)
    cluster.kill(0, 2)
    restore_member_0(cluster, backup)
    members = cluster.members
    rejoining = serving_log_end(wal.GIVEN_UP, members.addresses[2], members.tls, None)
    with rejoining, pytest.raises(InterruptedError, match="waits for the others"):
        cluster.start(0, say=interrupt)


@pytest.mark.parametrize("has_runs", [True, False])
def test_a_member_starts_beside_one_that_is_rejoining_once_the_third_approves(cluster, tmp_path, has_runs):
    if has_runs:
        commit_one(cluster, tmp_path)
    cluster.kill(0, 2)
    members, data = cluster.members, DataDir(cluster.data_dir(1))
    with serving_log_end(wal.GIVEN_UP, members.addresses[2], members.tls, None), supervised(cluster, 0):
        etcd = members.client(members.addresses[:1])
        eventually(lambda: not members.needs_rebuilding(members.addresses[1], data) and has_majority(etcd))


def test_a_member_that_missed_every_run_starts_only_once_it_has_heard_all(cluster):
    """The silent one may have runs, and stop to rebuild. The two would then take turns at starting for ever."""
    cluster.kill(0, 1, 2)
    assert decide(cluster, wal.NO_LOG, None) is None
    assert decide(cluster, wal.NO_LOG, wal.LogEnd(1, 1))


def test_a_cluster_that_was_rebuilt_before_its_first_run_waits_for_every_member_too(cluster, tmp_path, monkeypatch):
    found_without_member_2(cluster)
    cluster.kill(0, 1)
    cluster.processes[0] = subprocess.Popen(decide(cluster, wal.NO_LOG, wal.NO_LOG), stderr=subprocess.DEVNULL)
    cluster.wait_for(0)
    monkeypatch.setattr(client, "FOUNDING_PATIENCE_S", 0)
    with pytest.raises(LogUnavailable, match="Start the rest"):
        client.EtcdLog(cluster.settings()).create(0, b"")


def test_train_waits_for_an_etcd_that_starts_after_it(cluster, tmp_path):
    """All machines start together after a power cut."""
    cluster.kill(0, 1, 2)
    flags = "--etcd", ",".join(cluster.members.endpoints), "--etcd-tls", cluster.secret_file, "--copies", 1
    command = [sys.executable, "-m", "meshcut.cli", "train", JOB, "--mesh", "data=1,model=1", "--steps", 1, *flags]
    with subprocess.Popen([*map(str, command), "--run-dir", tmp_path / "run"], stderr=subprocess.PIPE) as train:
        try:
            assert any(b"This command waits" in line for line in train.stderr)
            cluster.start_unchecked(0, 1, 2)
            said = train.stderr.read()
            assert train.wait() == 0, said
        finally:
            train.kill()


def train_on(cluster, run_dir: Path, *flags, job: Path = JOB, secret_file: Path | None = None) -> commands.Command:
    flags += "--etcd", ",".join(cluster.members.endpoints), "--etcd-tls", secret_file or cluster.secret_file
    return commands.train(run_dir, *flags, "--copies", 1, steps=1, mesh="data=1,model=1", job=job)


def test_a_new_run_with_a_standby_waits_for_etcd_too(cluster, tmp_path):
    cluster.kill(0, 1, 2)
    own = f"127.0.0.1:{(port := free_ports(2))}"
    flags = "--listen", own, "--coordinators", f"{own},127.0.0.1:{port + 1}", "--secret-file", cluster.secret_file
    with train_on(cluster, tmp_path / "run", *flags) as run:
        eventually(lambda: "This command waits" in run.errors or run.process.poll() is not None)
        run.process.terminate()
        run.refusal(143)


def test_train_outlasts_an_outage_of_etcd_that_begins_while_it_compiles(cluster, tmp_path):
    began, go_on = tmp_path / "began", tmp_path / "go on"
    (job := tmp_path / "job.py").write_text(
        f"{JOB.read_text()}\nimport os, time\nopen({str(began)!r}, 'w').close()\n"
        f"while not os.path.exists({str(go_on)!r}):\n    time.sleep(0.05)\n"
    )
    with train_on(cluster, tmp_path / "run", job=job) as run:
        eventually(began.exists)
        cluster.kill(0, 1, 2)
        go_on.touch()
        eventually(lambda: "This command waits" in run.errors or run.process.poll() is not None)
        cluster.start_unchecked(0, 1, 2)
        assert run.result()["committed_step"] == 1


def test_train_does_not_wait_for_an_etcd_that_has_another_secret(cluster, tmp_path):
    Secret.generate().write(tmp_path / "other")
    with train_on(cluster, tmp_path / "run", secret_file=tmp_path / "other") as run:
        eventually(lambda: "This command waits" in run.errors or run.process.poll() is not None)
        assert "This command waits" not in run.errors
        assert "not trusted" in run.refusal()


def test_a_member_that_has_never_run_is_no_lost_disk(cluster, tmp_path):
    lose_a_disk_before_member_2_has_ever_run(cluster, tmp_path)
    cluster.kill(0)
    assert "--force-new-cluster" in decide(cluster, wal.NO_LOG, wal.NO_LOG)
    with supervised(cluster, 0):
        eventually(lambda: cluster.members._ends_of_others(cluster.members.addresses[1]))
        with supervised(cluster, 1, 2, new=True):
            cluster.wait_for(0, 1, 2)
            assert steps(tmp_path, cluster.settings()) == [1]


def test_a_member_that_has_run_is_no_founder_when_its_disk_is_lost(tmp_path, monkeypatch):
    members = Members((Address("127.0.0.1", free_ports(2)),) * 3)
    prepare = mock.Mock(side_effect=[["false"], KeyboardInterrupt])
    monkeypatch.setenv(TRUST_VARIABLE, "1")
    monkeypatch.setattr(Members, "prepare", prepare)
    monkeypatch.setattr(supervisor, "PAUSE_S", 0.01)
    with pytest.raises(KeyboardInterrupt):
        supervisor.run_member(members, members.addresses[0], tmp_path, True, print)
    assert [call.args[2] for call in prepare.call_args_list] == [True, False]


def test_the_only_copy_of_another_history_is_kept_although_the_new_log_is_longer(cluster, tmp_path):
    commit_one(cluster, tmp_path)
    cluster.kill(0, 1, 2)
    data, end = DataDir(cluster.data_dir(2)), wal.log_end(cluster.data_dir(2))
    for index in (0, 1):
        shutil.rmtree(cluster.data_dir(index))
    cluster.start_together(0, 1, new=True)
    while wal.log_end(cluster.data_dir(0)) <= end or wal.log_end(cluster.data_dir(0)).position <= end.position:
        EtcdCluster(cluster.settings(0), retry_for_s=120).call("/kv/put", {"key": "AA=="})
        if wal.log_end(cluster.data_dir(0)).term < end.term:
            cluster.kill(0, 1)
            cluster.start_unchecked(0, 1)
    with mock.patch.object(client.EtcdLog, "await_founding"):  # A cluster with no run would give way.
        client.EtcdLog(cluster.settings(0, 1, name="of an earlier version")).create(0, b"")
    cluster.start(2)
    cluster.wait_for(2)
    assert [wal.log_end(kept) for kept in data.finish_catching_up()] == [end]


def test_a_copy_of_another_members_disk_counts_as_empty(cluster, tmp_path):
    commit_one(cluster, tmp_path)
    cluster.kill(0, 1, 2)
    shutil.rmtree(cluster.data_dir(2))
    shutil.copytree(cluster.data_dir(1), cluster.data_dir(2))
    with pytest.raises(InterruptedError, match="holds the data of the member at"):
        cluster.start(2, say=interrupt)
    with supervised(cluster, 0, 1, 2):
        cluster.wait_for(0, 1, 2)
        assert steps(tmp_path, cluster.settings(2)) == [1]


def test_one_of_five_members_rejoins_while_another_is_down(tmp_path):
    with TrialCluster(tmp_path, size=5) as cluster:
        cluster.kill(0, 4)
        with supervised(cluster, 4):
            cluster.wait_for(4)


def test_five_members_rejoin_one_at_a_time(tmp_path):
    """With two of them out, a commit would be on only two disks."""
    with TrialCluster(tmp_path, size=5) as cluster:
        die_after_leaving(cluster, 0)
        cluster.kill(4)
        cluster.wait_for(1, 2, 3)
        with pytest.raises(InterruptedError, match="one at a time"):
            cluster.start(4, say=lambda message: "rejoin" in message and interrupt(message))
        assert len(EtcdCluster(cluster.settings(1)).call("/cluster/member/list", {}).members) == 4
        with supervised(cluster, 4, 0):
            cluster.wait_for(0, 4)


def test_five_members_that_were_rebuilt_need_three_disks_again_as_soon_as_three_have_the_log(tmp_path):
    with TrialCluster(tmp_path, size=5) as cluster:
        commit_one(cluster, tmp_path)
        cluster.kill(*range(5))
        command = decide(cluster, wal.NO_LOG, wal.NO_LOG, wal.GIVEN_UP, wal.LogEnd(1, 1))
        cluster.processes[0] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        cluster.wait_for(0)
        with supervised(cluster, 1, 2):
            first = EtcdCluster(cluster.settings(0), retry_for_s=120)
            eventually(lambda: len(first.call("/cluster/member/list", {}).members) == 5)
            with supervised(cluster, 3, 4):
                cluster.wait_for(*range(5))
                assert steps(tmp_path, cluster.settings(*range(5))) == [1]


def test_a_killed_member_of_the_trial_cluster_is_started_again(cluster, tmp_path):
    def process_of(index):
        for command in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                if f"--data-dir={tmp_path}/trial/{addresses[index].port}\0" in command.read_text(errors="replace"):
                    return int(command.parent.name)

    cluster.kill(0, 1, 2)
    addresses = cluster.members.addresses
    with background("etcd", tmp_path / "trial", *cluster.flags):
        cluster.wait_for(0, 1, 2)
        os.kill(killed := process_of(0), signal.SIGKILL)
        eventually(lambda: process_of(0) not in (None, killed))
        cluster.wait_for(0)


def test_a_cluster_moves_to_new_addresses_although_one_disk_is_old(cluster, tmp_path):
    log = start_run(tmp_path, small_schema(), etcd=cluster.settings())
    log.commit(1, CHECKSUMS, keep=None)
    cluster.wait_for(2)
    cluster.kill(2)
    log.commit(2, CHECKSUMS, keep=None)
    cluster.kill(0, 1)
    addresses = tuple(address._replace(host="127.0.0.2") for address in cluster.members.addresses)
    cluster.members = Members(addresses, cluster.secret_file)
    for _ in range(2):  # The second time, each disk must count as its member's own.
        with supervised(cluster, 0, 1, 2):
            cluster.wait_for(0, 1, 2)
            assert all(steps(tmp_path, cluster.settings(index)) == [1, 2] for index in range(3))


def test_a_cluster_moves_only_with_every_voters_own_disk():
    def first(*writers, voters=3, histories=(7, 7, 7)):
        ends = [wal.LogEnd(2, 9 - at, voters, history=history) for at, history in enumerate(histories)]
        return first_to_move({at: writer and Origin(writer, ends[at]) for at, writer in enumerate(writers)}, "xyz")

    assert (first("a", "b", "c"), first("x", "b", "c"), first("a", "b", "c", histories=(0, 7, 7))) == (0, 0, 1)
    assert first("a", "a", "c") is first("a", None, "c") is first("y", "x", "c") is None
    assert first("a", "b", "c", voters=5) is first("a", "b", "c", histories=(7, 7, 8)) is None
