"""An agent's children run the program that they were told to, and only on batches that were cut for it."""

import asyncio
import os
import re
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
import pytest

import meshcut
from meshcut import compiler
from meshcut.rpc import Secret
from meshcut.runtime.config import ChildSetup, JobSource, Program
from meshcut.runtime.loader.program_file import read_program
from meshcut.runtime.loader.ring import BatchRing
from meshcut.runtime.protocol.messages import Load
from meshcut.runtime.services import agent
from meshcut.runtime.services.downloads import Packed
from meshcut.system.processes import MemoryFile


@pytest.fixture(scope="module")
def program() -> Program:
    job = meshcut.Job(
        {"data": 2}, lambda key: 0, lambda n: {"x": np.int32([n, n])}, lambda w, b: (w + b["x"].sum(), {})
    )
    bundle = compiler.compile_to_run(job, compiler.Options()).bundle
    return Program("larger", bundle, JobSource("", {}, {}), 1, b"", 1.0)


def test_a_child_takes_no_other_program_than_it_was_told_to(tmp_path, program):
    (path := tmp_path / "program").write_bytes(msgspec.msgpack.encode(program))
    setup = ChildSetup("agent", Secret.generate(), "native", 1, program_path=str(path))
    assert read_program(setup, Load("smaller")) is None and read_program(setup, Load("larger")).id == "larger"


def test_a_fetch_that_is_cancelled_leaves_the_children_their_program(program, monkeypatch):
    service = object.__new__(agent.AgentService)
    service._setup, service._watch, service._program_file = mock.Mock(), mock.Mock(), MemoryFile("program")
    service._disk = SimpleNamespace(serve=mock.AsyncMock(side_effect=asyncio.CancelledError))
    service._branch = SimpleNamespace(fetch=mock.AsyncMock(return_value=Packed(msgspec.msgpack.encode(program), False)))
    monkeypatch.setattr(agent, "storage_of", lambda *_: SimpleNamespace(is_shared=False))
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(service._fetch(None, print, program.id))
    assert os.path.getsize(service._program_file.path) == 0


def test_a_worker_refuses_blocks_that_were_cut_for_another_plan(tmp_path, program):
    other = msgspec.structs.replace(program.bundle, plan_hash="other")
    with open(tmp_path / "ring", "w+b") as file:
        BatchRing(file.fileno(), other, [0], 1).write(1, "step", other.batch, {"x": np.int32([1, 2])})
        with pytest.raises(RuntimeError, match="another plan"):
            BatchRing(file.fileno(), program.bundle, [0], 1).read(1, "step", other.batch, 0)


def test_no_process_waits_on_a_simple_queue_with_a_timeout():
    """In Python 3.11, such a wait may never end."""
    texts = {path: path.read_text() for path in Path(meshcut.__file__).parent.rglob("*.py")}
    assert not [path for path, text in texts.items() if "SimpleQueue" in text and re.search(r"\.get\(.*timeout=", text)]
