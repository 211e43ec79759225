"""`meshcut train` with data that differs between machines, between a step and its replay, or at a resume."""

import contextlib
import os
import resource
import signal

import numpy as np
import pytest

from meshcut.rpc import Address, Secret
from tests.runtime.commands import Command, eventually, files_of, train
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes

JOB = """
import os, pathlib, time
import jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P
from meshcut.data import Rows, TokenFiles

folder = pathlib.Path(os.environ["DATA"])

def noted(n, row):
    with open(folder / "log", "a+") as log:
        log.write(f"{n} {row} {os.getpid()}\\n")
    (folder / "log").read_text()

def build(mesh, kind="array", rule="data", waits_at="", shift="0", evaluates=""):
    table, generator = None if "file" in kind else np.load(folder / "table.npy"), np.random.default_rng(0)
    tokens = TokenFiles(folder / "tokens*.npy", 4, 2) if kind == "tokens" else None
    make = {
        "array": lambda n: table[n],
        "rows": lambda n: Rows((4,), "int32", table[n].__getitem__),
        "tokens": lambda n: Rows((4,), "int32", lambda row: tokens(n)["inputs"][row, 0]),
        "file_a_row": lambda n: Rows((4,), "int32", lambda row: int((folder / f"row{4 * n + row}").read_text())),
        "no_file": lambda n: Rows((4,), "int32", lambda row: (n, row, folder.name) == (3, 2, "stale")),
        "by_setting": lambda n: table[n] + (n == 1) * int(os.environ.get("SHIFT", shift)),
        "noted": lambda n: Rows((4,), "int32", lambda row: noted(n, row) or table[n, row]),
        "vouched": lambda n: Rows((4,), "int32", lambda row: noted(n, row) or 0, same_everywhere=True),
        "generator": lambda n: generator.integers(0, 1000, 4),
        "rounds": lambda n: table[n] + np.float32(1e-6 * ("PJRT_NPROC" in os.environ)),
        "exp": lambda n: np.exp(np.linspace(0, 1, 4096, dtype=np.float32)),
        "by_process": lambda n: table[n] + os.getpid(),
        "by_mesh": lambda n: table[n] + mesh["data"],
    }[kind]

    def batch(n):
        if str(n) == waits_at and not (folder / "go").exists():
            (folder / "loader").write_text(str(os.getpid()))
            time.sleep(3600)
        return {"x": make(n)}

    step = lambda total, batch: (3 * total + batch["x"].sum(), {})
    sets = {"valid": meshcut.Evaluation(lambda _, batch: batch["x"].sum(), {"x": table}, 2)} if evaluates else {}
    return meshcut.Job(mesh, lambda key: jnp.float32(0), batch, step, {}, {"x": P(rule or None)}, evaluations=sets)
"""


def write_data(folder, changed=np.s_[:0]):
    folder.mkdir(exist_ok=True)
    table = np.zeros((8, 4), np.int32)
    table[changed] = 1
    np.save(folder / "table.npy", table)
    np.save(folder / "tokens.npy", np.concatenate([np.arange(5000), table.ravel(), np.arange(5000)]))
    for row, value in enumerate(table.flat):
        (folder / f"row{row}").write_text(str(value))
    return folder


@pytest.fixture
def start(tmp_path, monkeypatch):
    """Starts a command on the data in `tmp_path / "data"`. Keywords become settings."""
    (tmp_path / "job.py").write_text(JOB)
    monkeypatch.setenv("DATA", str(write_data(tmp_path / "data")))
    with contextlib.ExitStack() as stack:

        def start(*flags, steps=6, mesh="data=2", **settings) -> Command:
            sets = [f"--set={key}={value}" for key, value in settings.items()]
            command = train(tmp_path / "run", *flags, *sets, job=tmp_path / "job.py", mesh=mesh, steps=steps)
            return stack.enter_context(command)

        yield start


