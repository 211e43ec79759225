"""Checks the assumptions that the backends make about what JAX and XLA produce.

A pattern that no longer matches after an upgrade would otherwise do nothing, silently, and leave a run without its
memory bound or its reproducible bits. So each pattern match is followed by a postcondition.
"""

from importlib import metadata

from meshcut.errors import MeshcutError


class BrokenAssumption(MeshcutError):
    """JAX or XLA produced something that a backend does not understand."""


def expect(holds: object, postcondition: str) -> None:
    """Raises BrokenAssumption unless `holds` is true. `postcondition` completes the sentence "Meshcut expects that"."""
    if not holds:
        raise BrokenAssumption(
            f"Meshcut expects that {postcondition}, but with jaxlib {metadata.version('jaxlib')} this program breaks "
            "that assumption, so its results or its memory bound could not be trusted.\n"
            "Install the version of JAX in Meshcut's constraints.txt, and please report this with the job."
        )
