"""The three places in which a run can be kept, behind the one interface that the runtime uses.

                    commit log     shards                       history
SharedDirectory     DIR/log        DIR/shards                   all machines append to DIR/events.jsonl
BucketStorage       URL/log        URL/shards                   `meshcut train` uploads it
LocalDisks          etcd           copies on several machines   mirrored to the coordinators' disks
"""

from pathlib import Path

from meshcut.commits.etcd_settings import Etcd, remembered_etcd
from meshcut.commits.storages.directories import LocalDisks, SharedDirectory
from meshcut.commits.storages.interface import Storage
from meshcut.errors import BadInput
from meshcut.storage.kinds import bucket_url


def storage_of(run_dir: str | Path, etcd: Etcd | None = None) -> Storage:
    """Returns the storage that these settings name. It reads nothing."""
    if not (url := bucket_url(run_dir)):
        return LocalDisks(run_dir, etcd) if etcd else SharedDirectory(run_dir)
    if etcd:
        raise BadInput(f"{url} holds its own commit log. Leave out --etcd.")
    from meshcut.commits.storages.bucket import bucket_storage  # It needs an extra, which many runs do without.

    return bucket_storage(url)


def find_storage(run_dir: str | Path, etcd: Etcd | None = None) -> Storage:
    """Does the same for a user's flags, which may leave out what the run's directory remembers."""
    return storage_of(run_dir, etcd or remembered_etcd(run_dir))