@contextlib.contextmanager
def second_machine(tmp_path, data, *variables):
    """Runs an agent that reads `data`, and yields the flags of the command that it is to join."""
    Secret.generate().write(tmp_path / "secret")
    address = Address(port=free_ports(1))
    shared, own = ("--secret-file", tmp_path / "secret", "--workers", 1), ("env", f"DATA={data}", *variables)
    with Command("agent", "--coordinators", address, "--machine=b", *shared, run_dir=tmp_path / "run", prefix=own):
        yield "--listen", address, "--machine=a", *shared


@pytest.mark.parametrize(
    ("kind", "rule", "what", "committed"),
    [
        ("rows", "", 'the leaf "x" of batch(3)', [3]),
        ("array", "data", 'the leaf "x" of batch(3)', [3]),
        ("tokens", "data", "the corpus", []),
        ("rows", "data", 'the leaf "x" of batch(3)', [3]),
        ("file_a_row", "data", 'the leaf "x" of batch(3)', [3]),
        ("no_file", "data", 'the leaf "x" of batch(3)', [3]),
    ],
    ids=[
        "a block that both hold",
        "rows that one holds",
        "a token that no batch has yet",
        "lazy rows that one holds",
        "a file that one opens",
        "rows from no file",
    ],
)
def test_a_machine_with_a_stale_file_ends_the_run_after_the_steps_before(tmp_path, start, kind, rule, what, committed):
    with second_machine(tmp_path, write_data(tmp_path / "stale", changed=np.s_[3, 2])) as flags:
        run = start(*flags, "--commit-every=100", kind=kind, rule=rule)
        assert f"{what} has other values on a than on b" in run.refusal(exit_code=1)
    assert [event["step"] for event in run.events("commit")] == committed
    assert len(run.events("step")) == max(committed, default=0) and run.events("abort")


def test_an_evaluation_does_not_mix_the_machines_files(tmp_path, start):
    with second_machine(tmp_path, write_data(tmp_path / "stale", changed=np.s_[7, 2])) as flags:
        run = start(*flags, "--commit-every=100", "--eval-every=3", steps=3, evaluates="yes")
        assert 'batch 3 of the evaluation "valid" has other values on a than on b' in run.refusal(exit_code=1)
    assert [event["step"] for event in run.events("commit")] == [2] and not run.events("eval")


def test_a_new_loader_leaves_out_a_file_that_was_added_during_the_run(tmp_path, start):
    run, data = start(kind="tokens", waits_at=3), tmp_path / "data"
    eventually(lambda: (data / "loader").exists() and (data / "loader").read_text())
    np.save(data / "tokens2.npy", np.arange(5000))
    (data / "go").touch()
    os.kill(int((data / "loader").read_text()), signal.SIGKILL)
    run.result()
    assert not run.events("failure")


def test_machines_whose_numpy_rounds_differently_train_together(tmp_path, start):
    features = np._core._multiarray_umath
    if not features.__cpu_features__.get("AVX2"):
        pytest.skip("NumPy has only one kernel for this processor")
    older = "NPY_DISABLE_CPU_FEATURES=" + " ".join(filter(features.__cpu_features__.get, features.__cpu_dispatch__))
    with second_machine(tmp_path, tmp_path / "data", older) as flags:
        (run := start(*flags, steps=3, kind="exp")).result()
    assert ["only some machines" in event["reason"] for event in run.events("failure")] == [True]
    (resumed := start(steps=5, kind="exp")).result()  # The newer machine alone, which rechecks the earlier batches.
    assert len(resumed.events("failure")) == 1


@pytest.mark.parametrize("kind", ["array", "rows"])
def test_a_resume_on_another_mesh_notices_one_value_that_changed_after_the_first_batch(tmp_path, start, kind):
    start(steps=3, kind=kind).result()
    write_data(tmp_path / "data", changed=np.s_[2:, 3])
    before = files_of(tmp_path / "run")
    message = start("--allow-change=mesh", mesh="data=3", kind=kind).refusal()
    assert 'data: the leaf "x" of batch(2) has other values' in message and files_of(tmp_path / "run") == before
    write_data(tmp_path / "data")
    start("--allow-change=mesh", mesh="data=3", kind=kind).result()


