"""Makes sure that all the processes of a mesh are about to run the same program.

Under `jax.distributed`, each process plans for itself. If their programs differed, the collectives would hang, or mix
up unrelated arrays. So the processes first compare hashes, through the coordination service's key-value store, which
involves no device.
"""

import os
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar

import jax

from meshcut.errors import MeshcutError
from meshcut.jax_compat import coordination_client

WAIT_VARIABLE = "MESHCUT_AGREEMENT_TIMEOUT_S"
DEFAULT_WAIT_S = 1800
"""How long a process waits for another, which may still be loading data or planning."""
_FAILED = "failed: "
_VERDICT = "verdict: "

_comparisons: Counter[tuple[int, ...]] = Counter()
"""How many comparisons each set of processes has made. All of them make the same calls in the same order."""

T = TypeVar("T")


class ProcessesDisagree(MeshcutError):
    """The processes of a mesh would not run the same program. No collective was started."""


def agreed(mesh: jax.sharding.Mesh, subject: str, work: Callable[[], T], describe: Callable[[T], str]) -> T:
    """Returns the result of `work`, once every process of the mesh has got a result with the same description.

    `subject` names the result in errors. If `work` raises, the other processes raise too, and quote the error.
    A process with no device in the mesh runs nothing, so it takes no part.
    """
    processes = tuple(sorted({device.process_index for device in mesh.devices.flat}))
    client = coordination_client()
    if len(processes) == 1 or client is None or jax.process_index() not in processes:
        return work()
    _comparisons[processes] += 1
    folder = f"meshcut/jit/{hash(processes):x}/{_comparisons[processes]}"
    try:
        result = work()
        own = describe(result)
    except Exception as error:
        _verdict(client, folder, processes, subject, f"{_FAILED}{type(error).__name__}: {error}")
        raise
    if problem := _verdict(client, folder, processes, subject, own):
        raise ProcessesDisagree(problem)
    return result


def _verdict(client: Any, folder: str, processes: Sequence[int], subject: str, own: str) -> str:
    """Returns why the processes disagree, or "" if they do not.

    The first process collects the descriptions and answers each of the others, so that the requests grow only with
    their number. Whoever reads a key deletes it.
    """
    wait_s = float(os.environ.get(WAIT_VARIABLE, DEFAULT_WAIT_S))

    def take(key: str, process: int) -> str:
        try:
            text = client.blocking_key_value_get(f"{folder}/{key}", int(1000 * wait_s))
        except jax.errors.JaxRuntimeError as error:
            raise ProcessesDisagree(
                f"Process {process} did not report {subject} within {wait_s:g} s ({str(error).splitlines()[0]}).\n"
                f"Make the same calls with the same shapes in every process. If it is only slow, raise {WAIT_VARIABLE}."
            ) from None
        client.key_value_delete(f"{folder}/{key}")
        return text

    first, *others = processes
    try:
        if (this := jax.process_index()) != first:
            client.key_value_set(f"{folder}/from-{this}", own)
            return take(f"to-{this}", first).removeprefix(_VERDICT)
        problem = _differences(subject, {first: own} | {each: take(f"from-{each}", each) for each in others})
    except ProcessesDisagree as silence:
        problem = str(silence)
    for each in others if this == first else ():
        client.key_value_set(f"{folder}/to-{each}", _VERDICT + problem)
    return problem


def _differences(subject: str, descriptions: Mapping[int, str]) -> str:
    groups = defaultdict(list)
    for process, description in descriptions.items():
        groups[description].append(process)
    if len(groups) == 1:
        return ""
    lines = [f"  process {', '.join(map(str, group))}: {description}" for description, group in groups.items()]
    advice = (
        "Give every process the same code, shapes, shardings, static arguments, constants, NumPy arguments and "
        "versions.\nIf each has its own rows, pass jax.make_array_from_process_local_data(sharding, rows)."
    )
    return "\n".join([f"The processes do not agree on {subject}:", *lines, advice])
