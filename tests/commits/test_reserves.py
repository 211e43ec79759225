"""Reserves make up for the lost files of a commit, and never give other values than were committed."""

import shutil
from unittest import mock

import pytest

from meshcut.commits import Damaged, read_saved
from meshcut.commits.failures import DiskFull
from meshcut.commits.shards.confirmation import Confirmation
from tests.commits.support import blocks_of, flip_byte
from tests.commits.test_reuse import Run, schema_on


def run_with_two_bases(run_dir, *layers):
    run = Run(run_dir)
    assert [run.commit(*layers), run.commit("layer1", "layer2"), run.commit()] == [[], [1], [2, 1]]
    return run


def errors_of_confirming(run, restarts, needs_reserves=False):
    errors = []
    for writer in run.writers:
        latest = writer.checkpoint_of(run.log.latest.save, run.log.latest.digest, None)
        confirmation = Confirmation(run.shards, writer, latest, run.shards.reader, lambda *_: None, needs_reserves)
        errors.append(confirmation.run(restarts, blocks_of(run.schema, run.state, writer.rank).copy))
    return errors


def confirm(run, restarts=False):
    """Returns the reserves that there are afterwards."""
    assert not any(errors_of_confirming(run, restarts))
    return sorted(run.dir.glob("shards/*/reserve-*"))


def assert_whole(run):
    with read_saved(run.dir) as reader:
        reader.reach()
        reader.verify()
        run.check(reader)


@pytest.mark.parametrize("schema", [None, schema_on(model=1), schema_on(data=2, model=3)], ids=["same", "1", "2x3"])
@pytest.mark.parametrize("step", [1, 2, 3])
@pytest.mark.parametrize(
    "harm", [lambda file: file.unlink(), lambda file: flip_byte(file, -1)], ids=["lost", "flipped"]
)
def test_any_file_is_made_up_for_on_any_mesh(tmp_path, schema, step, harm):
    run = run_with_two_bases(tmp_path)
    if schema:
        run.resume(schema)
    assert not confirm(run)
    harm(run.file(step, rank=1))
    assert len(confirm(run)) == (2 if run.schema.mesh.size == 6 else 1)
    assert_whole(run)
    run.resume()
    run.commit(keep=1)
    assert_whole(run)


def test_workers_that_restart_leave_a_commit_that_needs_no_base(tmp_path):
    run = run_with_two_bases(tmp_path)
    assert len(confirm(run, restarts=True)) == 2
    for step in 1, 2:
        shutil.rmtree(run.file(step).parent)
    assert_whole(run)


@pytest.mark.parametrize("schema", [None, schema_on(model=2), schema_on(data=2, model=3)], ids=["stay", "same", "2x3"])
@pytest.mark.parametrize("damaged_step", [None, 1, 3])
def test_only_the_reserves_of_lost_files_stay_once_the_run_goes_on(tmp_path, schema, damaged_step):
    run = run_with_two_bases(tmp_path)
    reserves = confirm(run, restarts=True)
    if damaged_step:
        flip_byte(run.file(damaged_step, rank=1), -1)
    if schema:
        run.resume(schema)
    for writer in run.writers:
        latest = writer.checkpoint_of(run.log.latest.save, run.log.latest.digest, None)
        Confirmation(run.shards, writer, latest, run.shards.reader, lambda *_: None).release()
    assert sum(reserve.exists() for reserve in reserves) == bool(damaged_step)
    assert_whole(run)


@pytest.mark.parametrize("at", [3, 200, -1])
def test_a_damaged_reserve_is_not_believed(tmp_path, at):
    run = run_with_two_bases(tmp_path)
    run.file(1).unlink()
    flip_byte(confirm(run)[0], at)
    with pytest.raises(Damaged):
        assert_whole(run)


def test_the_reserve_of_another_state_is_not_believed(tmp_path):
    run, other = run_with_two_bases(tmp_path / "run"), Run(tmp_path / "other")
    for _ in range(3):
        other.commit("layer0", digest="another")
    for reserve in confirm(other, restarts=True):
        shutil.copy(reserve, run.file(3).parent)
    run.file(1).unlink()
    with pytest.raises(Damaged):
        run.check_step()


@pytest.mark.parametrize(
    "harm", [lambda file: file.unlink(), lambda file: flip_byte(file, -1)], ids=["lost", "flipped"]
)
def test_a_restart_with_no_room_for_reserves_waits_and_so_outlives_its_base(tmp_path, harm):
    run = run_with_two_bases(tmp_path)
    with mock.patch.object(run.shards, "put", side_effect=DiskFull("No space left on device.")):
        assert all("--survive 0" in error for error in errors_of_confirming(run, True, needs_reserves=True))
        assert not any(errors_of_confirming(run, True)), "the user has said that the run need not survive"
        assert not any(errors_of_confirming(run, False, needs_reserves=True)), "a stop needs no room"
    harm(run.file(1))
    assert not any(errors_of_confirming(run, True, needs_reserves=True))
    harm(run.file(2))
    assert_whole(run)
