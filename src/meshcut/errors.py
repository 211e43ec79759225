"""Failures that are the user's to fix. Each names the place, gives the numbers and ends with what to do."""


class MeshcutError(Exception):
    """The run or the check failed, or saved data is damaged."""

    exit_code = 1


class BadInput(MeshcutError):
    """The job, a flag or the run directory is not acceptable. Nothing on disk was changed."""

    exit_code = 2


class DoesNotFit(MeshcutError):
    """No plan was found that stays under the memory cap. No worker was started."""

    exit_code = 3


class IgnoredAnnotation(UserWarning):
    """The job asks for something that changes no value and that Meshcut does not do, such as offloading to the host."""
