"""The checker never takes a stranger's thread for a process that has had its id."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from checker import processes


def test_only_a_process_has_a_usage():
    with ThreadPoolExecutor(1) as pool:
        assert processes.usage(pool.submit(threading.get_native_id).result()) is None
    assert processes.usage(os.getpid())["peak_bytes"] > 0
