"""The simulator finds bugs that are put into the real code. Some are new; the others are those that it has found."""

import inspect
import re
import textwrap

import pytest

from meshcut.commits import CommitLog, CopyService, Retained, Shards
from meshcut.commits.log.files import FileLog
from meshcut.commits.shards.listing import Listing
from meshcut.commits.shards.reuse import ShardWriter
from meshcut.commits.store import FileStore
from meshcut.runtime.protocol import WorkerLease
from meshcut.runtime.protocol.agent.process_table import Child
from meshcut.runtime.protocol.agent.saves import MachineSaves
from meshcut.runtime.protocol.coordinator.assignments import Assignments
from meshcut.runtime.protocol.coordinator.commits import Commits
from meshcut.runtime.protocol.coordinator.gathering import Gathering
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.training import Training
from tests.simulation import coordinator, faults
from tests.simulation.copies import Copies, SimulatedPeers
from tests.simulation.oracle import Violation
from tests.simulation.schedules import (
    RECOVER_WITHIN_S,
    play_at_every_write,
    play_drain_seed,
    play_flags_seed,
    play_frozen_seed,
    play_seed,
    play_spares_seed,
)
from tests.simulation.test_scripted_faults import running
from tests.simulation.world import Setup, World

MOST_SEEDS = 2000
"""As many as CI plays."""

BUGS = {
    "a shard's directory is not synced": (
        (FileStore, "_sync_root", "self._disk.sync_directory(self._root)", "pass"),
        "durability",
    ),
    "a save is reported before it is copied": (
        (MachineSaves, "written", "progress.start.placement is None", "True"),
        "durability",
    ),
    "the latest commit is collected when its generation ends": (
        (Retained, "is_garbage", "save > self.latest", "save >= self.latest"),
        "progress: the run ended early: The commit of step .* is damaged",
    ),
    "a leader that was replaced writes on": (
        (CommitLog, "_append", "if winner.writer != self._writer and", "if False and"),
        "fencing",
    ),
    "a commit names the wrong shards": (
        (Commits, "write", "tuple(report.checksums[rank] for", "tuple(report.checksums[0] for"),
        "same bits",
    ),
    "a generation starts from its commit's state, but not at its step": (
        (Training, "begin", "m.Start(window.finished,", "m.Start(max(window.finished - 1, 0),"),
        "same bits",
    ),
    "a worker ignores the end of its lease": (
        (WorkerLease, "handle", "now >= self.current.lease_until", "False"),
        "abort",
    ),
    "timeouts add up": (
        (Assignments, "send", "lead.config, lead.running,", "lead.config, None,"),
        "abort",
    ),
    "a worker that has finished the step hides a deadlock": (
        (Child, "stall", "if self.is_past(step, call):", "if False:"),
        "abort",
    ),
    "a worker is given up too soon": (
        (Membership, "hear", "heard_at = status, now", "heard_at = status, now - 3"),
        "no false alarm",
    ),
    "a machine that has rebooted is its own twin": (
        (Gathering, "review", "lead.config.copies and self._membership.may", "False and self._membership.may"),
        "progress: the run ended early: Two agents have the same name",
    ),
}  # fmt: skip
SIDE_EFFECTS = {
    "a commit names the wrong shards": "progress: the run ended early: .*shard",
    "a generation starts from its commit's state, but not at its step": "durability: .* before a reported commit",
}
"""What these bugs cause on some earlier seeds. Any other violation, such as a hang, fails the test."""


def plant(monkeypatch, owner: type, method: str, old: str, new: str) -> None:
    source = textwrap.dedent(inspect.getsource(getattr(owner, method)))
    assert source.count(old) == 1, f"{owner.__name__}.{method} has changed, so this bug must be planted anew"
    defined: dict = {}
    exec(source.replace(old, new), getattr(owner, method).__globals__, defined)
    monkeypatch.setattr(owner, method, defined[method])


@pytest.mark.parametrize("name", BUGS)
def test_the_simulator_catches(name, monkeypatch):
    patch, promise = BUGS[name]
    plant(monkeypatch, *patch)
    if name == "a save is reported before it is copied":  # The recount alone would keep such a save from its commit.
        monkeypatch.setattr(coordinator, "check_copies", lambda *_: None)
    if name == "the latest commit is collected when its generation ends":  # The listing alone would pass it over.
        plant(monkeypatch, Listing, "take_garbage", "bisect.bisect_right(", "bisect.bisect_left(")
    for seed in range(MOST_SEEDS):
        try:
            play_seed(seed)
        except Violation as violation:
            if re.match(promise, str(violation)):
                print(f"{name}: seed {seed}: {violation}")
                return
            if name not in SIDE_EFFECTS or not re.match(SIDE_EFFECTS[name], str(violation), re.DOTALL):
                raise
    pytest.fail(f"{MOST_SEEDS} schedules did not break the promise: {promise}")


