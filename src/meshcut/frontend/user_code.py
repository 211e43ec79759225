"""Turns an exception in the user's code into a message that names their line, with none of Meshcut's frames."""

import traceback
from collections.abc import Iterator
from contextlib import contextmanager

from meshcut.errors import BadInput, MeshcutError
from meshcut.frontend.sources import is_user_file

_MOST_LINES = 8
"""JAX's messages can run to pages, so only this many lines are kept."""


@contextmanager
def user_code(doing: str, remedy: str = "Correct this so that it runs under jax.jit on one device.") -> Iterator[None]:
    """Raises any exception in the block again as BadInput, with the user's last three frames and the `remedy`.

    `doing` completes the sentence "While ...", as in "tracing step". Meshcut's own errors pass through unchanged.
    """
    try:
        yield
    except MeshcutError:
        raise
    except (Exception, SystemExit) as error:
        frames = [frame for frame in traceback.extract_tb(error.__traceback__) if is_user_file(frame.filename)]
        frames = [frame for frame in frames if not frame.filename.endswith(".pyx")]  # Cython gives no full paths.
        places = [f"  {frame.filename}:{frame.lineno}, in {frame.name}:  {frame.line}" for frame in frames[-3:]]
        if isinstance(error, SyntaxError):
            places.append(f"  {error.filename}:{error.lineno}:  {(error.text or '').strip()}")
        reason = str(error).strip().splitlines()[:_MOST_LINES]
        lines = [f"While {doing}, {type(error).__name__}: " + "\n".join(reason), *places]
        raise BadInput("\n".join(filter(None, [*lines, remedy]))) from error
