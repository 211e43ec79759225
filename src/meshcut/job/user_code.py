"""Turns an exception in the user's code into a message that names their line."""

import traceback
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from meshcut.data.crossing import frames_in_forks
from meshcut.data.placing import making, own_block
from meshcut.errors import BadInput, MeshcutError
from meshcut.job.guarded_reads import guarding_reads
from meshcut.project import entering
from meshcut.project.own_code import installed_path, is_model_file

_MOST_LINES = 8
"""JAX's messages can run to pages, so only this many lines are kept."""
_MOST_CHARACTERS = 8000
_MOST_FRAMES = 3


@contextmanager
def user_code(doing: str, remedy: str = "Correct this so that it runs under jax.jit on one device.") -> Iterator[None]:
    """Raises any exception in the block again as BadInput, with the last frames of model code and the `remedy`.

    `doing` completes the sentence "While ...", as in "tracing step". Meshcut's own errors pass through.
    The block runs with the project's copy, if this process has one.
    """
    try:
        # This thread takes part in no other thread's batch.
        with making(own_block()), entering.inside(), guarding_reads():
            yield
    except MeshcutError:
        raise
    except (Exception, SystemExit) as error:
        raise BadInput("\n".join(filter(None, [describe_error(error, doing), remedy]))) from error


def describe_error(error: BaseException, doing: str) -> str:
    """Returns an exception's kind and text, and the last frames of model code."""
    places = describe_frames([*traceback.extract_tb(error.__traceback__), *frames_in_forks(error)])
    if isinstance(error, SyntaxError):
        places.append(f"  {error.filename}:{error.lineno}:  {(error.text or '').strip()}")
    # The text must fit in a message, and may quote a file's name that is not UTF-8.
    text = str(error).strip()[:_MOST_CHARACTERS].encode(errors="backslashreplace").decode()
    reason = text.splitlines()[:_MOST_LINES]
    return "\n".join([f"While {doing}, {type(error).__name__}: " + "\n".join(reason), *places])


def describe_frames(stack: Iterable[traceback.FrameSummary]) -> list[str]:
    """Describes the user's own last frames, and the last frames of the installed libraries that those called."""
    frames = [frame for frame in stack if is_model_file(frame.filename)]
    own = [index for index, frame in enumerate(frames) if not installed_path(frame.filename)][-_MOST_FRAMES:]
    in_libraries = range(own[-1] + 1 if own else 0, len(frames))[-_MOST_FRAMES:]
    return [
        f"  {installed_path(frame.filename) or frame.filename}:{frame.lineno}, in {frame.name}:  {frame.line}"
        for frame in (frames[index] for index in (*own, *in_libraries))
    ]
