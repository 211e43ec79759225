"""What `meshcut calibrate` and `meshcut doctor` share: each makes a short run, which other machines may join."""

import contextlib
import secrets
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

from meshcut import runtime
from meshcut.cli import agent as machines
from meshcut.cli import etcd as disks
from meshcut.commits.etcd_settings import remembered_name
from meshcut.errors import BadInput
from meshcut.rpc import Address
from meshcut.storage.kinds import is_rehearsal

NEW_RUN_DIR = "A new one, as for `meshcut train`."


@dataclass(frozen=True)
class TrialFlags(machines.ThisMachine):
    """The flags with which other machines take part."""

    listen: Annotated[str, machines.flag("Where agents reach this command.", metavar="HOST:PORT")] = "127.0.0.1:0"
    secret_file: machines.SecretFile = None
    failure_domain: machines.FailureDomain = None
    etcd: disks.EtcdEndpoints = ""
    etcd_name: disks.EtcdName = ""
    etcd_tls: disks.EtcdTls = None

    def check(self, num_machines: int, run_dir: str | Path | None) -> None:
        """Refuses a run on several machines that no agent could join."""
        if num_machines > 1 and not (self.secret_file and run_dir):
            raise BadInput(
                f"--machines is {num_machines}, but no agent could join. Give --listen, --secret-file and --run-dir."
            )

    @contextlib.contextmanager
    def place(self, command: str, run_dir: str | Path | None, workers: int) -> Iterator[tuple[str, runtime.Cluster]]:
        """Yields the run's directory, which is a temporary one unless the user has named one, and its cluster."""
        with tempfile.TemporaryDirectory(prefix=f"meshcut-{command}-") as scratch:
            directory = str(run_dir or scratch)
            name = self.etcd_name or remembered_name(directory) or f"{command}-{secrets.token_hex(8)}"
            cluster = self.cluster(
                listen=Address.parse(self.listen),
                secret_file=self.secret_file,
                workers=workers,
                failure_domain=self.failure_domain,
                etcd=disks.etcd_settings(directory, self.etcd, name, self.etcd_tls, self.secret_file),
                rehearsal=run_dir is None or is_rehearsal(),  # Nothing in `scratch` is meant to last.
            )
            if self.etcd and self.etcd_name and cluster.storage(directory).open_log().run_id:
                raise BadInput(f"etcd has an earlier run called {name}. Leave out --etcd-name, or give a new one.")
            yield directory, cluster
