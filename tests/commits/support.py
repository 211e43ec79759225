"""States to save, and a disk that can fail or lose power at any operation."""

import errno
import itertools
import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from meshcut import commits
from meshcut.commits import descriptions
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh, Sharding

MESH = Mesh.of({"data": 2, "model": 2})


def leaf(mesh, name, shape, dtype, *axes):
    axes += (None,) * (len(shape) - len(axes))
    return commits.SavedLeaf(name, shape, dtype, Sharding(tuple(mesh.sub_axes_of(axis) for axis in axes)))


def small_schema(mesh=MESH):
    leaves = [
        leaf(mesh, "params/w", (9, 7), "float32", "data", "model"),
        leaf(mesh, "params/b", (7,), "bfloat16", "model"),
        leaf(mesh, "count", (), "int32"),
    ]
    return commits.Schema.of(mesh, leaves)


def run_of(schema, plan_file=b"plan"):
    return commits.Run("program", 0, {"isa": "avx2"}, "native", "hash", plan_file, Target(), schema)


def state_at(schema, step):
    """Random bits, so that any element that is out of place shows."""
    random = np.random.default_rng(step)
    state = {}
    for saved in schema.leaves:
        bits = random.integers(0, 2 if saved.dtype == "bool" else 256, (*saved.shape, saved.itemsize), np.uint8)
        state[saved.name] = bits.view(saved.dtype).reshape(saved.shape)
    return state


def blocks_of(schema, state, rank, padding=0):
    blocks = []
    for saved in schema.leaves:
        part = state[saved.name][(*(slice(*span) for span in saved.sharding.box(saved.shape, rank)), ...)]
        blocks.append(np.full(saved.block_shape, padding, saved.dtype))
        blocks[-1][(*(slice(size) for size in part.shape), ...)] = part
    return blocks


def write_step(shards, schema, save, padding=0):
    state = state_at(schema, save.step)
    return [
        shards.write(schema, save, rank, blocks_of(schema, state, rank, padding)) for rank in range(schema.mesh.size)
    ]


def start_run(run_dir, schema, folder=None, **options):
    """`folder` is a description of the run's model."""
    log = commits.open_log(run_dir, **options)
    log.begin_generation("leader")
    invocation = commits.Invocation({}, {}, "", model=descriptions.name_of(folder))
    log.record_run(replace(run_of(schema), invocation=invocation))
    if folder:
        descriptions.keep(commits.storage_of(run_dir), folder)
    return log


def save_step(log, shards, step, keep=2):
    commit = log.commit(step, write_step(shards, log.run.schema, commits.Save(log.generation, step)), keep)
    shards.collect(log.retained)
    return commit


def assert_holds_step(reader):
    for name, expected in state_at(reader.schema, reader.commit.step).items():
        assert reader.read_whole(name).tobytes() == expected.tobytes(), name


def flip_byte(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


class PowerLoss(BaseException):
    pass


class Node:
    """A file's bytes or a directory's names, and those that were last synced."""

    def __init__(self, content):
        self.now, self.synced = content, content.copy()


class FragileDisk(commits.Disk):
    """In memory. Change number `fail_at` raises `failure`, and after a PowerLoss so does every later one."""

    def __init__(self, fail_at=None, failure=PowerLoss):
        self.root = Node({})
        self.fail_at, self.failure = fail_at, failure
        self.changes = 0
        self._files = {}
        self._numbers = itertools.count()

    def restart(self, survives):
        """`survives()` decides for each unsynced name, and each file's unsynced bytes."""
        self.fail_at = None
        nodes = [self.root]
        for node in nodes:
            if isinstance(node.now, dict):
                names = {n: (node.now if survives() else node.synced).get(n) for n in node.synced | node.now}
                node.now = {name: child for name, child in names.items() if child}
                nodes += node.now.values()
            elif not survives():
                node.now = node.synced
            node.synced = node.now.copy()

    def _change(self):
        self.changes += 1
        if self.fail_at is not None and self.changes >= self.fail_at:
            if self.failure is PowerLoss:
                raise PowerLoss
            self.fail_at = None
            raise OSError(errno.EIO, "Input/output error")

    def _node(self, path):
        node = self.root
        for name in Path(path).parts[1:]:
            if name not in node.now:
                raise FileNotFoundError(errno.ENOENT, "No such file")
            node = node.now[name]
        return node

    def _add(self, path, node):
        if path.name in self._node(path.parent).now:
            raise FileExistsError(errno.EEXIST, "File exists")
        self._node(path.parent).now[path.name] = node

    def create(self, path):
        self._change()
        file = next(self._numbers)
        self._files[file] = Node(bytearray())
        self._add(path, self._files[file])
        return file

    def append(self, file, data):
        self._change()
        self._files[file].now += data

    def sync(self, file):
        self._change()
        self._files[file].synced = self._files[file].now.copy()

    def close(self, file):
        del self._files[file]

    def read_into(self, path, offset, buffer):
        data = self._node(path).now[offset : offset + len(buffer)]
        buffer[: len(data)] = data
        return len(data)

    def size(self, path):
        return len(self._node(path).now)

    def version(self, path):
        return str(hash(bytes(self._node(path).now)))

    def link(self, old, new):
        self._change()
        self._add(new, self._node(old))

    def rename(self, old, new):
        self._change()
        self._node(new.parent).now[new.name] = self._node(old.parent).now.pop(old.name)

    def remove(self, path):
        self._node(path)
        self._change()
        del self._node(path.parent).now[path.name]

    remove_directory = remove

    def names(self, directory):
        try:
            return list(self._node(directory).now)
        except FileNotFoundError:
            return []

    def make_directory(self, directory):
        self._change()
        node = self.root
        for name in directory.parts[1:]:
            node = node.now.setdefault(name, Node({}))

    def sync_directory(self, directory):
        self._change()
        self._node(directory).synced = self._node(directory).now.copy()


def meshcut(*arguments, exit_code=0, environment=None):
    """Runs the real command, and returns all that it printed."""
    command = [sys.executable, "-m", "meshcut.cli", *map(str, arguments)]
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=600)
    assert done.returncode == exit_code and "Traceback" not in done.stderr, done.stdout + done.stderr
    return f"{done.stderr}\n{done.stdout}"


def meshcut_json(*arguments, **options):
    return json.loads(meshcut(*arguments, "--json", **options).splitlines()[-1])


def preadv_as_on_nfs(file, *more, preadv=os.preadv):
    """There, an open file does not outlast its deletion by another machine."""
    if not os.fstat(file).st_nlink:
        raise OSError(errno.ESTALE, "Stale file handle")
    return preadv(file, *more)


def pieces_of(schema, rank):
    return [piece for each in schema.leaves if (piece := schema.piece(each, rank))]
