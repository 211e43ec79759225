"""Holds all pods of a Job to one image. A tag may be pushed again, and a pod that is replaced may pull the new one.

A pod cannot see its image's digest. So the first pod records a hash of the installed packages beside the commit log,
and every later one compares its own.
"""

import hashlib
import importlib.metadata
import platform

from meshcut import commits
from meshcut.deploy.mandate import is_for_lack_of_room, side_log
from meshcut.deploy.roles import say
from meshcut.errors import MeshcutError
from meshcut.storage.kinds import is_rehearsal

IMAGES_FOLDER = "images"


def check_image(run_dir: str, submission: str) -> None:
    """Raises MeshcutError if an earlier pod of this submission had other packages."""
    with (storage := commits.storage_of(run_dir)).awaited(say):
        storage.check(is_rehearsal())
        records, own = side_log(run_dir, f"{IMAGES_FOLDER}/{submission}-{platform.machine()}"), _hash_of_packages()
        if records.read(0) is None:
            try:
                records.create(0, own)
            except commits.LogUnavailable as error:
                if is_for_lack_of_room(error):
                    return
                raise
        if records.read(0) != own:
            raise MeshcutError(
                "This pod's image has other packages than the one with which the Job began, so its tag has been pushed "
                "again. Delete the Job and submit it again, best with the image's digest: --image NAME@sha256:..."
            )


def _hash_of_packages() -> bytes:
    """A package's RECORD has the hash of each of its files, so a build counts even if it keeps its version."""
    found = {each.read_text("RECORD") or f"{each.name} {each.version}" for each in importlib.metadata.distributions()}
    return hashlib.sha256("".join([platform.python_version(), *sorted(found)]).encode()).hexdigest().encode()
