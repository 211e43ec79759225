"""A store refuses a request that is signed with a wrong time, so the client takes the store's."""

import os
import subprocess
import sys

from checker.lab import shim

PROGRAM = """
import mmap, os, sys, time
from checker.lab.shim import Controls
from meshcut.storage.cloud.bucket import Bucket, Patience

controls = Controls.from_buffer(mmap.mmap(os.open(os.environ["CHECKER_CONTROLS"], os.O_RDWR), 0))
store, began_at = Bucket(sys.argv[1], Patience(60)), time.time()
controls.clock_offset_s = 86400
store.write("a", b"12")
assert time.time() > began_at + 86000
controls.clock_offset_s = -3600
assert store.size("a") == 2
controls.clock_offset_s = 1000
assert store.names() == ["a"]
controls.clock_offset_s = 0
store.delete("a")
controls.clock_offset_s = -86400
store.patience.outlast(lambda: store.put("large", [bytes(9 << 20)]))
assert store.names() == ["large"]
"""


def test_requests_succeed_however_the_clock_jumps(bucket, tmp_path):
    shim.Controls.create(controls := tmp_path / "controls")
    variables = {"LD_PRELOAD": str(shim.build(tmp_path)), "CHECKER_CONTROLS": str(controls)}
    subprocess.run([sys.executable, "-c", PROGRAM, bucket], env=os.environ | variables, check=True)
