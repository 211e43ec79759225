"""Opens what a user names for reading, be it a path or the URL of an object in a bucket."""

from pathlib import Path
from typing import TYPE_CHECKING, TypeAlias

from meshcut.storage.kinds import bucket_url

if TYPE_CHECKING:
    from meshcut.storage.cloud.paths import ObjectPath

AnyPath: TypeAlias = "Path | ObjectPath"


def any_path(name: str, is_new: bool = False) -> AnyPath:
    """Returns a `Path`, or its like for a URL. A store that `is_new` to this command must answer, or it is BadInput."""
    if not (url := bucket_url(name)):
        return Path(name)
    from meshcut.storage.cloud.paths import ObjectPath  # It needs an extra.

    return ObjectPath.reached(url) if is_new else ObjectPath(url)


def size_of(path: AnyPath) -> int:
    """Returns the length of a file or an object in bytes."""
    return path.stat().st_size if isinstance(path, Path) else path.found.size
