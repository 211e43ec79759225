import contextlib
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from meshcut.commits import (
    Commit,
    CommitLog,
    Damaged,
    Disk,
    Etcd,
    Fenced,
    LogUnavailable,
    Machine,
    Placement,
    Save,
    SaveFailed,
    Schema,
    Shards,
    is_live,
    lock_run,
    open_log,
    read_saved,
    remember_etcd,
)
from meshcut.commits.log import entries, files, upgrade
from meshcut.commits.log.files import FileLog
from meshcut.errors import BadInput
from meshcut.rpc import Address
from meshcut.sharding import Mesh
from tests.commits.support import (
    FragileDisk,
    PowerLoss,
    assert_holds_step,
    flip_byte,
    run_of,
    save_step,
    small_schema,
    start_run,
)

CHECKSUMS = [1, 2, 3, 4]


def steps(log):
    return [commit.step for commit in log.commits]


def entry_path(run_dir, index):
    return Path(FileLog(run_dir / "log", Disk()).place(index))


def run_with_steps(run_dir, count, keep):
    """Entry 0 is the generation, 1 the run, and step n is entry n + 1."""
    log, shards = start_run(run_dir, small_schema()), Shards(run_dir)
    for step in range(1, count + 1):
        save_step(log, shards, step, keep)
    return log, shards


def test_opening_creates_nothing(tmp_path):
    log = open_log(tmp_path / "new")
    assert (log.run, log.latest, log.generation, log.checkpoint(), os.listdir(tmp_path)) == (None, None, 0, None, [])


@pytest.mark.parametrize(("keep", "kept"), [(1, [5]), (2, [4, 5]), (3, [3, 4, 5]), (None, [1, 2, 3, 4, 5])])
def test_retention(tmp_path, keep, kept):
    _, shards = run_with_steps(tmp_path, 5, keep)
    assert steps(open_log(tmp_path)) == [save.step for save in shards.saves()] == kept


def test_a_replaced_leader_can_write_nothing(tmp_path):
    old = start_run(tmp_path, small_schema())
    new = open_log(tmp_path)
    old.commit(1, CHECKSUMS)
    assert new.begin_generation("new") == 2
    assert new.latest.step == 1
    for write in (lambda: old.commit(2, CHECKSUMS), lambda: old.begin_generation("old")) * 2:
        with pytest.raises(Fenced, match="led by new"):
            write()
    old.refresh()
    with pytest.raises(Fenced):
        old.commit(2, CHECKSUMS)
    assert steps(open_log(tmp_path)) == [1]


def test_one_of_many_standbys_wins(tmp_path):
    start_run(tmp_path, small_schema())

    def take_over(log):
        with contextlib.suppress(Fenced):
            return log.begin_generation("standby")

    with ThreadPoolExecutor(8) as threads:
        generations = list(threads.map(take_over, [open_log(tmp_path) for _ in range(8)]))
    assert (generations.count(2), generations.count(None)) == (1, 7)


@pytest.mark.parametrize("lands", [False, True])
@pytest.mark.parametrize("next_step", [2, 3])
def test_an_unknown_outcome_is_settled_by_the_next_write(tmp_path, monkeypatch, lands, next_step):
    log = start_run(tmp_path, small_schema())
    log.commit(1, CHECKSUMS)
    create = FileLog.create

    def time_out(*args):
        if lands:
            create(*args)
        raise LogUnavailable

    with monkeypatch.context() as patch, pytest.raises(LogUnavailable):
        patch.setattr(FileLog, "create", time_out)
        log.commit(2, CHECKSUMS)
    assert not log.retained.is_garbage(Save(1, 2))
    log.commit(next_step, CHECKSUMS)
    assert steps(log) == steps(open_log(tmp_path)) == [2 if lands and next_step == 3 else 1, next_step]


def test_going_back_is_recorded_and_frees_the_later_steps(tmp_path):
    log, shards = run_with_steps(tmp_path, 4, keep=3)
    with pytest.raises(BadInput, match="kept: 4, 3, 2"):
        log.begin_generation("leader", back_to_step=1)
    log.begin_generation("leader", back_to_step=2)
    shards.collect(log.retained)
    assert steps(open_log(tmp_path)) == [save.step for save in shards.saves()] == [2]
    save_step(log, shards, 3)
    assert [commit.save for commit in open_log(tmp_path).commits] == [(1, 2), (2, 3)]
    log.begin_generation("leader", back_to_step=0)
    assert open_log(tmp_path).latest is None


