"""The cache of compiled code never mixes the work of two releases."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import meshcut

PROGRAM = """
import sys, time, meshcut
from meshcut.backends.disk_cache import DiskCache

meshcut.__file__, cache = sys.argv[1], DiskCache("trial", 10)

def upgrade():
    time.sleep(0.05)
    with open(meshcut.__file__, "a") as file:
        file.write("# A later release.")
"""


@pytest.mark.parametrize("before", ["pass", "cache.get('key')"])
def test_a_process_whose_code_is_replaced_under_it_stores_nothing(tmp_path, before):
    (tmp_path / "package").mkdir()
    file = shutil.copy(meshcut.__file__, tmp_path / "package")

    def run(code):
        environment = os.environ | {"XDG_CACHE_HOME": str(tmp_path / "cache")}
        subprocess.run([sys.executable, "-c", PROGRAM + code, file], env=environment, check=True)

    run(f"{before}; upgrade(); cache.put('key', b'old')")
    assert not list(Path(tmp_path, "cache").rglob("trial/*"))
    run("assert cache.get('key') is None; cache.put('key', b'new'); assert cache.get('key') == b'new'")
