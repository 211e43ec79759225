"""Real runs of a job with a Feed, through every command. tests/data tries many more histories without processes."""

import contextlib
import json
import random
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

import meshcut
from meshcut.data import Examples, Feed
from meshcut.rpc import Secret
from tests.runtime import feed_job
from tests.runtime.commands import Command, eventually, files_of, train
from tests.runtime.test_other_data import second_machine
from tests.support.feeds import Run
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes

JOB = Path(feed_job.__file__)
PLAIN = '{"0": [1, 4, 8]}'


@pytest.fixture(autouse=True)
def tokens(tmp_path, monkeypatch):
    np.save(tmp_path / "tokens.npy", np.arange(50_000) % 20_000)
    monkeypatch.setenv("TOKENS", str(tmp_path / "tokens.npy"))


def start(run_dir, steps, *flags, stages=PLAIN, workers=1) -> Command:
    return train(run_dir, f"--set=stages={stages}", *flags, job=JOB, mesh=f"data={workers}", steps=steps)


def inputs_of(command: Command) -> dict[int, list]:
    """Returns the rows of each step. One that was repeated must have had the same ones."""
    seen = {}
    with command as run:
        run.result()
        for event in run.events("step"):
            assert seen.setdefault(event["step"], event["metrics"]["inputs"]) == event["metrics"]["inputs"]
    return seen


def undisturbed(stages: str, steps: int, seed: int = 0) -> dict[int, list]:
    batches = Run(seed).train(lambda: feed_job.feed(stages), steps).batches
    return {number: batch["inputs"].tolist() for number, batch in enumerate(batches, 1)}


def kill_during(run: Command, step: int, victim: str) -> None:
    eventually(lambda: any(event["step"] >= step for event in run.events("step")) or run.process.poll() is not None)

    def has_killed() -> bool:
        assert run.process.poll() is None, run.errors
        with contextlib.suppress(psutil.NoSuchProcess):  # A change of shapes replaces the workers.
            return any(not each.kill() for each in run.family() if each.pid == run.pid(victim))
        return False

    eventually(has_killed)


@pytest.mark.parametrize("seed", range(4))
def test_a_history_of_commands_and_faults_equals_one_undisturbed_run(seed, tmp_path):
    def settings():
        return [draws.choice([0.5, 1, 3]), draws.choice([4, 8]), draws.choice([4, 8])]

    draws, run_dir, step, seen = random.Random(seed), tmp_path / "run", 0, {}
    stages = written = {0: settings()}
    for number, change in enumerate(["start", *draws.sample(["fork", "by hand", "scheduled"], 3)]):
        flags = [f"--seed={seed}", "--commit-every=25", "--allow-change=mesh"]
        if change == "scheduled":
            added = {step + draws.randint(0, 30): settings()}
            stages, written = stages | added, written | added
        elif change != "start":
            written = {0: settings()}
            stages = stages | {step: written[0]}
            flags += ["--allow-change=mesh,program,data"] if change == "by hand" else ["--fork-from", run_dir]
            run_dir = tmp_path / f"fork{number}" if change == "fork" else run_dir
        (gate := tmp_path / "gate").write_text(str(step + 60))
        run = start(run_dir, step + 120, *flags, stages=json.dumps(written), workers=draws.choice([1, 2]))
        kill_during(run, step + draws.randint(1, 50), draws.choice(["worker_started", "coordinator_started"]))
        gate.unlink()
        seen, step = seen | inputs_of(run), step + 120
    expected = undisturbed(json.dumps(stages), step, seed)
    assert len(seen) > 0.9 * step and step in seen and seen.items() <= expected.items()


def test_two_machines_take_over_the_lanes_of_one_and_give_them_back(tmp_path):
    inputs_of(start(tmp_path / "run", 40, workers=2))
    with second_machine(tmp_path, tmp_path) as flags:
        inputs_of(start(tmp_path / "run", 80, *flags, workers=2))
    assert inputs_of(start(tmp_path / "run", 100, workers=2)) == undisturbed(PLAIN, 100)


