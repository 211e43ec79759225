"""The batches of evaluations: their protocol in a chosen order, and real runs whose data is stuck, broken or stale."""

import os
import random
import signal
from types import SimpleNamespace

import numpy as np
import pytest

from meshcut.backends.executable import Leaf
from meshcut.runtime.loader.ring import BatchRing
from meshcut.runtime.protocol.batch_hashes import BatchHashes
from meshcut.runtime.protocol.set_batches import MachineSets, MeshSets, SetOffer, place_in_sets
from meshcut.sharding import Mesh, Sharding
from tests.runtime.commands import JOB, eventually, train

LENGTHS, RANKS = {"a": 7, "b": 2}, (1, 0)
LEAF = Leaf("x", (2,), "int32", Sharding((Mesh.of({"data": 2}).sub_axes,)))
FUNCTIONS = ["evaluate/a", "evaluate/b"]
BUNDLE = SimpleNamespace(plan_hash="plan", functions=FUNCTIONS, evaluations=FUNCTIONS, batch_of=lambda _: (LEAF,))


def test_each_worker_gets_every_batch_in_order_and_a_new_generation_starts_again(tmp_path):
    draws = random.Random(0)
    with open(tmp_path / "feed", "w+b") as file:
        (ring := BatchRing(file.fileno(), BUNDLE, RANKS, 2, is_for_sets=True)).depth = 4
        for _ in range(3):
            machine, leader, asked, got = MachineSets(RANKS), MeshSets(1), [], [[], []]
            machine.lengths = LENGTHS
            for turn in draws.choices([0, 1, "loader", "leader", "new loader"], [3, 9, 8, 8, 1], k=600):
                if numbers := machine.request(0):
                    asked += range(numbers[0], numbers[1] + 1)
                if turn == "new loader":
                    asked.clear()
                    machine.loader_replaced()
                elif turn == "loader" and asked:
                    name, within = place_in_sets((number := asked.pop(0)) - 1, LENGTHS)
                    taker = f"evaluate/{name}" + "//2" * (number % 3 == 0)
                    ring.write(number, taker, (LEAF,), {"x": np.int32([within, -within])})
                    machine.deliver(0, number, BatchHashes({}))
                elif turn == "leader":
                    leader.hear("a", machine.offer(0, 6))
                    leader.extend(str)
                    machine.set_grant(leader.grant)
                elif turn in RANKS:
                    if (used := len(got[turn])) < leader.grant.last:
                        function = f"evaluate/{place_in_sets(used, LENGTHS)[0]}"
                        got[turn].append(ring.reader(turn).read(used + 1, function, lambda _: BUNDLE)[0].item())
                    machine.want(0, turn, len(got[turn]), (used // 9 + 1) * 9, ring.depth)
            wanted = [*range(7), *range(2)] * 20
            assert got[0] == wanted[: len(got[0])] and got[1] == [-each for each in wanted[: len(got[1])]]
            assert 18 < len(got[0]) <= len(got[1]) + ring.depth and len(got[1]) <= len(got[0]) + ring.depth


def test_no_batch_is_granted_on_which_machines_differ():
    leader = MeshSets(2)
    for agent, values in {"a": (5, 6), "b": (5, 7)}.items():
        hashes = [BatchHashes({(("eval_batch", "x"), 0): value}) for value in values]
        leader.hear(agent, SetOffer({1: ("batch 0", hashes[0]), 2: ("batch 1", hashes[1])}))
        leader.extend(str)
    assert leader.grant.last == 1 and 'the leaf "x" of batch 1 has other values on a than on b' in leader.dispute


def test_each_late_batch_of_a_step_that_is_owed_gets_the_whole_patience():
    (leader := MeshSets(1)).hear("a", SetOffer({}, stuck_step=7))
    assert not any(leader.give_up_if_stuck(7, now, patience_s=60) for now in (100, 159))
    leader.hear("a", SetOffer({1: ("batch 0", BatchHashes({}))}, stuck_step=7))
    assert leader.extend(str) and not any(leader.give_up_if_stuck(7, now, patience_s=60) for now in (160, 219))
    assert leader.give_up_if_stuck(7, 220, patience_s=60) and leader.grant.is_final


def test_a_batch_is_given_up_at_the_third_death_of_a_loader_in_a_row():
    (machine := MachineSets((0,))).lengths = LENGTHS
    machine.want(0, 0, 0, 9, 4)
    for _ in range(2):
        machine.loader_died("it died")
    machine.deliver(0, 1, BatchHashes({}))
    machine.want(0, 0, 1, 9, 4)
    for _ in range(3):
        assert machine.due_error is None
        machine.loader_died("it died")
    assert machine.due_error == 'cannot make batch 1 of the evaluation "a": it died'


def train_with(tmp_path, trouble: str, *flags, steps: int = 8):
    settings = "--set", f"trouble={trouble}", "--set", f"marks={tmp_path}", "--eval-every", 4, "--commit-every", 100
    return train(
        tmp_path / "run", *settings, *flags, job=JOB.with_name("troubled_sets_job.py"), mesh="data=2", steps=steps
    )


@pytest.mark.processes
@pytest.mark.parametrize(("trouble", "text"), [("raises", "no such file"), ("crashes", "keeps dying")])
def test_a_batch_that_cannot_be_made_ends_the_run_after_the_steps_before(tmp_path, trouble, text):
    with train_with(tmp_path, trouble) as run:
        assert 'batch 2 of the evaluation "valid"' in (message := run.refusal(exit_code=1)) and text in message
        assert [event["step"] for event in run.events("commit")] == [3]


@pytest.mark.processes
def test_the_same_loader_and_worker_start_an_evaluation_again_in_a_new_generation(tmp_path):
    with train_with(tmp_path, "blocks_once", "--stall-limit", 3000) as run:
        eventually((tmp_path / "blocked").exists)
        os.kill(run.pid("worker_started", rank=1), signal.SIGKILL)
        run.await_event("failure")
        (tmp_path / "released").touch()
        run.result()
        assert [event["metrics"]["valid/total"] for event in run.events("eval")] == [20, 20]
        made = (tmp_path / "made").read_text().splitlines()[-13:]
        assert [int(line.split()[1]) for line in made[-10:]] == [*range(5)] * 2
        assert len({line.split()[0] for line in made}) == 1
        assert len({event["pid"] for event in run.events("worker_started") if event["rank"] == 0}) == 1


@pytest.mark.processes
def test_a_stuck_loader_is_replaced_during_an_evaluation(tmp_path):
    with train_with(tmp_path, "blocks_once", "--stall-limit", 7) as run:
        run.result()
        assert [event["metrics"]["valid/total"] for event in run.events("eval")] == [20, 20] and not run.events("abort")


@pytest.mark.processes
def test_a_stop_gives_up_an_evaluation_whose_batch_is_stuck(tmp_path):
    with train_with(tmp_path, "blocks_once", "--stall-limit", 3000, steps=1000) as run:
        run.await_event("slow")
        run.process.terminate()
        assert run.result(exit_code=128 + signal.SIGTERM)["committed_step"] == run.events("step")[-1]["step"] == 3
        assert not run.events("eval")
    with train_with(tmp_path, "blocks_once") as run:
        run.result()
        assert [event["step"] for event in run.events("eval")] == [4, 8]
