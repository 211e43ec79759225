"""Chooses the environment variables that go along to hosts and pods. Slurm passes on all of them by itself.

Some are credentials. So the values travel only on the standard input of `ssh` or `kubectl`, and are never printed.
"""

import os
import re
from collections.abc import Mapping, Sequence

from meshcut.errors import BadInput
from meshcut.project.submitted import SOURCES_VARIABLE
from meshcut.storage.kinds import STORE_VARIABLES

SETTINGS = ("MESHCUT_", "JAX_", "NCCL_")
"""Variables with these prefixes change what a run does, and hold no credentials."""

_STORE_ADDRESS = re.compile("ENDPOINT|REGION|BASE_URL|ACCOUNT_NAME")
_THIS_MACHINES_ROLE = ("AWS_CONTAINER_", "AWS_ROLE_", "AWS_WEB_IDENTITY_", "AZURE_FEDERATED_")


def forwarded(arguments: Sequence[str], named: Sequence[str], own_credentials: bool) -> dict[str, str]:
    """Returns the settings, the variables of the stores that the arguments name, and those that --env has named."""
    stores = tuple(
        prefix for scheme, prefix in STORE_VARIABLES.items() if any(f"{scheme}://" in word for word in arguments)
    )

    def is_needed(name: str) -> bool:
        if name.startswith(stores):
            return bool(_STORE_ADDRESS.search(name)) if own_credentials else not name.startswith(_THIS_MACHINES_ROLE)
        return name.startswith(SETTINGS) and name not in ("JAX_PLATFORMS", SOURCES_VARIABLE)

    for name in named:
        if "=" in name:
            raise BadInput("--env takes only a name, since anyone can read a command line. Export the variable first.")
        if name not in os.environ:
            raise BadInput(f"--env {name} names no variable. Export it first.")
    return {name: value for name, value in sorted(os.environ.items()) if name in named or is_needed(name)}


def public(variables: Mapping[str, str], named: Sequence[str]) -> dict[str, str]:
    """Returns those that may be written down. Whatever --env has named is a secret."""
    return {name: value for name, value in variables.items() if name.startswith(SETTINGS) and name not in named}


def is_local_path(name: str) -> bool:
    """Returns whether a variable names a place on this machine. A key in base64 may begin with a slash too."""
    value = os.environ[name]
    return value.startswith("/") and (name.startswith(SETTINGS) or os.path.exists(value))