def test_a_run_that_shrinks_grows_and_loses_its_loaders_keeps_its_batches(tmp_path):
    Secret.generate().write(tmp_path / "secret")
    run_dir, address = tmp_path / "run", f"127.0.0.1:{free_ports(1)}"
    shared = "--coordinators", address, "--secret-file", tmp_path / "secret"

    def agent(name):
        return Command("agent", *shared, "--workers=1", f"--machine={name}", run_dir=run_dir)

    def go_on(workers):
        """Waits for 100 more steps on a mesh, which is more than the loaders have made ahead."""
        eventually(lambda: [2, *(event["mesh"]["data"] for event in run.events("resized"))][-1] == workers)
        began_at = time.time()
        eventually(lambda: len(run.events("step", began_at)) > 100 or run.process.poll())

    flags = "--listen", address, "--workers=0", "--min-workers=1", "--shrink-after=0", "--commit-every=7"
    with start(run_dir, 100_000, *shared, *flags, workers=2) as run, agent("a") as staying:
        with agent("b"):
            go_on(2)
        go_on(1)
        workers = {event["pid"] for event in run.events("worker_started")}
        for process in staying.family():  # These are the loader and any standby worker.
            if process.pid not in workers and process.ppid() != staying.process.pid and not process.children():
                process.kill()
        go_on(1)
        with agent("b"):
            go_on(2)
            run.process.terminate()
            run.result(143)
        expected = undisturbed(PLAIN, max(event["step"] for event in run.events("step")))
        assert all(event["metrics"]["inputs"] == expected[event["step"]] for event in run.events("step"))


def test_a_changed_source_is_refused_then_placed_and_its_steps_can_be_replayed_and_evaluated(tmp_path):
    run_dir, other = tmp_path / "run", "--set=first=500000"
    inputs_of(start(run_dir, 10, "--keep=0"))
    before = files_of(run_dir)
    with start(run_dir, 20, other, "--allow-change=data") as run:
        assert 'The source "code" has other records' in run.refusal() and files_of(run_dir) == before
    for steps in (15, 20):
        seen = inputs_of(start(run_dir, steps, other, "--place=code=start"))
    tokens = [token for step in range(11, 21) for row in seen[step] for token in row]
    assert len(set(tokens)) == len(tokens) and min(tokens) == 10 * 2 * 8
    for command in (("replay", "--step=15"), ("replay", "--step=10"), ("eval",)):
        with Command(*command, JOB, "--json", run_dir=run_dir) as run:
            run.result()


def test_a_fork_carries_out_an_answer_that_its_parent_was_given_too(tmp_path):
    parent = inputs_of(start(tmp_path / "parent", 3, "--place=web=start"))
    fork = inputs_of(start(tmp_path / "fork", 4, "--fork-from", tmp_path / "parent", "--place=web=start"))
    assert min(fork[4]) == min(parent[1]) == list(range(8))


def test_open_and_train_take_turns_on_a_feed(tmp_path):
    def job():
        return feed_job.build({"data": 2}, PLAIN)

    meshcut.train(job(), steps=30, run_dir=tmp_path / "run")
    expected = undisturbed(PLAIN, 50)
    with meshcut.open(job(), run_dir=tmp_path / "run") as run:
        assert [run.step()["inputs"].tolist() for _ in range(5)] == [expected[step] for step in range(31, 36)]
    assert inputs_of(start(tmp_path / "run", 50, workers=2)) == expected


def test_check_takes_a_feed_through_a_change_of_shapes_that_is_too_far_off_to_read_up_to():
    assert meshcut.check(feed_job.build({"data": 2}, '{"0": [1, 4, 8], "1000000000": [1, 8, 4]}')).passed


