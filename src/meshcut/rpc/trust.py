"""Says whether the user accepts ports that obey anyone who can reach them, such as etcd's without TLS.

The choice is kept in the environment, so that every process that a command starts sees it too.
"""

import os

# It allows NCCL and an etcd without TLS. It is off because a stranger could then delete
# every commit. Turn it on only behind a firewall, on machines that the job has to itself
# (journal/bugs/nccl_takes_no_secret.md, journal/bugs/stranger_deletes_every_commit_through_etcd.md).
TRUST_VARIABLE = "MESHCUT_TRUST_NETWORK"
HOW_TO_TRUST = f"give --trust-network, or set {TRUST_VARIABLE}=1"
"""The advice with which a refusal of such a port ends."""


def trusts_network() -> bool:
    """Returns whether ports that take no secret are accepted."""
    return os.environ.get(TRUST_VARIABLE) == "1"


def trust_network() -> None:
    """Accepts ports that take no secret, in this process and in those that it starts from now on."""
    os.environ[TRUST_VARIABLE] = "1"
