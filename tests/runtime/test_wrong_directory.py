"""Agents and coordinators whose directory is not the run's, from the start or from the middle of the run."""

import contextlib
import shutil
import time
from pathlib import Path

import pytest

from meshcut import commits, rpc
from tests.runtime.commands import STEPS, Command, eventually, files_of, train
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes


def free_address() -> str:
    return f"127.0.0.1:{free_ports(1)}"


class Machines(contextlib.ExitStack):
    """Commands on loopback that each offer half of the mesh."""

    def __init__(self, root: Path, coordinators: int = 1) -> None:
        super().__init__()
        rpc.Secret.generate().write(root / "secret")
        self.addresses = [free_address() for _ in range(coordinators)]
        self.flags = "--coordinators", ",".join(self.addresses), "--secret-file", root / "secret", "--workers", 2

    def train(self, run_dir: Path, *flags, index: int = 0, **options) -> Command:
        return self.enter_context(train(run_dir, *self.flags, "--listen", self.addresses[index], *flags, **options))

    def agent(self, run_dir: Path) -> Command:
        return self.enter_context(Command("agent", *self.flags, run_dir=run_dir))


def point(link: Path, target: Path) -> None:
    (draft := link.with_suffix(".new")).symlink_to(target)
    draft.rename(link)


def assert_is_whole(run_dir: Path) -> None:
    with commits.read_saved(run_dir) as reader:
        reader.verify()


def test_a_machine_in_the_wrong_directory_is_refused_and_changes_nothing(tmp_path, slowly, hurry, undisturbed):
    with train(tmp_path / "other", "--seed", 1, "--commit-every", 3, steps=6) as other:
        other.result()
    with Machines(tmp_path, coordinators=2) as machines:
        run, _ = machines.train(tmp_path / "run", *slowly), machines.agent(tmp_path / "run")
        run.await_event("commit")
        with contextlib.suppress(shutil.Error):  # Files vanish meanwhile.
            shutil.copytree(tmp_path / "run", tmp_path / "copy")
        run.await_event("commit", time.time() + 1)
        before = files_of(tmp_path / "other"), files_of(tmp_path / "copy")
        wrong = {
            "belongs to another run": machines.agent(tmp_path / "other"),
            "is a copy": machines.agent(tmp_path / "copy"),
            "does not hold the run": machines.agent(tmp_path / "absent"),
            "Another of the --coordinators": machines.train(tmp_path / "absent", *slowly, index=1),
        }
        for reason, command in wrong.items():
            assert reason in command.refusal()
        assert (files_of(tmp_path / "other"), files_of(tmp_path / "copy")) == before
        assert not (tmp_path / "absent").exists()
        hurry.touch()
        assert run.result()["state_digest"] == undisturbed["state_digest"]


def test_an_exact_copy_is_refused_though_it_came_before_any_coordinator_led(tmp_path, undisturbed):
    with train(tmp_path / "run", steps=3) as earlier:
        earlier.result()
    before = files_of(shutil.copytree(tmp_path / "run", tmp_path / "copy"))
    with Machines(tmp_path, coordinators=2) as machines:
        # The command's own half of the mesh is too little to claim the lead, so the other agent is heard first.
        wrong, run = machines.agent(tmp_path / "copy"), machines.train(tmp_path / "run")
        assert "is a copy" in wrong.refusal()
        assert files_of(tmp_path / "copy") == before
        machines.agent(tmp_path / "run")
        assert run.result()["state_digest"] == undisturbed["state_digest"]
    assert_is_whole(tmp_path / "run")


def test_no_commit_is_reported_while_a_machine_saves_to_a_copy(tmp_path, slowly, hurry, undisturbed):
    point(link := tmp_path / "link", tmp_path / "run")
    with Machines(tmp_path) as machines:
        run = machines.train(tmp_path / "run", *slowly)
        run.await_event("leading")
        agent = machines.agent(link)
        run.await_event("commit")
        with contextlib.suppress(shutil.Error):
            shutil.copytree(tmp_path / "run", tmp_path / "copy")
        point(link, tmp_path / "copy")
        eventually(lambda: "is a copy" in agent.errors)
        assert_is_whole(tmp_path / "run")
        point(link, tmp_path / "run")
        hurry.touch()
        assert run.result()["state_digest"] == undisturbed["state_digest"]
        assert agent.wait() == 0


def test_a_leader_whose_directory_is_swapped_leaves_the_other_run_alone(tmp_path, slowly, hurry, undisturbed):
    with train(tmp_path / "other", "--seed", 1, "--commit-every", 3, "--keep", 0, steps=6) as other:
        other.result()
    (tmp_path / "run").mkdir()
    point(link := tmp_path / "link", tmp_path / "run")
    before = files_of(tmp_path / "other")
    with train(link, *slowly) as run:
        run.await_event("commit")
        point(link, tmp_path / "other")
        eventually(lambda: "belongs to another run" in run.errors)
        point(link, tmp_path / "run")
        hurry.touch()
        assert run.result()["state_digest"] == undisturbed["state_digest"]
    assert files_of(tmp_path / "other") == before


def test_an_agent_of_an_earlier_run_in_the_same_place_brings_nothing_of_it(tmp_path, slowly, undisturbed):
    with Machines(tmp_path) as machines:
        earlier, agent = machines.train(tmp_path / "run", *slowly), machines.agent(tmp_path / "run")
        earlier.await_event("commit")
        earlier.kill_all()
        eventually(lambda: earlier.events("abort"))
        (tmp_path / "run").rename(tmp_path / "earlier")
        result = machines.train(tmp_path / "run").result()
        assert (result["committed_step"], result["state_digest"]) == (STEPS, undisturbed["state_digest"])
        assert agent.wait() == 0
    assert_is_whole(tmp_path / "earlier")
