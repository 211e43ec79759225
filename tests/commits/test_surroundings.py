"""Saved state in unkind surroundings: reads that fail for a while, other users, and odd places to export to."""

import errno
import os
import stat
from pathlib import Path

import pytest
from safetensors.numpy import load_file

from meshcut.api.exporting import export
from meshcut.cli.etcd import etcd_settings
from meshcut.cli.status import status
from meshcut.commits import (
    Disk,
    Etcd,
    LogUnavailable,
    Schema,
    Shards,
    Unreachable,
    lock_run,
    open_log,
    read_saved,
    remember_etcd,
)
from meshcut.errors import BadInput, MeshcutError
from tests.commits.support import MESH, assert_holds_step, leaf, preadv_as_on_nfs, save_step, small_schema, start_run
from tests.support.weights import arrays_at


def saved_run(run_dir, schema=None):
    log = start_run(run_dir, schema or small_schema())
    save_step(log, Shards(run_dir), 1)
    return log


class FlakyDisk(Disk):
    """Calls numbered in `failing` fail with ESTALE, or with `flips` return a wrong bit."""

    def __init__(self, failing=(), flips=False):
        self.calls, self._failing, self._flips = 0, failing, flips

    def _is_struck(self):
        self.calls += 1
        if self.calls in self._failing and not self._flips:
            raise OSError(errno.ESTALE, "Stale file handle")
        return self.calls in self._failing

    def size(self, path):
        self._is_struck()
        return super().size(path)

    def read_into(self, path, offset, buffer):
        count = super().read_into(path, offset, buffer)
        if self._is_struck():
            buffer[0] ^= 1
        return count


def read_latest(run_dir, log_disk, shard_disk):
    with Shards(run_dir, shard_disk).reader(open_log(run_dir, disk=log_disk).checkpoint()) as reader:
        assert_holds_step(reader)


def test_any_one_read_of_the_log_or_a_shard_may_fail(tmp_path):
    saved_run(tmp_path)
    read_latest(tmp_path, counted := FlakyDisk(), counted)
    assert counted.calls > 20
    for call in range(1, counted.calls + 1):
        read_latest(tmp_path, disk := FlakyDisk({call}), disk)


def test_a_bit_that_flips_in_one_read_of_a_shard_is_not_damage(tmp_path):
    saved_run(tmp_path)
    read_latest(tmp_path, None, counted := FlakyDisk())
    for call in range(1, counted.calls + 1):
        read_latest(tmp_path, None, FlakyDisk({call}, flips=True))


def test_reads_that_go_on_failing_are_not_called_damage(tmp_path):
    saved_run(tmp_path)
    with pytest.raises(Unreachable, match="Stale file handle"):
        read_latest(tmp_path, None, FlakyDisk(range(10**6)))


@pytest.mark.parametrize(("directory", "lock"), [(0o755, 0o600), (0o775, 0o660), (0o1777, 0o600)])
def test_only_those_who_can_write_to_a_run_can_open_its_lock(tmp_path, directory, lock):
    tmp_path.chmod(directory)
    with lock_run(tmp_path):
        assert stat.S_IMODE((tmp_path / "lock").stat().st_mode) == lock


def test_status_does_not_say_that_there_is_no_commit_if_the_log_does_not_answer(tmp_path, monkeypatch, capsys):
    def unavailable(*_, **__):
        raise LogUnavailable("etcd does not answer")

    saved_run(tmp_path)
    monkeypatch.setattr("meshcut.commits.storages.Storage.open_log", unavailable)
    with pytest.raises(MeshcutError, match="does not answer"):
        status(tmp_path)
    assert "last commit  unknown" in capsys.readouterr().out


def test_an_export_that_cannot_pin_its_commit_does_not_call_it_damaged(tmp_path, monkeypatch):
    monkeypatch.setattr("os.preadv", preadv_as_on_nfs)
    log = saved_run(tmp_path)  # There is no lock file to open, as for a user who may only read.
    with pytest.raises(Unreachable, match="was retired while"), read_saved(tmp_path) as reader:
        save_step(log, Shards(tmp_path), 2, keep=1)
        reader.verify()


def test_an_export_replaces_no_special_file_and_no_file_of_any_run(tmp_path):
    run, other = tmp_path / "run", tmp_path / "other"
    saved_run(run), saved_run(other)
    os.mkfifo(tmp_path / "pipe")
    (run / "secret").write_text("precious")
    (tmp_path / "link").symlink_to(next(run.glob("log/*/*")))
    names = ["pipe", "link", "run/secret", "run/lock", "run/events.jsonl", "run/log/000000/000000009.json"]
    for out in [*(tmp_path / name for name in names), next(run.glob("shards/*/*")), next(other.glob("shards/*/*"))]:
        with pytest.raises(BadInput, match=r"not a regular file|belongs to the run"):
            export(run, out)
    assert (tmp_path / "pipe").is_fifo()
    for _ in range(2):
        export(run, run / "weights.safetensors")


@pytest.mark.parametrize("orbax", [False, True])
@pytest.mark.parametrize(("code", "raised"), [(errno.EACCES, BadInput), (errno.EIO, MeshcutError)])
def test_an_export_to_a_forbidden_directory_is_a_mistake_and_not_a_failure(tmp_path, monkeypatch, orbax, code, raised):
    def refuse(*_):  # Root may write anywhere, so a mode would not do.
        raise OSError(code, os.strerror(code))

    saved_run(tmp_path / "run", Schema.of(MESH, [leaf(MESH, "x", (3,), "int32")]))
    monkeypatch.setattr("pathlib.Path.mkdir", refuse)
    with pytest.raises(MeshcutError, match=os.strerror(code)) as refusal:
        export(tmp_path / "run", tmp_path / "out", orbax=orbax)
    assert refusal.type is raised


def test_an_export_writes_through_a_symbolic_link(tmp_path):
    saved_run(tmp_path / "run", Schema.of(MESH, [leaf(MESH, "x", (3,), "int32")]))
    (tmp_path / "latest").symlink_to(tmp_path / "target")
    export(tmp_path / "run", tmp_path / "latest")
    assert (tmp_path / "latest").is_symlink() and load_file(tmp_path / "target").keys() == {"x"}


@pytest.mark.parametrize(
    ("names", "orbax"),
    [(["__metadata__"], False), (["_METADATA"], True), ([".."], True), (["a/b", "a.b"], True), (["a", "a/b"], True)],
)
def test_an_export_refuses_leaf_names_that_its_format_cannot_hold(tmp_path, names, orbax):
    saved_run(tmp_path / "run", Schema.of(MESH, [leaf(MESH, name, (3,), "int32") for name in names]))
    with pytest.raises(BadInput, match="leaf"):
        export(tmp_path / "run", tmp_path / "out", orbax=orbax)
    assert os.listdir(tmp_path) == ["run"]


def test_reading_orbax_runs_no_code_from_the_current_directory(tmp_path, monkeypatch):
    saved_run(tmp_path / "run")
    export(tmp_path / "run", tmp_path / "orbax", orbax=True)
    (tmp_path / "msgspec.py").write_text("raise SystemExit")
    monkeypatch.chdir(tmp_path)
    assert "count" in arrays_at(Path("run/../orbax"))


def test_directories_of_one_name_have_their_own_logs_in_etcd_and_remember_them(tmp_path):
    def name(run_dir):
        return etcd_settings(tmp_path / run_dir, "host:2379", "", None).name

    assert name("a/run") != name("b/run")
    remember_etcd(tmp_path / "a/run", Etcd(("old:2379",), "1000-run"))
    assert name("a/run") == "1000-run"
