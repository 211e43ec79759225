"""The open bugs of the project's copy."""

import pytest

from tests.project.support import JOB, submitted, write
from tests.runtime.commands import eventually, train

pytestmark = pytest.mark.processes

PROGRAM = """
program = subprocess.Popen("read go && cat rate", shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
late = lambda: int(program.communicate(b"go\\n")[0])
"""


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The kernel does not name another process.")
def test_an_edit_does_not_reach_a_program_that_is_already_running(tmp_path):
    write(tmp_path, {"rate": "1"})
    start = submitted(tmp_path, PROGRAM)
    write(tmp_path, {"rate": "100"})
    if start() != 4:
        pytest.fail("the edit was trained")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The kernel names only the link's target.")
def test_an_edit_does_not_reach_compiled_code_through_a_new_link(tmp_path):
    write(tmp_path, {"rate": "1", "other": "100"})
    start = submitted(tmp_path, "import ctypes; late = lambda: int(os.read(ctypes.CDLL(None).open(b'rate', 0), 9))")
    (tmp_path / "rate").unlink()
    (tmp_path / "rate").symlink_to("other")
    if start() != 4:
        pytest.fail("the edit was trained")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="A look finds only what the build has read.")
def test_a_renamed_module_that_the_job_looks_for_is_found(tmp_path):
    write(tmp_path, {"overrides.py": "ROW = 1"})
    start = submitted(tmp_path, "late = lambda: __import__('overrides').ROW if os.path.exists('overrides.py') else 9")
    (tmp_path / "overrides.py").rename(tmp_path / "old.py")
    if start() != 4:
        pytest.fail("the default was trained")


STRANGER = """
def late():
    os.system("touch asked; until [ -e answered ]; do sleep 0.02; done")
    return 1
"""


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The kernel does not name another process.")
def test_a_strangers_read_of_a_changed_file_refuses_nothing(tmp_path):
    write(tmp_path, {"job.py": JOB.format(folder=str(tmp_path), text=STRANGER), "server.db": "1"})
    with train(tmp_path / "run", job=tmp_path / "job.py", mesh="d=1", steps=4, prefix=("env", "-C", tmp_path)) as run:
        run.await_event("step")
        write(tmp_path, {"server.db": "2"})
        write(tmp_path, {"edited": ""})
        eventually((tmp_path / "asked").exists)
        (tmp_path / "server.db").read_text()
        write(tmp_path, {"answered": ""})
        run.result()
        if "server.db has changed" in run.errors:
            pytest.fail("the batch was refused")
