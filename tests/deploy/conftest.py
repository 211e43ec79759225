"""The launchers' tests train the runtime's job, for fewer steps."""

import pytest

from tests.deploy.support import STEPS
from tests.runtime.commands import train
from tests.runtime.conftest import hurry  # noqa: F401
from tests.support.sshd import TrialHosts


@pytest.fixture
def hosts(tmp_path):
    with TrialHosts(tmp_path / "hosts", "abcd") as hosts:
        hosts.start("abc")
        yield hosts


@pytest.fixture(scope="session")
def undisturbed(tmp_path_factory) -> dict:
    with train(tmp_path_factory.mktemp("undisturbed"), "--workers-per-machine", 2, steps=STEPS) as run:
        return run.result()


@pytest.fixture
def slowly(request, tmp_path, monkeypatch) -> tuple:
    """A step takes a second until `hurry` is touched. All machines share one compile cache, to spare the cores."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return "--set", f"hurry={request.getfixturevalue('hurry')}", "--set", "pace_s=1", "--env", "XDG_CACHE_HOME"