@pytest.mark.parametrize("is_planted", [False, True])
def test_the_simulator_catches_spares_that_are_not_asked_for_shards(is_planted, monkeypatch):
    """Both machines that have the copies come back as spares."""
    if is_planted:
        plant(monkeypatch, Membership, "spares", "if not one.ranks and", "if False and")
    world = running(ranks=2, hosts=4, slots=1, copies=2)
    holders = [world.worker(rank).machine for rank in range(2)]
    for machine in holders:
        machine.power_off()
    world.run(20)
    committed = world.commits[-1]
    for machine in holders:
        machine.power_on()
    world.run(RECOVER_WITHIN_S)
    assert (world.commits[-1] > committed) != is_planted


def test_drawn_schedules_catch_spares_that_are_not_asked_for_shards(monkeypatch):
    plant(monkeypatch, Membership, "spares", "if not one.ranks and", "if False and")
    with pytest.raises(Violation, match="progress"):
        for seed in range(150):  # As many as CI plays without the bug.
            play_spares_seed(seed)


def test_the_simulator_catches_a_reader_that_trusts_an_unsynced_entry(monkeypatch):
    plant(monkeypatch, FileLog, "last", "self._sync_last_entry(self._path(index).parent)", "pass")
    with pytest.raises(Violation, match="durability"):
        play_at_every_write(faults.read_status, 0.0, copies=None)


def test_the_simulator_catches_a_leader_that_keeps_fewer_commits_than_the_log_says(monkeypatch):
    plant(monkeypatch, CommitLog, "commit", "self._oldest_after(commit, keep)", "self._oldest_after(commit, 2)")
    with pytest.raises(Violation, match="retires"):
        for seed in range(MOST_SEEDS):
            play_flags_seed(seed)


DRAIN_BUGS = {
    "an agent trusts its heirs without asking": (
        SimulatedPeers,
        "pull",
        "self._machine.agent.copies.have_pulled(other, request)",
        "True",
    ),
    "an heir does not sync the copy that it has": (CopyService, "_take", "self._shards.sync(pull.save)", "pass"),
    "only the latest commit is handed over": (
        Copies,
        "_hand_over",
        "for commit, _ in kept]",
        "for commit, _ in kept[:1]]",
    ),
    "machines count for domains of their own": (Membership, "machines", "domain_of[member]", "member.status.machine"),
}


@pytest.mark.parametrize("name", DRAIN_BUGS)
def test_the_simulator_catches_among_drains_and_lost_racks(name, monkeypatch):
    plant(monkeypatch, *DRAIN_BUGS[name])
    with pytest.raises(Violation, match="durability"):
        for seed in range(MOST_SEEDS):
            play_drain_seed(seed)


REUSE_BUGS = {
    "the base of a recent commit is collected": (CommitLog, "_with_bases", "set(oldest.saves[1:])", "set()"),
    "the base of an older commit is collected": (CommitLog, "_with_bases", "Commit).saves[1:]", "Commit).saves[:0]"),
    "the base of a milestone is collected": (CommitLog, "commit", "*commit.saves[1:]", ""),
    "an older base is used behind a newer one": (ShardWriter, "_choose_bases", "not in file.hashes", "not in same"),
}


@pytest.mark.parametrize("name", REUSE_BUGS)
def test_the_simulator_catches_among_leaves_that_seldom_change(name, monkeypatch):
    plant(monkeypatch, *REUSE_BUGS[name])
    with pytest.raises((Violation, ValueError), match=r"durability|same bits|progress|latest commit does not"):
        for seed in range(MOST_SEEDS):
            play_frozen_seed(seed)


def fail_the_first_save_while_the_second_is_written(copies: int | None) -> None:
    """One machine's disk is stuck in its first save, and then refuses it. The other machine is a save ahead."""
    setup = Setup(ranks=2, hosts=2, slots=1, copies=copies, last_step=8, commit_every=1, periods=(1000,))
    with World(setup) as world:
        faulty = world.machines["host1"]
        while not world.running_workers():
            world.run(0.01)
        faulty.disk_stalls = 1
        world.run(2.0)
        faulty.disk_stalls, faulty.disk_errors = 0, 1
        world.run(0.3)
        faulty.disk_errors = 0
        world.run(30.0)
        assert world.events("save_failed")[0]["step"] == 1
        if world.events("abort") or world.outcomes[-1].committed_step != setup.last_step:
            raise Violation("progress", "a failed save has cost more than itself")
        assert world.open_log().latest.bases


@pytest.mark.parametrize("copies", [None, 2])
def test_a_save_waits_to_hear_whether_its_base_is_committed(copies, monkeypatch):
    fail_the_first_save_while_the_second_is_written(copies)
    plant(monkeypatch, WorkerLease, "awaits_commit", "save.step in self.current.saves", "False")
    plant(monkeypatch, WorkerLease, "may_be_base", "self.current.new_base == save", "True")
    monkeypatch.setattr(Shards, "discard", lambda *_: None)  # Otherwise a later save finds its base gone.
    with pytest.raises((ValueError, Violation), match=r"latest commit does not|more than itself"):
        fail_the_first_save_while_the_second_is_written(copies)