@pytest.mark.parametrize("step", [0, 1])
def test_a_proposed_rollback_changes_nothing_until_it_is_done(tmp_path, step):
    log, shards = start_run(tmp_path, small_schema()), Shards(tmp_path)
    commits, old = [save_step(log, shards, each) for each in (1, 2)], log.run
    new = replace(old, seed=1)
    for is_carried_out in (False, True):
        log.begin_generation("user")
        log.record_run(new, back_to_step=step)
        log = open_log(tmp_path)
        log.begin_generation("leader")
        shards.collect(log.retained)
        assert (log.run, log.commits, shards.saves()) == (old, commits, [commit.save for commit in commits])
        assert (log.as_proposed().run, log.as_proposed().commits) == (new, commits[:step])
        if not is_carried_out:
            log.record_run(old)
            assert open_log(tmp_path).as_proposed().commits == commits
    log.roll_back()
    log = open_log(tmp_path)
    assert (log.run, log.commits, log.has_proposal) == (new, commits[:step], False)


def test_going_back_to_step_0_starts_afresh_even_if_that_step_was_committed(tmp_path):
    log, shards = run_with_steps(tmp_path, 0, keep=2)
    save_step(log, shards, 0)
    log.begin_generation("leader", back_to_step=0)
    assert open_log(tmp_path).latest is None


@pytest.mark.parametrize("damage", ["flip", "empty", "copy"])
def test_a_damaged_last_entry_is_named_and_passed_only_on_request(tmp_path, damage):
    run_with_steps(tmp_path, 3, keep=2)
    path = entry_path(tmp_path, 4)
    if damage == "flip":
        flip_byte(path, 60)
    else:
        path.write_bytes(entry_path(tmp_path, 3).read_bytes() if damage == "copy" else b"")
    with pytest.raises(Damaged, match=str(path)):
        open_log(tmp_path)
    with read_saved(tmp_path, step=2) as reader:
        assert_holds_step(reader)
    assert open_log(tmp_path, skip_damaged=True).begin_generation("leader", back_to_step=2) == 3
    assert open_log(tmp_path).latest.step == 2


def test_a_rollback_that_is_only_proposed_does_not_give_up_a_commit_whose_entry_is_damaged(tmp_path):
    run_with_steps(tmp_path, 3, keep=3)
    intact = (path := entry_path(tmp_path, 4)).read_bytes()
    flip_byte(path, 60)
    log = open_log(tmp_path, skip_damaged=True)
    log.begin_generation("user")
    log.record_run(log.run, back_to_step=1)
    (leader := open_log(tmp_path)).begin_generation("leader")
    Shards(tmp_path).collect(leader.retained)
    assert leader.as_proposed().latest.step == 1
    with pytest.raises(Damaged, match=str(path)):
        open_log(tmp_path).checkpoint()
    path.write_bytes(intact)
    with read_saved(tmp_path) as reader:
        assert_holds_step(reader)
    assert open_log(tmp_path).latest.step == 3


def test_a_missing_commit_behind_an_intact_entry_is_named(tmp_path):
    log, _ = run_with_steps(tmp_path, 3, keep=2)
    log.begin_generation("leader")
    entry_path(tmp_path, 4).unlink()
    with pytest.raises(Damaged, match=r"entry 4, .* is missing"):
        open_log(tmp_path).checkpoint()


def test_a_log_that_has_lost_its_newest_entries_is_named_and_passed_only_on_request(tmp_path):
    log, shards = start_run(tmp_path, small_schema()), Shards(tmp_path)
    for step in (1, 2, 3):
        save_step(log, shards, step, keep=None)
    for entry in sorted(tmp_path.glob("log/*/*"))[-2:]:
        entry.unlink()
    with pytest.raises(Damaged, match=r"000000004\.json, is missing"):
        open_log(tmp_path)
    open_log(tmp_path, skip_damaged=True).begin_generation("user", back_to_step=1)
    assert open_log(tmp_path).latest.step == 1


