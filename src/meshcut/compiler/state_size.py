"""Refuses a job at once if its state alone cannot fit, and so spares it the recording and the search."""

from contextlib import AbstractContextManager

from meshcut.compiler.options import Options
from meshcut.errors import DoesNotFit
from meshcut.job import Job
from meshcut.sharding import Mesh
from meshcut.support.units import describe_bytes
from meshcut.support.watchers import watching_state

LEAST_BYTES = 10**9
"""With a smaller share of the state the search is quick, and its refusal can quote a cap that is sure to work."""
USUAL_SHARE = 0.5
"""The state seldom takes more than this part of a device, since gradients and activations need room too."""


def refusing_hopeless_state(job: Job, options: Options) -> AbstractContextManager[None]:
    """Returns a context that raises DoesNotFit as soon as a front end has found more state than the mesh can hold."""
    devices, cap_bytes = Mesh.of(job.mesh).size, options.cap_bytes(job.memory_per_device)

    def check(state_bytes: int, what: str) -> None:
        if cap_bytes is None or state_bytes / devices <= max(cap_bytes, LEAST_BYTES):
            return
        enough = 1 << int(state_bytes / (USUAL_SHARE * max(cap_bytes, 1))).bit_length()
        raise DoesNotFit(
            f"This job does not fit: {what} alone would need {describe_bytes(state_bytes / devices)} a device, and the "
            f"cap is {describe_bytes(cap_bytes)}.\nThat is {describe_bytes(state_bytes)} split evenly over "
            f"{devices:,}. Try {enough:,} devices or more, narrower types, or fewer trained weights."
        )

    return watching_state(check)
