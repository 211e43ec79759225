"""The ways in which saving and restoring fail."""

from meshcut.errors import MeshcutError


class Damaged(MeshcutError):
    """Something that was confirmed as saved is missing, or is not what was written."""


class Unreachable(MeshcutError):
    """Saved data cannot be read now, because a machine does not answer or a disk returns errors. It may be intact."""


class SaveFailed(MeshcutError):
    """This save must not be committed. Earlier commits are untouched."""


class Fenced(MeshcutError):
    """Another coordinator has begun a later generation, so this one may write nothing more."""


class LogUnavailable(MeshcutError):
    """The log could not be reached. A write may or may not have landed; the next one finds out."""


class BadCopy(Exception):
    """One copy of one shard is unusable. Another may do."""


class UnreadableCopy(BadCopy):
    """Reading one copy of one shard failed with an error that may pass, so nothing is known of its contents."""
