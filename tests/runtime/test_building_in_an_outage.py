"""A loader or a rechecker that starts while the corpus's store is away waits for it."""

import pytest

from meshcut.errors import BadInput
from meshcut.runtime.config import JobSource
from meshcut.runtime.loader.batch_loader import build_job

JOB = """
import errno, pathlib, meshcut
from meshcut.storage.cloud import client

def build(mesh, error, code):
    if not (mark := pathlib.Path(__file__).with_name("tried")).exists():
        mark.touch()
        try:
            raise getattr(client, error)(getattr(errno, code), "no")
        except OSError:
            raise meshcut.BadInput("Cannot list the corpus.") from None
    return meshcut.Job(mesh, int, int, int)
"""


@pytest.fixture
def build(tmp_path):
    pytest.importorskip("obstore")
    (path := tmp_path / "outage_job.py").write_text(JOB)
    return lambda **settings: build_job(JobSource(str(path), settings, {"data": 1}), None, None)


def test_an_outage_is_waited_for(build):
    assert build(error="Outage", code="EHOSTUNREACH").batch(3) == 3


def test_a_refusal_is_not(build):
    with pytest.raises(BadInput, match="Cannot list"):
        build(error="Refusal", code="EKEYREJECTED")
