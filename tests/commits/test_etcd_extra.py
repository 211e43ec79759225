"""Without the `etcd` extra, only the commands that use etcd fail, and they name the extra."""

import subprocess
import sys

import pytest

from tests.commits.support import small_schema, start_run
from tests.runtime.commands import JOB

WITHOUT_THE_EXTRA = """
import sys
sys.modules.update(dict.fromkeys(["etcd3gw", "google_crc32c", "google.protobuf"]))
from meshcut.cli import main
main()
"""


def meshcut(*arguments, cwd):
    command = [sys.executable, "-c", WITHOUT_THE_EXTRA, *map(str, arguments)]
    return subprocess.run(command, cwd=cwd, capture_output=True, text=True)


@pytest.mark.parametrize("arguments", [["--help"], ["status", "run"]])
def test_commands_work_without_the_extra(tmp_path, arguments):
    start_run(tmp_path / "run", small_schema())
    done = meshcut(*arguments, cwd=tmp_path)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize(
    "arguments",
    [["etcd", "data"], ["train", JOB, "--mesh", "data=1,model=1", "--steps", 1, "--run-dir", "run", "--etcd", "h:1"]],
    ids=["etcd", "train"],
)
def test_asking_for_etcd_names_the_extra_and_changes_nothing(tmp_path, arguments):
    done = meshcut(*arguments, cwd=tmp_path)
    assert done.returncode == 2 and "pip install 'meshcut[etcd]'" in done.stderr, done.stderr
    assert not list(tmp_path.iterdir())
