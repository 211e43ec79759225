"""The open bugs of the project's copy."""

import pytest

from tests.project.support import submitted, write

pytestmark = pytest.mark.processes


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Compiled code is watched only during the build.")
def test_an_edit_does_not_reach_compiled_code_in_a_late_batch(tmp_path):
    write(tmp_path, {"rate": "1"})
    text = "import ctypes; late = lambda: int(os.read(ctypes.CDLL(None).open(b'rate', 0), 9))"
    start = submitted(tmp_path, text)
    write(tmp_path, {"rate": "100"})
    if start() != 4:
        pytest.fail("the edit was trained")
