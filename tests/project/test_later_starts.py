"""A submitted job starts as it was planned, although its settings or the files that its flags name have gone."""

import json
import os

import msgspec
import pytest

from meshcut.deploy.mandate import Mandate, Planned
from meshcut.project.submitted import SubmittedCode
from tests.commits.support import meshcut, meshcut_json
from tests.project.support import JOB, submitted, write

pytestmark = pytest.mark.processes

LOOKS = """
import importlib.metadata
importlib.invalidate_caches(), list(importlib.metadata.distributions(path=[HERE]))
name = pathlib.Path(HERE, "{}")
looks = name.is_file(), os.path.exists(name), os.path.lexists(name), os.access(name, os.R_OK), name.stat().st_size == 1
RATE = int(name.read_text()) if all(looks) else 1000
late = lambda: RATE
"""


def test_a_renamed_settings_file_is_found_and_read(tmp_path):
    write(tmp_path, {"rate": "2"})
    start = submitted(tmp_path, LOOKS.format("rate"))
    (tmp_path / "rate").rename(tmp_path / "old-rate")
    assert start() == 2 * (1 + 1 + 1 + 2)


@pytest.mark.parametrize(
    ("name", "text", "gone", "refusal"),
    [
        ("rate", "RATE = int(open(HERE + '/rate').read()) if 'rate' in os.listdir(HERE) else 9", "rate", "lists its"),
        ("settings/rate", LOOKS.format("settings/rate"), "settings", "folder is missing"),
    ],
    ids=["a listing", "a folder"],
)
def test_a_look_that_would_miss_it_is_refused(tmp_path, name, text, gone, refusal):
    write(tmp_path, {name: "2"})
    start = submitted(tmp_path, text)
    (tmp_path / gone).rename(tmp_path / "old")
    assert refusal in start(exit_code=2)


def test_the_files_that_flags_name_are_those_of_the_submission(tmp_path):
    links = json.dumps({"between": {"bytes_per_s": 1e9}})
    write(tmp_path, {"job.py": JOB.format(folder=str(tmp_path), text=""), "edited": ""})
    write(tmp_path, {"links.json": links, "target.json": links})
    job = tmp_path / "job.py", "--mesh", "d=1", "--links", tmp_path / "links.json", "--target", tmp_path / "target.json"
    meshcut("plan", *job, "--save", plan := tmp_path / "my.plan")
    command, reply = ("train", *job, "--plan", plan, "--steps", 4, "--run-dir", tmp_path / "run"), tmp_path / "planned"
    meshcut(*command, "--dry-run", environment=os.environ | Mandate(code_path=str(reply)).offer())
    code = msgspec.msgpack.decode(reply.read_bytes(), type=Planned).code
    assert code.within(len(code.packed) + 2 * sum(map(len, code.named.values()))).named == code.named
    write(tmp_path, {"my.plan": "another plan", "links.json": "{"})
    (tmp_path / "target.json").unlink()
    meshcut(*command, environment=os.environ | code.offer() | Mandate(submission="mark").offer())
    assert meshcut_json("status", tmp_path / "run")["metrics"]["sum"] == 4


def test_named_files_that_would_crowd_out_the_project_stay_behind():
    assert SubmittedCode(b"code", named={b"plan": bytes(60)}).within(100) == SubmittedCode(b"code")