def test_a_resume_notices_a_change_anywhere_in_the_corpus_unless_that_is_allowed(tmp_path, start):
    start(steps=2, kind="tokens").result()
    write_data(tmp_path / "data", changed=np.s_[7, 3])
    assert "data: the corpus has other values" in start(kind="tokens").refusal()
    start("--allow-change=data", kind="tokens").result()


def test_the_chain_spans_commands_and_meshes_and_begins_again_where_the_data_may_change(start):
    start(steps=2, kind="by_setting").result()
    start("--allow-change=mesh", steps=3, mesh="data=1", kind="by_setting").result()
    assert "batch(1), which step 2 trained on" in start(steps=3, mesh="data=1", kind="by_setting", shift=1).refusal(1)
    start("--allow-change=data", steps=4, mesh="data=1", kind="by_setting", shift=1).result()
    start(mesh="data=1", kind="by_setting", shift=2).result()


def test_files_that_differ_in_what_no_batch_has_used_end_no_run(tmp_path, start):
    with second_machine(tmp_path, write_data(tmp_path / "other", changed=np.s_[7])) as flags:
        run = start(*flags, steps=3, kind="noted")
        assert run.result()["committed_step"] == 3 and not run.events("abort")
    write_data(tmp_path / "data", changed=np.s_[3:])
    assert start(kind="noted").result()["committed_step"] == 6


def test_a_machine_loads_only_its_rows_if_they_are_the_same_everywhere(tmp_path, start):
    with second_machine(tmp_path, write_data(tmp_path / "copy")) as flags:
        start(*flags, steps=3, kind="vouched").result()
    assert len({line.split()[1] for line in (tmp_path / "copy/log").read_text().splitlines() if line[0] == "2"}) == 2


@pytest.mark.parametrize(("kind", "mesh"), [("rounds", "data=2"), ("by_mesh", "data=1")])
def test_a_resume_is_not_refused_for_the_commands_own_rounding_or_for_what_the_mesh_changes(start, kind, mesh):
    start(steps=2, kind=kind).result()
    assert start("--allow-change=mesh", mesh=mesh, kind=kind).result()["committed_step"] == 6


@pytest.mark.parametrize(("victim", "changed"), [(None, np.s_[4:]), ("coordinator_started", np.s_[2])])
def test_a_new_loader_must_make_the_batches_that_the_old_one_made(tmp_path, start, victim, changed):
    """If the coordinator is lost too, the steps are replayed, and only the agent remembers their first time."""
    (tmp_path / ".meshcutignore").write_text("data/")
    run = start("--commit-every=100", "--memory=3MB", kind="rows", waits_at=5)  # That leaves no room for slots.
    eventually(lambda: len(run.events("step")) == 5 and (tmp_path / "data/loader").exists())
    write_data(tmp_path / "data", changed)
    (tmp_path / "data/go").touch()
    if victim:
        os.kill(run.pid(victim), signal.SIGKILL)
        run.await_event("resume")
    os.kill(int((tmp_path / "data/loader").read_text()), signal.SIGKILL)
    committed = 2 if victim else 5
    assert f'the leaf "x" of batch({2 if victim else 4}) has other values' in run.refusal(exit_code=1)
    assert run.events("commit")[-1]["step"] == committed


def test_a_batch_that_draws_from_one_generator_is_refused(start):
    assert "Two calls of batch(0) gave different values" in start(kind="generator").refusal()


def test_a_loader_must_build_the_job_that_the_step_was_traced_from(start):
    """A vocabulary in the order of a set is another in each process, so the step's constants would not fit a batch."""
    run = start(kind="by_process")
    assert "batch(0) has other values than when the command started" in run.refusal(exit_code=1)
    assert not run.events("step")


def test_a_command_that_holds_thousands_of_files_can_train(tmp_path):
    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 2048:
        pytest.skip("the hard limit on open files is too low")
    script = 'ulimit -Sn 2048; for n in {3..1100}; do eval "exec $n</dev/null"; done; exec "$@"'
    with train(tmp_path, steps=2, prefix=("bash", "-c", script, "-")) as run:
        assert run.result()["committed_step"] == 2
