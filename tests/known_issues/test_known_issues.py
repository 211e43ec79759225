"""Shows each bug under "Known issues" in the README. When one is fixed, give it a test beside its neighbours instead.

The scripts come from an independent review. Each exits with 1 while its bug exists, with 0 once it is fixed, and with 2
if its own set-up failed. Numbers such as P54 in them are those of journal/promises.md.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.fuzz.models.campaign import record_of, run_seed
from tests.fuzz.models.cases import Kind
from tests.runtime.commands import Command, eventually, train
from tests.support.campaigns import run_in_processes
from tests.support.needs import needs_checker, needs_slurm
from tests.support.without_compiler import PREFIX

SCRIPTS = sorted(Path(__file__).with_name("scripts").glob("[a-z]*.py"))
WITHOUT_TIMING = {"closed_over_table_falsely_refused", "tall_least_squares_falsely_refused"}
PATIENCE_S = 420


def marks_of(script: Path) -> list:
    text = script.read_text()
    needs = [needs_checker] * any(f"from _{name} import" in text for name in ("aborts", "security", "slurm"))
    needs += [needs_slurm] * ("from _slurm import" in text)
    return [*needs, pytest.mark.xfail(reason="a known issue", strict=script.stem in WITHOUT_TIMING)]


@pytest.mark.parametrize("script", [pytest.param(each, id=each.stem, marks=marks_of(each)) for each in SCRIPTS])
def test_the_bug_is_gone(script, tmp_path):
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        "XDG_CACHE_HOME": str(tmp_path),
        "MESHCUT_TRUST_NETWORK": "1",
    }
    with tempfile.TemporaryFile("w+") as output:
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
        process = subprocess.Popen([sys.executable, script], env=environment, start_new_session=True, **streams)
        try:
            process.wait(PATIENCE_S)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        output.seek(0)
        assert process.returncode == 0, output.read()


@pytest.mark.xfail(reason="a known issue", strict=False)
@pytest.mark.parametrize(("seed", "kind"), [(309042, Kind.FALSELY_REFUSED), (315001, Kind.RUNAWAY)])
def test_a_small_model_is_planned_soon_and_is_not_refused_if_it_fits(seed, kind):
    (result,) = run_in_processes(run_seed, [seed], 1, 200, 1)
    assert kind not in [outcome["kind"] for outcome in record_of(result)["outcomes"]]


def test_the_readme_lists_every_script():
    known_issues = (Path(__file__).parents[2] / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    assert [script.stem for script in SCRIPTS if f"`{script.stem}`" not in known_issues] == []


def patched_in_workers(folder: Path, module: str, patch: str) -> tuple[str, ...]:
    """Returns a command's prefix under which each worker runs `patch` among the names of one of Meshcut's modules."""
    (folder / "sitecustomize.py").write_text(
        "import os, sys\n"
        f"patch = lambda: {module!r} in sys.modules and exec({patch!r}, vars(sys.modules[{module!r}]))\n"
        "os.register_at_fork(after_in_child=patch)\n"
    )
    return "env", f"PYTHONPATH={os.pathsep.join([str(folder), *sys.path])}", *PREFIX


@pytest.mark.xfail(reason="a known issue", strict=False)
def test_the_doctor_finds_a_worker_whose_own_results_are_wrong(tmp_path):
    wrong = "lambda self, x, view=XlaDevice.view: (y := view(self, x)) + (self._rank == 1 and y.dtype == 'uint32')"
    prefix = patched_in_workers(tmp_path, "meshcut.backends.xla.device", f"XlaDevice.view = {wrong}")
    with Command("doctor", "--target", "h100", "--stand-in", "--json", run_dir=tmp_path / "run", prefix=prefix) as run:
        assert run.wait() == 1, run.errors


@pytest.mark.xfail(reason="a known issue", strict=False)
def test_a_long_operation_on_a_gpu_is_not_taken_for_a_hang(tmp_path):
    slow = "lambda self, name, x, call=Runner.call: time.sleep(12 * (name == 'step')) or call(self, name, x)"
    prefix = patched_in_workers(tmp_path, "meshcut.backends.xla.runner", f"import time; Runner.call = {slow}")
    with train(tmp_path / "run", "--target", "h100", "--stand-in", prefix=prefix, steps=1) as run:
        eventually(lambda: run.events("failure") or run.events("commit"))
        assert not run.events("failure")
