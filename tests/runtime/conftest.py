"""Fixtures for the tests that train tests/runtime/job.py."""

import pytest

from tests.runtime.commands import train


@pytest.fixture(scope="session")
def undisturbed(tmp_path_factory) -> dict:
    """The result of the test job when nothing goes wrong."""
    with train(tmp_path_factory.mktemp("undisturbed")) as run:
        return run.result()


@pytest.fixture
def hurry(tmp_path):
    """Touch it, and a run that was started with `slowly` goes to its end at full speed."""
    return tmp_path / "hurry"


@pytest.fixture
def slowly(hurry) -> tuple:
    return "--set", f"hurry={hurry}", "--commit-every", 3