def test_check_gives_eager_pytorch_the_same_batches_after_a_change_of_shapes():
    torch = pytest.importorskip("torch")
    import meshcut.torch

    def make():
        model = torch.nn.Linear(1, 1)
        return model, torch.optim.SGD(model.parameters(), lr=0.1)

    feed = feed_job.feed('{"0": [1, 4, 8], "500": [1, 8, 4]}')
    assert meshcut.check(meshcut.torch.job({"data": 2}, make, lambda *given: {"x": given[2]["inputs"]}, feed)).passed


def test_a_fork_after_given_batches_goes_on_as_a_resume_does(tmp_path):
    source = Examples(np.arange(100, dtype=np.int32), 4)
    job = meshcut.Job({"data": 1}, lambda key: 0, source, lambda total, x: (total + x.sum(), {"first": x[0]}))
    with meshcut.open(job, run_dir=tmp_path / "run") as run:
        run.step()
        for n in range(1, 4):
            run.step(np.asarray(source(n)))
    with meshcut.open(job, run_dir=tmp_path / "fork", fork_from=tmp_path / "run") as run:
        assert run.step()["first"] == 4
    with meshcut.open(job, run_dir=tmp_path / "run") as run:
        assert run.step()["first"] == 4


def test_a_pytorch_job_goes_on_in_its_feed_with_other_weights(tmp_path):
    torch = pytest.importorskip("torch")
    import meshcut.torch

    def make():
        model = torch.nn.Linear(1, 1)
        return model, torch.optim.SGD(model.parameters(), lr=0.1)

    seen = {}
    for steps, stages in ((20, PLAIN), (30, '{"0": [3, 4, 8]}')):
        job = meshcut.torch.job({"data": 2}, make, lambda *given: {"inputs": given[2]["inputs"]}, feed_job.feed(stages))
        events = []
        meshcut.train(job, steps=steps, run_dir=tmp_path / "run", allow_changes={"data"}, observers=[events.append])
        seen |= {x["step"]: np.asarray(x["metrics"]["inputs"]).tolist() for x in events if x["event"] == "step"}
    assert seen == undisturbed('{"0": [1, 4, 8], "20": [3, 4, 8]}', 30)


def test_a_fault_in_the_data_ends_the_run_at_once_with_its_steps_committed(tmp_path):
    events, feed = [], Feed([[1, 2]] * 600 + [[3]] * 2, batch_size=2)
    job = meshcut.Job({"data": 1}, lambda key: 0, feed, lambda total, x: (total + x.sum(), {}))
    with pytest.raises(meshcut.MeshcutError, match="Pad examples alike"):
        meshcut.train(job, steps=900, run_dir=tmp_path / "run", observers=[events.append])
    assert [event["cause"] for event in events if event["event"] == "failure"] == ["data"]
    assert [event["step"] for event in events if event["event"] == "commit"][-1] == 300


SLOW_STREAM = """
import itertools, os, time
import numpy as np, meshcut

def numbers(lane, lanes):
    for number in itertools.count():
        time.sleep(float(os.environ["PAUSE"]))
        yield np.int32(number)

def build(mesh):
    feed = meshcut.data.Feed(meshcut.data.Stream(numbers), batch_size=1)
    return meshcut.Job(mesh, lambda key: 0, feed, lambda total, x: (total + x[0], {"x": x[0]}))
"""


def test_a_loader_that_catches_up_with_a_stream_is_left_to_it(tmp_path):
    (job := tmp_path / "job.py").write_text(SLOW_STREAM)
    for steps, pause in ((200, 0), (202, 0.05)):
        options = {"job": job, "mesh": "data=1", "steps": steps, "prefix": ("env", f"PAUSE={pause}")}
        with train(tmp_path / "run", "--stall-limit=4", **options) as run:
            run.result()
            assert run.events("step")[-1]["metrics"]["x"] == steps - 1
            assert not run.events("slow") and not run.events("failure")
    assert any("reading through a stream" in event["reason"] for event in run.events("waiting"))
