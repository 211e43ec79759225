"""Meshcut trains on a build of Python that lacks Linux's newer calls, as conda-forge's does."""

import os
import select
import subprocess
import sys

import pytest

from meshcut.system.descriptors import memory_file, process_handle

PROGRAM = [sys.executable, "-m", "meshcut.cli"]
OLD_BUILD = """
import os, signal
for module, name in (os, "memfd_create"), (os, "pidfd_open"), (os, "copy_file_range"), (signal, "pidfd_send_signal"):
    vars(module).pop(name, None)
os.__all__ = [name for name in os.__all__ if hasattr(os, name)]
"""


@pytest.mark.parametrize("inheritable", [False, True])
def test_a_file_in_memory_holds_its_bytes(inheritable):
    with open(memory_file("name", inheritable=inheritable), "r+b", buffering=0) as file:
        file.write(b"bytes")
        assert os.pread(file.fileno(), 9, 0) == b"bytes"
        assert os.get_inheritable(file.fileno()) == inheritable
        assert os.readlink(f"/proc/self/fd/{file.fileno()}").startswith("/memfd:name")


def test_a_handle_becomes_readable_when_its_process_ends():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        handle = process_handle(process.pid)
        assert not select.select([handle], [], [], 0)[0] and not os.get_inheritable(handle)
    assert select.select([handle], [], [], 0)[0]
    os.close(handle)
    with pytest.raises(ProcessLookupError):
        process_handle(process.pid)


@pytest.mark.processes
def test_a_run_needs_none_of_the_newer_calls(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(OLD_BUILD)
    command = [*PROGRAM, "train", "examples/demo.py", "--mesh", "data=2,model=1", "--steps", "2"]
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    done = subprocess.run([*command, "--run-dir", tmp_path / "run"], env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
