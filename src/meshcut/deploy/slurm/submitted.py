"""The file in which `meshcut submit` leaves a job its run's id and its code, for all of the job's allocations.

It is kept beside the commit log, which every node reaches. Others may read or write there, so it is sealed with the
run's secret.
"""

import os
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from meshcut.commits import LogUnavailable, Storage
from meshcut.deploy.slurm.commands import MARK_VARIABLE
from meshcut.errors import MeshcutError
from meshcut.project.submitted import SubmittedCode
from meshcut.rpc import Secret

FILE_NAME = "submitted"

_NONCE_BYTES = 12


class Submitted(msgspec.Struct, frozen=True):
    """What was submitted. With the defaults, the script has never been through `meshcut submit`."""

    run_id: str = ""
    code: SubmittedCode = msgspec.field(default_factory=SubmittedCode)
    job: str = ""
    """Slurm's number for it. Until that is known, this is the mark that its script is given."""

    def write(self, storage: Storage, secret_file: Path) -> None:
        """Stores it durably."""
        nonce = os.urandom(_NONCE_BYTES)
        sealed = nonce + _cipher(secret_file).encrypt(nonce, msgspec.msgpack.encode(self), None)
        try:
            storage.write_file(FILE_NAME, sealed)
        except OSError as error:
            raise LogUnavailable(f"Cannot write in {storage.run_dir}: {error.strerror or error}.") from None

    @staticmethod
    def read(storage: Storage, secret_file: Path, job: str) -> "Submitted":
        """Returns what applies to this job. One that the user has given to sbatch again reads the files afresh."""
        try:
            sealed = storage.read_file(FILE_NAME)
            data = _cipher(secret_file).decrypt(sealed[:_NONCE_BYTES], sealed[_NONCE_BYTES:], None)
        except (FileNotFoundError, NotADirectoryError, InvalidTag, ValueError):
            raise MeshcutError(
                f"{'etcd' if storage.etcd else storage.run_dir} does not hold the run that was submitted. "
                "Check that its disks are mounted, and run `meshcut submit` again."
            ) from None
        except OSError as error:
            raise LogUnavailable(f"Cannot read {storage.run_dir}: {error.strerror or error}.") from None
        found = msgspec.msgpack.decode(data, type=Submitted)
        return found if found.job in ("", job, os.environ.get(MARK_VARIABLE)) else Submitted(found.run_id)


def _cipher(secret_file: Path) -> AESGCM:
    return AESGCM(Secret.read(secret_file).derive("submitted code"))
