"""No run writes, deletes or believes anything in a directory that is not its own."""

import asyncio
import contextlib
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from meshcut import commits, rpc
from meshcut.commits import (
    CopyService,
    Damaged,
    Identity,
    Machine,
    Placement,
    Save,
    SaveFailed,
    Shards,
    etcd_settings,
    open_log,
    ownership,
)
from meshcut.commits.shards.peers import Peers, ShowCopies
from meshcut.runtime.history.events import EventTail, append_lines, encode_event
from meshcut.weights.export import draft_of
from tests.commits.support import save_step, small_schema, start_run, write_step
from tests.runtime.commands import files_of

SCHEMA = small_schema()


def owned(directory: Path, identity: Identity) -> Shards:
    shards = Shards(directory)
    shards.owner = identity
    return shards


def run_in(directory: Path) -> commits.CommitLog:
    log = start_run(directory, SCHEMA)
    save_step(log, owned(directory, log.identity), 1)
    return log


@pytest.mark.parametrize("kind", ["another run", "a copy", "a resumed copy", "an empty mount point"])
def test_nothing_is_saved_or_collected_in(tmp_path, kind):
    log, other = run_in(tmp_path / "run"), tmp_path / "other"
    if "copy" in kind:
        shutil.copytree(tmp_path / "run", other)
    else:
        run_in(other) if kind == "another run" else other.mkdir()
    if kind in ("another run", "a resumed copy"):
        (theirs := open_log(other)).begin_generation("them")
        save_step(theirs, owned(other, theirs.identity), 2)
    log.begin_generation("us")
    for step in (2, 3):
        save_step(log, owned(tmp_path / "run", log.identity), step, keep=1)
    before, shards = files_of(other), owned(other, log.identity)
    with pytest.raises(SaveFailed, match=str(other)):
        write_step(shards, SCHEMA, Save(2, 2))
    shards.collect(log.retained)
    shards.discard(Save(1, 1))
    assert files_of(other) == before


def test_a_directory_that_is_swapped_during_a_write_keeps_its_shard(tmp_path):
    log, _ = run_in(tmp_path / "run"), run_in(tmp_path / "other")
    (link := tmp_path / "link").symlink_to("run")
    before = files_of(tmp_path / "other")

    def content():
        link.unlink()
        link.symlink_to("other")
        yield b"ours"

    with pytest.raises(SaveFailed):
        owned(link, log.identity).put(Save(1, 1), 0, content())
    assert files_of(tmp_path / "other") == before


def test_another_runs_history_is_neither_read_nor_written(tmp_path):
    theirs = run_in(tmp_path).run_id
    append_lines(tmp_path, line := encode_event("commit", {"step": 1}), theirs)
    append_lines(tmp_path, encode_event("abort", {}), "aa")
    assert (EventTail(tmp_path, run_id=theirs).read(), EventTail(tmp_path, run_id="aa").read()) == ([line], [])


def test_a_local_disk_is_taken_only_if_it_is_empty_or_was_this_runs(tmp_path):
    ours = Identity("aa", 0, "", etcd_name="ours")
    write_step(owned(tmp_path / "labelled", replace(ours, run="bb")), SCHEMA, Save(1, 1))
    run_in(tmp_path / "shared")
    for name in ("ours", "theirs", "unknown"):  # These have shards, and no label.
        write_step(Shards(tmp_path / name), SCHEMA, Save(1, 1))
        if name != "unknown":
            commits.remember_etcd(tmp_path / name, commits.Etcd(("http://host",), name))
    for name in ("labelled", "shared", "ours", "theirs", "unknown"):
        with pytest.raises(commits.WrongDirectory):
            owned(tmp_path / name, ours).claim()
    write_step(owned(tmp_path / "used", ours), SCHEMA, Save(1, 1))
    for name in ("used", "empty"):
        owned(tmp_path / name, ours).claim()
        assert Shards(tmp_path / name).labels() == {"aa"}


@pytest.mark.parametrize("entries", ["000000002.json", "*"])
def test_entries_from_another_runs_log_are_damage(tmp_path, entries):
    run_in(tmp_path / "run"), run_in(tmp_path / "other")
    for entry in (tmp_path / "other/log/000000").glob(entries):
        shutil.copy(entry, tmp_path / "run/log/000000")
    with pytest.raises(Damaged, match="belongs to another run"):
        open_log(tmp_path / "run")


