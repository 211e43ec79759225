"""Processes that Meshcut ends go together. One that saw another go would print an error after a good run."""

import os
import subprocess
import sys

import pytest

from meshcut.system import orphans

CHAIN = """
import os, socket, threading, time
from meshcut.system import orphans

def complain(connection):
    connection.recv(1)
    os.write(2, b"My peer has gone.")

ready, readied = os.pipe()
orphans.adopt()
if not (root := os.fork()):
    for _ in range(5):
        own, other = socket.socketpair()
        is_child = not os.fork()
        kept, dropped = (other, own) if is_child else (own, other)
        dropped.close()
        if not is_child:
            break
        if "above" in globals():
            above.close()
        above = kept
    for connection in {kept, globals().get("above", kept)}:
        threading.Thread(target=complain, args=(connection,)).start()
    os.write(readied, b".")
    time.sleep(600)
for _ in range(6):
    os.read(ready, 1)
"""


@pytest.mark.processes
@pytest.mark.parametrize("ending", ["orphans.end_children()", "orphans.kill_trees([root])"])
def test_no_process_of_a_tree_sees_another_go(ending):
    """The output is complete only once all six have ended."""
    ended = subprocess.run([sys.executable, "-c", CHAIN + ending], capture_output=True, timeout=240, check=True)
    assert ended.stderr == b""


def test_a_process_that_ends_while_its_children_are_listed_has_none(monkeypatch):
    def gone(path):
        raise FileNotFoundError(path)

    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", gone)
        patch.setattr(os, "listdir", gone)
        assert orphans._children(os.getpid()) == set()
