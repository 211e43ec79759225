"""Each mistake gets exit code 2 and a short message with the place and the remedy, and leaves nothing on disk."""

import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

JOB = Path(__file__).with_name("mistaken.py")
MESH = "--mesh data=2,model=2"


def line_of(mistake):
    (number,) = [n for n, line in enumerate(JOB.read_text().splitlines(), 1) if line.endswith(f"# {mistake}")]
    return f"mistaken.py:{number}"


IN_THE_JOB = {
    "unknown_axis": ('"modle"', "correct the name"),
    "repeated_axis": ('"w"', "at most once"),
    "long_sharding": ('"w" (f32[1024, 512])', "at most one entry"),
    "unmatched_rule": ('"^weights$"', "Correct or remove"),
    "bad_pattern": ("'w('", "Correct it"),
    "tuple_sharding": ('"w"', "PartitionSpec"),
    "rules_list": ("state_rules", "Write it like"),
    "step_not_function": ("`step`", "Make it a function"),
    "memory_text": ("memory_per_device", "bytes"),
    "rtol_text": ("`rtol`", "Give a number"),
    "numpy_init": (line_of("numpy_init"), "under jax.jit"),
    "returns_nothing": ("build()", "Return a meshcut.Job"),
    "function_in_state": ('"activation"', "Return only arrays"),
    "no_metrics": ("step returned", "Return a pair"),
    "swapped_results": ('"w"', "Return (new state, metrics)"),
    "changed_shape": ('"w" from f32[1024, 512] to f32[1023, 512]', "that init gives it"),
    "changed_dtype": ("to bf16[1024, 512]", "that init gives it"),
    "python_branch": (line_of("python_branch"), "under jax.jit"),
    "shape_error": (line_of("shape_error"), "under jax.jit"),
    "debug_print": (line_of("debug_print"), "as a metric"),
    "shard_map": (line_of("shard_map"), "whole arrays"),
    "callback": (line_of("callback"), "batch function"),
    "no_rule": ('"mystery"', "register a rule"),
    "constraint_axis": (line_of("constraint_axis"), "to the mesh"),
    "constraint_rank": (line_of("constraint_rank"), "at most one entry"),
    "own_collective": (line_of("own_collective"), "on one device"),
    "text_batch": ('"x"', "only arrays and numbers"),
    "text_array": ('"x"', "only arrays and numbers"),
    "failing_batch": (line_of("failing_batch"), "Correct"),
    "evaluate_alone": ("eval_batch", "Give it a function"),
}

GOOD = f"{JOB} --set mistake=none"
IN_THE_COMMAND = {
    f"plan missing.py {MESH}": ("missing.py", "Give the path"),
    f"plan empty.py {MESH}": ("empty.py", "Define build"),
    f"plan unfinished.py {MESH}": ("unfinished.py:1", "Correct"),
    f"plan {JOB} {MESH}": ("'mistake'", "--set name=value"),
    f"plan {GOOD} --set depth=3 {MESH}": ("'depth'", "--set name=value"),
    f"plan {JOB} --set mistake {MESH}": ('"mistake"', "Write it like"),
    f"plan {GOOD}": ("--mesh", "--devices 8"),
    f"plan {GOOD} {MESH} --devices 4": ("--mesh", "one of"),
    f"plan {GOOD} --devices 4,x": ("4,x", "64,128,256"),
    f"plan {GOOD} --devices 4,8 --program": ("only a table", "one number"),
    f"check {GOOD} --devices 4,8": ("only `meshcut plan`", "one number"),
    f"plan {GOOD} --devices 0": ("0 devices", "1 or more"),
    f"plan {GOOD} --mesh 4x2": ('"4x2"', "Write it like"),
    f"plan {GOOD} --mesh data=0": ("'data'", "1 or more"),
    f"plan {GOOD} --mesh data=2,data=2": ('"data"', "once"),
    f"plan {GOOD} --mesh data=4000000": ("4,000,000", "at most"),
    f"plan {GOOD} {MESH} --memory lots": ('"lots"', "32GB"),
    f"plan {GOOD} {MESH} --engine torch": ('"torch"', "native, jax"),
    f"plan {GOOD} {MESH} --plan empty.py": ("not a plan file", "--save"),
    f"plan {GOOD} {MESH} --links stopped.json": ("bytes_per_s", "docs/internals/planner.md"),
    f"plan {GOOD} {MESH} --links misspelt.json": ("betwen", "docs/internals/planner.md"),
    f"plan {GOOD} {MESH} --html nowhere/plan.html": ("nowhere/plan.html", "folder that exists"),
    f"train {GOOD} {MESH} --steps 2 --run-dir run --commit-every 0": ("--commit-every", "at least 1"),
    f"train {GOOD} {MESH} --steps 2 --run-dir empty.py": ("empty.py", "directory"),
    f"train {JOB} --set mistake=changed_shape {MESH} --steps 2 --run-dir run": ('"w"', "that init gives it"),
    "export nowhere out.safetensors": ("nowhere", "--run-dir"),
}
CASES = {f"plan {JOB} --set mistake={name} {MESH}": words for name, words in IN_THE_JOB.items()} | IN_THE_COMMAND
FILES = {
    "empty.py": "",
    "unfinished.py": "def build(mesh:\n",
    "stopped.json": '{"between": {"bytes_per_s": 0}}',
    "misspelt.json": '{"betwen": {}}',
}


def meshcut(command, folder):
    return subprocess.run(
        [sys.executable, "-B", "-m", "meshcut.cli", *command.split()], cwd=folder, capture_output=True, text=True
    )


@pytest.mark.parametrize("command", CASES, ids=lambda command: command.replace(str(JOB), "JOB"))
def test_a_mistake_gets_its_place_and_its_remedy(command, tmp_path):
    for name, text in FILES.items():
        (tmp_path / name).write_text(text)
    result = meshcut(command, tmp_path)
    place, remedy = CASES[command]
    assert result.returncode == 2, result.stderr
    assert place in result.stderr and remedy in result.stderr, result.stderr
    refusal = [line for line in result.stderr.splitlines() if " s so far: " not in line]  # A busy machine adds those.
    assert "Traceback" not in result.stderr and len(refusal) <= 12, result.stderr
    assert "tracing.py" not in result.stderr, result.stderr
    assert sorted(path.name for path in tmp_path.iterdir()) == sorted(FILES)


def test_the_job_is_sound_without_a_mistake_and_is_refused_under_a_small_cap(tmp_path):
    assert meshcut(f"plan {GOOD} {MESH}", tmp_path).returncode == 0
    refused = meshcut(f"train {GOOD} {MESH} --memory 1MB --steps 2 --run-dir run --json", tmp_path)
    assert (refused.returncode, refused.stdout.splitlines()[-1]) == (3, '{"fits": false}')
    assert not list(tmp_path.iterdir())


def test_more_devices_are_not_suggested_when_buffers_alone_exceed_the_cap(tmp_path):
    refused = meshcut(f"plan {GOOD} --mesh data=8,model=8 --memory 100kB", tmp_path)
    assert refused.returncode == 3
    assert "buffers alone" in refused.stderr and "devices" not in refused.stderr, refused.stderr


def test_the_version_is_the_projects(tmp_path):
    project = tomllib.loads((JOB.parents[2] / "pyproject.toml").read_text())["project"]
    assert meshcut("--version", tmp_path).stdout == f"meshcut {project['version']}\n"