@pytest.mark.parametrize("has_notes", [True, False])
def test_the_commits_before_a_lost_generation_can_be_used(tmp_path, has_notes):
    log, shards = run_with_steps(tmp_path, 2, keep=None)
    log.begin_generation("leader")
    save_step(log, shards, 3, keep=None)
    for path in [*sorted(tmp_path.glob("log/*/*"))[-2:], *([] if has_notes else tmp_path.glob("shards/.log-*"))]:
        path.unlink()
    with read_saved(tmp_path, step=2) as reader:
        assert_holds_step(reader)
    assert open_log(tmp_path, skip_damaged=True).begin_generation("user", back_to_step=2) > log.generation
    assert steps(open_log(tmp_path)) == [1, 2]


def test_entries_that_take_the_place_of_lost_commits_do_not_hide_the_loss(tmp_path):
    _, shards = run_with_steps(tmp_path, 2, keep=None)
    entry_path(tmp_path, 3).unlink()
    unaware = CommitLog(FileLog(tmp_path / "log", Disk()))
    for _ in range(3):
        unaware.begin_generation("leader")
        shards.collect(unaware.retained)
    with pytest.raises(Damaged, match=r"entry 3, .* missing"):
        open_log(tmp_path)
    log = open_log(tmp_path, skip_damaged=True)
    log.begin_generation("user")
    log.record_run(log.run, back_to_step=1)
    shards.collect(open_log(tmp_path).retained)
    assert [save.step for save in shards.saves()] == [1, 2]
    log.roll_back()
    shards.collect(open_log(tmp_path).retained)
    assert [save.step for save in shards.saves()] == [1]


@pytest.mark.parametrize("damage", [Path.unlink, lambda path: flip_byte(path, 60)], ids=["missing", "flipped"])
def test_a_commit_writes_again_the_records_that_its_readers_need(tmp_path, damage):
    log, shards = run_with_steps(tmp_path, 1, keep=None)
    log.record_placement(placement := Placement((Machine("a", Address(), (0, 1, 2, 3)),), 1))
    save_step(log, shards, 2, keep=None)
    for step, records in [(3, (1, 3)), (4, (5, 6))]:  # The second time it strikes the records that were written again.
        for index in records:
            damage(entry_path(tmp_path, index))
        save_step(log, shards, step, keep=None)
        assert (open_log(tmp_path).run, open_log(tmp_path).placement) == (log.run, placement)
        for kept in range(1, step + 1):
            with read_saved(tmp_path, kept) as reader:
                assert_holds_step(reader)


def test_a_placement_of_the_first_format_still_names_the_machines_that_got_the_copies():
    machines = [{"name": name, "address": ["", 0], "ranks": [rank]} for rank, name in enumerate("abc")]
    machines[1]["shares_disk_with"] = "a"
    body = upgrade.entry({"head": {}, "body": {"type": "placement", "machines": machines, "spread": 2}}, 1)["body"]
    holders = map(msgspec.convert(body, Placement).holders, range(3))
    assert [[machine.name for machine in each] for each in holders] == [["a", "c"], ["b", "c"], ["c", "a"]]


def test_a_damaged_placement_does_not_keep_a_run_from_resuming(tmp_path):
    log, shards = run_with_steps(tmp_path, 0, keep=2)
    log.record_placement(placement := Placement((Machine("a", Address(), (0, 1, 2, 3)),), 1))
    commit = save_step(log, shards, 1)
    flip_byte(entry_path(tmp_path, 2), 60)
    (log := open_log(tmp_path)).begin_generation("leader")
    log.record_placement(placement)
    assert (log.checkpoint().current, log.intact_commits()) == (placement, [(commit, None)])


@pytest.mark.parametrize("is_refilled", [False, True])
def test_nothing_is_appended_to_a_log_that_has_gone_back_under_its_writer(tmp_path, is_refilled):
    log, _ = run_with_steps(tmp_path, 1, keep=2)
    shutil.rmtree(tmp_path / "shards")
    entry_path(tmp_path, 2).unlink()
    if is_refilled:
        open_log(tmp_path).begin_generation("another")
    for write in (lambda: log.commit(2, CHECKSUMS), lambda: log.begin_generation("leader")):
        with pytest.raises(Damaged, match="entry 2"):
            write()
    assert not entry_path(tmp_path, 3).exists()