def test_a_machine_neither_takes_nor_serves_copies_for_another_run(tmp_path):
    async def scenario() -> None:
        secret, save = rpc.Secret.generate(), Save(1, 1)
        ours, theirs = (owned(tmp_path / run, Identity(run, 0, "", run)) for run in ("aa", "bb"))
        checksums = write_step(ours, SCHEMA, save)
        theirs.put(save, 0, [b"their own shard"])
        services = [await CopyService.start(each, secret, each.owner.run, rpc.Address()) for each in (ours, theirs)]
        machines = [Machine(each.name, each.address, (rank,), each.name) for rank, each in enumerate(services)]
        with pytest.raises(SaveFailed, match="does not work for this run"):
            await services[0].replicate(Placement(tuple(machines)), save, {0: checksums[0]})
        assert theirs.path(save, 0).read_bytes() == b"their own shard"

        commit = commits.Commit.of(save, checksums)
        saved = commits.Checkpoint(commit, SCHEMA, current=Placement((machines[1],)), run="aa")
        with Shards(tmp_path / "empty").reader(saved, secret) as reader, pytest.raises(commits.Unreachable):
            await asyncio.to_thread(reader.verify)  # Its true holder may yet come back, so this is not damage.

    asyncio.run(scenario())


def test_an_export_deletes_abandoned_drafts_and_no_live_one(tmp_path):
    with draft_of(tmp_path / "out") as live:
        live.write_bytes(b"half")
        abandoned = shutil.copytree(live.parent, tmp_path / ".out.draft-0123456789ab")
        with draft_of(tmp_path / "out"):
            assert live.exists() and not abandoned.exists()
    assert not list(tmp_path.iterdir())


def test_a_directory_whose_log_is_in_etcd_may_be_moved_but_its_copy_is_known(tmp_path):
    original, copy = tmp_path / "original", tmp_path / "copy"
    etcd_settings.remember_etcd(original, etcd_settings.Etcd(("http://etcd:2379",), "run"))
    shutil.copytree(original, copy)
    assert (etcd_settings.copied_from(original), etcd_settings.copied_from(copy)) == (None, str(original))
    original.rename(tmp_path / "archive")
    assert (etcd_settings.copied_from(tmp_path / "archive"), etcd_settings.copied_from(copy)) == (None, str(original))


def test_a_label_that_the_run_itself_adds_during_the_check_is_not_another_runs(tmp_path, monkeypatch):
    """An agent records its start while the coordinator beside it claims their empty disk."""

    def looks_just_too_early(self, run_id):
        (tmp_path / "shards").mkdir(exist_ok=True)
        (tmp_path / "shards" / ".run-abc").touch()
        return False

    monkeypatch.setattr(ownership.Ownership, "has_label", looks_just_too_early)
    assert not ownership.is_another_runs(tmp_path, "abc")
    assert ownership.is_another_runs(tmp_path, "def")


def save_around_an_unmount(mount_point: str) -> None:
    def mount(*command: str) -> None:
        subprocess.run([*command, mount_point], check=True)

    async def shown() -> object:
        service = await CopyService.start(shards, secret := rpc.Secret.generate(), "m", rpc.Address())
        with contextlib.closing(service), contextlib.closing(Peers(secret)) as others:
            return await asyncio.to_thread(others.show, Machine("m", service.address, ()), ShowCopies(Save(1, 2), "aa"))

    mount("mount", "-t", "tmpfs", "none")
    shards = owned(Path(mount_point, "run"), Identity("aa", 0, "", etcd_name="ours"))
    write_step(shards, SCHEMA, Save(1, 1))
    shutil.rmtree(shards.run_dir)
    write_step(shards, SCHEMA, Save(1, 2))
    assert asyncio.run(shown())
    found = ownership.find_mount_point(shards.run_dir)
    mount("umount", "-l")
    with pytest.raises(SaveFailed, match="no longer mounted"):
        write_step(shards, SCHEMA, Save(1, 2))
    assert not list(Path(mount_point).iterdir())
    write_step(Shards(shards.run_dir), SCHEMA, Save(1, 2))  # As a new worker might, before its agent has noticed.
    assert not asyncio.run(shown())
    ownership._mount_points.clear()  # As in an agent that is started again.
    ownership.expect_mount_point(shards.run_dir, found)
    with pytest.raises(SaveFailed, match="no longer mounted"):
        write_step(shards, SCHEMA, Save(1, 3))
    mount("mount", "-t", "tmpfs", "none")
    write_step(shards, SCHEMA, Save(1, 3))


@pytest.mark.needs("mount", "unshare", "mounts")
def test_a_local_disk_may_be_emptied_or_replaced_but_its_bare_mount_point_is_not_used(tmp_path):
    code = f"from {__name__} import save_around_an_unmount as run; run('{tmp_path}')"
    subprocess.run(["unshare", "--mount", sys.executable, "-c", code], cwd=Path(__file__).parents[2], check=True)
