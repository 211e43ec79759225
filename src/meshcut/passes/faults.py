"""Keeps a fault in an optional rewrite from ending planning: the program then runs without that rewrite."""

import logging
import os

from meshcut.errors import MeshcutError

logger = logging.getLogger(__name__)

STRICT_VARIABLE = "MESHCUT_STRICT_REWRITES"
"""At 1, such a fault is raised with its traceback. It is off so that jobs run, and the tests turn it on
(journal/bugs/jacrev_through_attention_crashes_the_compiler.md)."""


def pass_over(error: Exception, activity: str) -> None:
    """Warns that a rewrite is left out. An error of the user's or the machine's is raised instead."""
    if isinstance(error, MeshcutError | MemoryError | OSError | Warning) or os.environ.get(STRICT_VARIABLE) == "1":
        raise error
    logger.warning("Planning goes on without %s, because of a fault in Meshcut. Please report it: %r", activity, error)