def test_a_stray_file_far_beyond_the_end_of_the_log_is_an_error_and_no_hang(tmp_path):
    start_run(tmp_path, small_schema())
    (tmp_path / "log/999999").mkdir()
    (tmp_path / "log/999999/999999999.json").touch()
    with pytest.raises(Damaged):
        open_log(tmp_path, skip_damaged=True)


def test_a_damaged_older_entry_does_not_stop_the_run(tmp_path):
    run_with_steps(tmp_path, 3, keep=3)
    flip_byte(entry_path(tmp_path, 3), 60)
    log = start_run(tmp_path, small_schema())
    save_step(log, Shards(tmp_path), 4, keep=3)
    assert log.checkpoint().commit.step == 4


def test_a_lost_log_is_not_mistaken_for_a_new_run(tmp_path):
    run_with_steps(tmp_path, 1, keep=2)
    shutil.rmtree(tmp_path / "log")
    with pytest.raises(Damaged, match="lost entries"):
        open_log(tmp_path)


def test_opening_reads_a_few_entries_however_long_the_log(monkeypatch):
    disk = FragileDisk()
    log = start_run("/run", small_schema(), disk=disk)
    for step in range(2500):
        log.commit(step, CHECKSUMS)
    read, indices = FileLog.read, []
    monkeypatch.setattr(FileLog, "read", lambda self, index: indices.append(index) or read(self, index))
    assert open_log("/run", disk=disk).checkpoint().commit.step == 2499
    assert indices == [2501, 1]


def test_a_commit_of_512_ranks_is_small_and_a_large_plan_is_cut_up(tmp_path):
    run = run_of(small_schema(Mesh.of({"data": 64, "model": 8})), plan_file=os.urandom(2_000_000))
    log = open_log(tmp_path)
    log.begin_generation("leader")
    log.record_run(run)
    log.commit(1, [2**64 - 1] * 512)
    sizes = [path.stat().st_size for path in sorted(tmp_path.glob("log/*/*"))]
    assert max(sizes) < 1_000_000 and sizes[-1] < 6000
    assert open_log(tmp_path).run == run


def test_each_commit_keeps_the_mesh_that_wrote_it(tmp_path):
    log, shards = run_with_steps(tmp_path, 1, keep=2)
    log.record_run(run_of(small_schema(Mesh.of({"data": 3, "model": 1}))))
    save_step(log, shards, 2)
    for step, size in [(1, 4), (2, 3)]:
        with read_saved(tmp_path, step) as reader:
            assert reader.schema.mesh.size == size
            assert_holds_step(reader)


def test_differences_say_what_changed():
    old = run_of(small_schema())
    fewer = Schema.of(old.schema.mesh, old.schema.leaves[:2])
    assert old.differences(old) == {}
    assert old.differences(replace(old, seed=3, numerics={"isa": "avx512"}, schema=fewer)) == {
        "seed": "was 0, is now 3",
        "numerics": "isa was avx2, is now avx512",
        "state": "count was int32[], is now absent",
    }


def test_a_commit_is_not_collected_while_it_is_read(tmp_path):
    with lock_run(tmp_path):
        log, shards = run_with_steps(tmp_path, 1, keep=1)
        with read_saved(tmp_path) as reader:
            for step in (2, 3, 4):
                save_step(log, shards, step, keep=1)
            assert [save.step for save in shards.saves()] == [1, 4]
            assert_holds_step(reader)
        shards.collect(log.retained)
        assert [save.step for save in shards.saves()] == [4]


def test_a_stale_collector_removes_nothing_that_is_needed(tmp_path):
    log, shards = run_with_steps(tmp_path, 2, keep=2)
    views = [log.retained]
    for step, back_to_step in [(3, None), (3, 2), (4, None), (1, 0)]:
        log.begin_generation("leader", back_to_step=back_to_step)
        views.append(log.retained)
        save_step(log, shards, step)
        assert not any(view.is_garbage(commit.save) for view in views for commit in log.commits)


