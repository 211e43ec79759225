"""No order of losses and returns takes a confirmed commit from a log in etcd, and each safeguard is needed for that."""

import contextlib
import functools
import sqlite3

import pytest
from msgspec.structs import replace

from meshcut.commits import Damaged, Disk, LogExtent, Unreachable, last_seen, latest
from meshcut.commits.log import heads, local_copy
from meshcut.commits.log.reader import LogReader
from meshcut.commits.records import Roster
from meshcut.commits.replication import passed_over, restoration
from meshcut.commits.replication.log_copier import LogCopier
from meshcut.commits.replication.survivors import Known, Survivors
from tests.simulation.log_copies import Disks, Killed, MemoryEtcd, Story
from tests.simulation.log_lapses import run_lapse
from tests.simulation.log_worlds import Broken, run_world

SEEDS = 100


@pytest.fixture(autouse=True)
def quick_disks_and_no_cache(monkeypatch):
    """No power is cut here. The user's cache would know more than an operator on another machine does."""

    def connect(*arguments, real=sqlite3.connect, **options):
        (database := real(*arguments, **options)).execute("PRAGMA synchronous = OFF")
        return database

    monkeypatch.setattr(sqlite3, "connect", connect)
    monkeypatch.setattr(Disk, "sync_directory", lambda *_: None)
    monkeypatch.setattr(last_seen, "remember", lambda *_: None)


@pytest.mark.parametrize("first", range(0, SEEDS, 20))
def test_no_promise_breaks(first, tmp_path):
    for seed in range(first, first + 20):
        run_world(seed, tmp_path)


def after(function, change):
    return functools.wraps(function)(lambda *arguments, **options: change(function(*arguments, **options)))


async def nothing(*_):
    pass


def placed_only(log):
    return Roster().updated(log.placement.machines if log.placement else ())


def without_restoration(log):
    decided = (at + 1 for at in (log._head.latest_at, log._head.went_back_at) if at is not None)
    return LogExtent(log._length, max(decided, default=0))


def forgetting_the_silent(survivors, *arguments, show=Survivors._show):
    show(survivors, *arguments)
    survivors.servers = [address for address in survivors.servers if address in survivors.shown]


def as_if_listed(doubt):
    return "" if "joined since" in doubt else doubt


MISTAKES = {
    "a silent address is passed over": ("reading|restoring", [(Survivors, "_show", forgetting_the_silent)]),
    "spares are not counted": ("reading|restoring|fencing", [(LogReader, "roster", property(placed_only))]),
    "an emptied disk vouches": (
        "reading|restoring",
        [(local_copy._Tables, "summary", after(local_copy._Tables.summary, lambda x: replace(x, has_caught_up=True)))],
    ),
    "an old copy needs no list": ("reading", [(Survivors, "doubt", after(Survivors.doubt, as_if_listed))]),
    "an old etcd is believed": ("reading", [(latest, "open_latest", lambda storage, *_: storage.open_log())]),
    "a restoration is no rollback": ("rejoining", [(LogReader, "extent", property(without_restoration))]),
    "nothing is scrubbed": ("keeping", [(LogCopier, "scrub", nothing)]),
    "nothing is sealed": (
        "fencing",
        [(Survivors, "seal", lambda *_: ""), (restoration, "_bring_up_to_date", lambda *_: None)],
    ),
    "an old leader never asks": ("fencing", [(LogCopier, "look_for_restoration", nothing)]),
}


@pytest.mark.parametrize("mistake", MISTAKES)
def test_each_mistake_is_found(mistake, tmp_path, monkeypatch):
    promise, patches = MISTAKES[mistake]
    for patch in patches:
        monkeypatch.setattr(*patch)
    with pytest.raises(Broken, match=f"^({promise})"):
        for seed in range(SEEDS):
            run_world(seed, tmp_path)


