import pytest


@pytest.fixture(autouse=True)
def in_its_own_folder(tmp_path, monkeypatch):
    """The working directory is part of a project."""
    monkeypatch.chdir(tmp_path)