def test_a_live_directory_is_locked(tmp_path):
    with lock_run(tmp_path, shared=True), lock_run(tmp_path, shared=True):
        assert is_live(tmp_path)
        with pytest.raises(BadInput, match="in use"), lock_run(tmp_path):
            pass
    assert not is_live(tmp_path)


def train(disk, confirmed):
    log, shards = start_run("/a/run", small_schema(), disk=disk), Shards("/a/run", disk)
    first = log.latest.step + 1 if log.latest else 1
    for step in range(first, first + 3):
        with contextlib.suppress(SaveFailed, LogUnavailable):
            confirmed.append(save_step(log, shards, step, keep=1).step)


def assert_nothing_is_lost(disk, confirmed):
    checkpoint = open_log("/a/run", disk=disk).checkpoint()
    assert (checkpoint.commit.step if checkpoint else 0) >= max(confirmed, default=0)
    if checkpoint:
        with Shards("/a/run", disk).reader(checkpoint) as reader:
            assert_holds_step(reader)


@pytest.mark.parametrize("failure", [PowerLoss, OSError])
@pytest.mark.parametrize("survival", [0.0, 0.3, 0.7, 1.0])
def test_no_confirmed_step_is_lost_to_a_failure_at_any_write_or_sync(monkeypatch, failure, survival):
    monkeypatch.setattr(files, "ENTRIES_PER_DIRECTORY", 3)
    undisturbed = FragileDisk()
    train(undisturbed, [])
    chance = random.Random(0)
    for fail_at in range(1, undisturbed.changes + 2):
        disk, confirmed = FragileDisk(fail_at, failure), []
        with contextlib.suppress(PowerLoss, LogUnavailable):
            train(disk, confirmed)
        disk.restart(lambda: chance.random() < survival)
        assert_nothing_is_lost(disk, confirmed)
        before = len(confirmed)
        train(disk, confirmed)
        assert len(confirmed) == before + 3
        disk.restart(lambda: False)
        assert_nothing_is_lost(disk, confirmed)


@given(st.integers(0, 200), st.integers(0, 9), st.binary(max_size=9), st.booleans())
def test_any_bytes_are_the_entry_or_an_error(start, length, noise, reseal):
    entry = entries.Entry(entries.FORMAT, 7, "writer", 0, entries.Head(1), Commit(1, 2, bytes(16)))
    data = bytearray(entries.encode(entry))
    data[start : start + length] = noise
    with contextlib.suppress(ValueError):
        decoded = entries.decode(entries._sealed(data.partition(b"\n")[0]) if reseal else bytes(data), 7)
        assert reseal or decoded == entry


def test_a_new_directory_of_entries_makes_the_entry_before_it_durable(monkeypatch):
    """Its writer may have died after linking it, and the next writer builds on what it says."""
    monkeypatch.setattr(files, "ENTRIES_PER_DIRECTORY", 3)
    disk = FragileDisk()
    log = start_run("/run", small_schema(), disk=disk)
    with monkeypatch.context() as patch:
        patch.setattr(disk, "sync_directory", lambda _: None)
        log.commit(1, CHECKSUMS)
    open_log("/run", disk=disk).begin_generation("successor")
    disk.restart(lambda: False)
    assert open_log("/run", disk=disk).latest.step == 1


def test_with_etcd_a_copy_that_goes_on_in_the_originals_place_costs_the_original_no_commit(tmp_path, monkeypatch):
    monkeypatch.setattr("meshcut.commits.storages.directories.etcd_log", lambda _: FileLog(tmp_path / "etcd", Disk()))
    run_dir, moved = tmp_path / "run", tmp_path / "moved"
    remember_etcd(run_dir, Etcd(("http://etcd:2379",), "run"))
    run_with_steps(run_dir, 2, keep=2)
    shutil.copytree(run_dir.rename(moved), run_dir)
    log = start_run(run_dir, small_schema())
    for step in (3, 4, 5):
        save_step(log, Shards(run_dir), step)
    for step in (1, 2):
        with read_saved(moved, step) as reader:
            assert reader.commit.step == step
            assert_holds_step(reader)
        with pytest.raises(BadInput, match="retired"), read_saved(run_dir, step):
            pass
