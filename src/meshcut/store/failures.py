"""The ways in which saving and restoring fail."""

from meshcut.errors import MeshcutError


class Damaged(MeshcutError):
    """Something that was confirmed as saved is missing, or is not what was written."""


class Unreachable(MeshcutError):
    """A machine that may hold the only good copy of a shard does not answer. Trying later may work."""


class SaveFailed(MeshcutError):
    """This save must not be committed. Earlier commits are untouched."""


class Fenced(MeshcutError):
    """Another coordinator has begun a later epoch, so this one may write nothing more."""


class LogUnavailable(MeshcutError):
    """The log could not be reached. A write may or may not have landed; the next one finds out."""


class BadCopy(Exception):
    """One copy of one shard is unusable. Another may do."""
