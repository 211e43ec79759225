"""The errors that saving and restoring raise. Callers tell by the type whether to retry, skip the save, or stop."""

from meshcut.errors import MeshcutError

USE_AN_EARLIER_STEP = (
    "Or name an earlier step, which `meshcut status` lists: `export --step N` and `train --fork-from DIR@N` leave "
    "the run as it is."
)
"""Advice for a commit that cannot be read. It may yet come back, and `--from-step` would give it up for good."""


class Damaged(MeshcutError):
    """Data that was confirmed as saved is missing, or differs from what was written. Retrying will not help."""


class Unreachable(MeshcutError):
    """Saved data cannot be read now, because a machine does not answer or a disk returns errors. It may be intact."""


class Unreadable(Unreachable):
    """The copy that may be intact is on a disk that returns errors, which often pass within seconds."""


class Retired(Unreachable):
    """The run has gone on, and has deleted a commit that its reader could not pin."""

    outlived_step: int | None = None
    """That commit's step, if the run keeps some commits for their age. A later one will then last longer."""


class SaveFailed(MeshcutError):
    """A shard could not be written or copied, so its step must not be committed. Earlier commits are unharmed."""


class WrongDirectory(MeshcutError):
    """A directory is not the one that the run is using: it is another run's, a copy, or an empty mount point."""


class DiskFull(SaveFailed):
    """A shard could not be written for lack of space or of quota."""


class CopyRefused(SaveFailed):
    """This machine's own disk did not take a copy that belongs on it."""


class Fenced(MeshcutError):
    """Another coordinator has begun a later generation, so this one may not write to the log again."""


class Compacted(Fenced):
    """The log has gone on so far since this process last looked that the entries which it knows have been deleted."""


class LogUnavailable(MeshcutError):
    """The commit log could not be reached. A write may or may not have landed, and the next write finds out."""


class BadCopy(Exception):
    """One copy of one shard is unusable, so the reader tries the next copy.

    The message continues a sentence that begins with the copy's place, as in "is missing".
    """


class UnreadableCopy(BadCopy):
    """Reading one copy of one shard failed with an error that may pass, so nothing is known of its contents."""