def test_two_restorations_that_know_nothing_of_each_other_share_no_name_and_the_later_one_stands(tmp_path):
    story = Story(tmp_path)
    story.train(3, story.a, story.b)
    story.only(story.b)
    story.restore(story.b)
    given_up = story.train(20, story.b, story.c)
    story.only(story.a)
    with pytest.raises(Unreachable, match="no answer"):
        story.restore(story.a, story.b)
    story.restore(story.a, story.b, step=3)
    (commit,) = story.train(1, story.a, story.b)
    assert commit.step == 4 and commit.generation > given_up[-1].generation
    story.only(story.b, story.c)
    assert story.restore(story.b, story.c).latest == commit


@pytest.mark.parametrize("writes", range(12))
def test_a_restoration_that_is_killed_leaves_no_log_that_passes_for_the_runs(writes, tmp_path):
    story = Story(tmp_path)
    *_, last = story.train(6, story.a, story.b)
    with pytest.raises(Killed):
        story.restore(story.b, story.a, cluster=(cluster := MemoryEtcd(writes_left=writes)))
    assert latest.judge(Disks(tmp_path / "fresh", cluster), Known(story.run), None).loss
    log = story.restore(story.b, story.a, cluster=cluster)
    assert log.latest == last and cluster.floor() == log.extent.length - 1


def test_a_restoration_names_the_kept_steps_that_no_copy_has(tmp_path):
    story = Story(tmp_path)
    story.train(12, story.a, story.b)
    log = story.storage.etcd_as_it_is()
    story.b.decay(log.head.milestone_at), story.b.decay(log.latest_at - 1)
    story.only(story.b)
    assert restoration.describe_restored(story.restore(story.b)).endswith("damaged: 10, 11")


def test_a_row_whose_number_has_decayed_is_not_taken_for_a_restoration(tmp_path):
    story = Story(tmp_path)
    story.train(2, story.a, story.b)
    with contextlib.closing(sqlite3.connect(story.b.path / local_copy.FILE_NAME)) as database, database:
        database.execute("UPDATE entries SET at = at + (1 << 20) WHERE at = (SELECT max(at) FROM entries)")
    (commit,) = story.train(1, story.a, story.b)
    story.only(story.b)
    assert story.restore(story.b).latest == commit


LAPSES = 40


def test_a_commit_that_a_restoration_passes_over_is_kept_until_a_step_is_named(tmp_path):
    for seed in range(LAPSES):
        run_lapse(seed, tmp_path)


def with_any_commit_suspect(shown, skipped, describe=passed_over.describe):
    return describe(replace(shown, latest=shown.latest and shown.latest._replace(roster_at=shown.latest.at)), skipped)


SLIPS = {
    "an agent does not look": ("deleting", passed_over, "find_here", lambda *_: ""),
    "a verdict does not look": ("reading", Survivors, "find_passed_over", lambda *_: ""),
    "only the notes count": ("reading", local_copy._Tables, "latest", lambda _: None),
    "an unconfirmed commit counts": ("reading", passed_over, "describe", with_any_commit_suspect),
    "a named step gives up nothing": ("rejoining", heads, "with_step_named", lambda head, _: head),
}


@pytest.mark.parametrize("slip", SLIPS)
def test_each_slip_is_found(slip, tmp_path, monkeypatch):
    promise, *patch = SLIPS[slip]
    monkeypatch.setattr(*patch)
    with pytest.raises(Broken, match=f"^{promise}"):
        for seed in range(LAPSES):
            run_lapse(seed, tmp_path)


def test_the_notes_show_a_commit_that_was_passed_over_if_the_copy_is_damaged(tmp_path):
    story = Story(tmp_path)
    story.train(2, story.a, story.b)
    story.train(2, story.a, story.c)
    story.only(story.b)
    story.restore(story.b)
    (story.c.path / local_copy.FILE_NAME).write_bytes(b"damaged" * 1000)
    with pytest.raises(Damaged, match="has a commit, which the run's commit log was restored without"):
        latest.open_latest(Disks(story.c.path, story.storage.cluster), "--from-step")
