"""Neither the checker nor a test takes a stranger for a process that has had its id."""

import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from checker import processes
from tests.support.isolation import OWN_IDS

WITH_A_REUSED_ID = """
import contextlib, subprocess, psutil
from checker.recorder import Recorder
from tests.support import processes

class Lines(list):
    write = list.append

first, recorder = processes.Popen(["sleep", "600"]), Recorder(lines := Lines(), [])
recorder.watch(first.pid, "m0", "worker")
family = processes.all_processes()[2:]
first.kill(), first.wait()
assert not first.is_running() and not family[0].is_running()
with open("/proc/sys/kernel/ns_last_pid", "w") as file:
    file.write(str(first.pid - 1))
stranger = subprocess.Popen(["sleep", "600"])
assert stranger.pid == first.pid == family[0].pid

recorder.read_usage()
assert [line["saw"] for line in lines] == ["gone"]
assert processes.all_processes()[2].ppid() == psutil.Process().pid
processes.kill_all([first, *family])
with contextlib.suppress(psutil.NoSuchProcess):
    first.kill()
stranger.terminate()
assert stranger.wait() == -15
"""


def test_only_a_process_has_a_usage():
    with ThreadPoolExecutor(1) as pool:
        assert processes.usage(pool.submit(threading.get_native_id).result()) is None
    assert processes.usage(os.getpid())["peak_bytes"] > 0


@pytest.mark.needs("unshare", "process and time namespaces")
def test_a_stranger_with_a_reused_id_is_seen_as_itself_and_is_neither_measured_nor_killed():
    subprocess.run([*OWN_IDS, sys.executable, "-c", WITH_A_REUSED_ID], cwd=Path(__file__).parents[2], check=True)
