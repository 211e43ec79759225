"""The note in a run directory of where its copy service listens."""

import contextlib
from pathlib import Path

from meshcut import rpc
from meshcut.commits.disk import Disk, publish
from meshcut.errors import BadInput

ADDRESS_FILE = "address"


def remember_address(run_dir: str | Path, address: rpc.Address) -> None:
    """Notes where this directory's service listens, so that `meshcut serve` can take the place that the log names."""
    with contextlib.suppress(BadInput):
        if remembered_address(run_dir) == address:
            return
    publish(Disk(), Path(run_dir) / ADDRESS_FILE, [f"{address}\n".encode()], replace=True)


def remembered_address(run_dir: str | Path) -> rpc.Address:
    """Returns the address that `remember_address` stored, or raises BadInput."""
    try:
        return rpc.Address.parse((Path(run_dir) / ADDRESS_FILE).read_text().strip())
    except (OSError, ValueError):
        raise BadInput(
            f"No agent has noted its address in {run_dir}. Give --listen, and name that in `meshcut export --from`."
        ) from None
