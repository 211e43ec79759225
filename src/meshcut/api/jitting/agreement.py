"""Makes sure that all the processes of a mesh are about to run the same program.

Under `jax.distributed`, each process plans for itself. If their programs differed, the collectives would hang, or mix
up unrelated arrays. So the processes first compare hashes, through the coordination service's key-value store, which
involves no device.
"""

import os
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import TypeVar

import jax

from meshcut.errors import MeshcutError
from meshcut.jax_compat import coordination_client

WAIT_VARIABLE = "MESHCUT_AGREEMENT_TIMEOUT_S"
DEFAULT_WAIT_S = 1800
"""How long a process waits for another, which may still be loading data or planning."""
_FAILED = "failed: "

_comparisons: Counter[tuple[int, ...]] = Counter()
"""How many comparisons each set of processes has made. All of them make the same calls in the same order."""

T = TypeVar("T")


class ProcessesDisagree(MeshcutError):
    """The processes of a mesh would not run the same program. No collective was started."""


def agreed(mesh: jax.sharding.Mesh, subject: str, work: Callable[[], T], describe: Callable[[T], str]) -> T:
    """Returns the result of `work`, once every process of the mesh has got a result with the same description.

    `subject` names the result in errors. If `work` raises, the other processes raise too, and quote the error.
    """
    processes = tuple(sorted({device.process_index for device in mesh.devices.flat}))
    client = coordination_client()
    if len(processes) == 1 or client is None:
        return work()
    _comparisons[processes] += 1
    folder = f"meshcut/jit/{hash(processes):x}/{_comparisons[processes]}"
    try:
        result = work()
        own = describe(result)
    except Exception as error:
        client.key_value_set(f"{folder}/{jax.process_index()}", f"{_FAILED}{type(error).__name__}: {error}")
        raise
    client.key_value_set(f"{folder}/{jax.process_index()}", own)

    wait_s = float(os.environ.get(WAIT_VARIABLE, DEFAULT_WAIT_S))
    groups = defaultdict(list)
    for process in processes:
        try:
            groups[client.blocking_key_value_get(f"{folder}/{process}", int(1000 * wait_s))].append(process)
        except jax.errors.JaxRuntimeError as error:
            raise ProcessesDisagree(
                f"Process {process} did not report {subject} within {wait_s:g} s ({str(error).splitlines()[0]}).\n"
                f"Make the same calls with the same shapes in every process. If it is only slow, raise {WAIT_VARIABLE}."
            ) from None
    if len(groups) > 1:
        lines = [f"  process {', '.join(map(str, group))}: {description}" for description, group in groups.items()]
        raise ProcessesDisagree(
            "\n".join([f"The processes do not agree on {subject}:", *lines])
            + "\nGive every process the same code, shapes, shardings, static arguments, constants and versions."
        )
    return result
