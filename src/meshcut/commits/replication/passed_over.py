"""Keeps a commit that a restoration has passed over from being deleted, until a user gives it up.

A restoration cannot know of a machine that joined while all those that it hears were away (journal/latest-log.md). It
therefore records the entries that it has skipped, in the belief that nobody confirmed a commit there:

    entries 0 to 41            restored from b
    entries 42 to 1,999,999    skipped. On c, entry 43 lets c in, and entry 47 commits step 100
    entry 2,000,000            the restored log's first entry

A disk that proves that belief wrong may not work for the restored log, which would delete its shards. A commit that the
old leader wrote but could not confirm proves nothing, so a rack that was only cut off rejoins as usual.
"""

from meshcut.commits.failures import BadCopy
from meshcut.commits.log.local_copy import JUMP, LogShown, ShowLog
from meshcut.commits.records import Identity, Skipped
from meshcut.commits.shards.shards import Shards


def describe(shown: LogShown, skipped: Skipped) -> str:
    """Says which commit of a machine's the log was restored without, or returns "" if it shows none."""

    def is_skipped(index: int) -> bool:
        return any(start <= index < stop for start, stop in skipped)

    confirmed_at, latest = shown.seen.committed - 1, shown.latest
    is_noted = is_skipped(confirmed_at) and confirmed_at % JUMP != 0  # Another restoration's entry is no commit.
    if not is_noted and not (latest and is_skipped(latest.roster_at)):  # The note comes a moment after the report.
        return ""
    what = f"step {latest.step}" if latest and is_skipped(latest.at) else "a commit"
    return f"has {what}, which the run's commit log was restored without"


def advice(flag: str) -> str:
    """Returns what to do about such a commit. `flag` is how a user names a step."""
    return (
        "Nothing there has been deleted. To have that step, give --step and a --from of only the machines that made "
        f"it, to `meshcut export`, or to `meshcut restore` with a new etcd. To give it up, name another with {flag}."
    )


def find_here(shards: Shards, identity: Identity | None) -> str:
    """Does `describe` for this machine's disk."""
    if not identity or not identity.skipped or identity.run not in shards.labels():
        return ""
    try:
        shown = shards.show_log(ShowLog(identity.run))
    except BadCopy:
        shown = LogShown(seen=shards.log_extent())
    return describe(shown, identity.skipped)
