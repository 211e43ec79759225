"""Pickles what a fork sends to its parent. Nothing of it is ever stored."""

import contextlib
import functools
import io
import pickle
import sys
import traceback
from collections.abc import Iterator
from typing import Any

_LEAST_APART_BYTES = 1 << 16
"""A larger array is sent from its own memory."""


class Pickler(pickle.Pickler):
    """Pickles one thing after another, each by itself."""

    def __init__(self) -> None:
        self._stream, self._buffers = stream, buffers = io.BytesIO(), list[memoryview]()

        def is_inside(buffer: pickle.PickleBuffer) -> bool:
            if is_large := buffer.raw().nbytes >= _LEAST_APART_BYTES:
                buffers.append(buffer.raw())
            return not is_large

        super().__init__(stream, 5, buffer_callback=is_inside)

    def dumps(self, thing: Any) -> tuple[bytes, list[memoryview]]:
        """Returns a pickle, and the large buffers that it leaves out."""
        try:
            self.dump(thing)
            return self._stream.getvalue(), self._buffers.copy()
        finally:
            self.memo = {}  # `clear_memo` would keep the table, and take as long as the largest thing has needed.
            self._buffers.clear()
            self._stream.truncate(self._stream.seek(0))

    def reducer_override(self, thing: Any) -> Any:
        if isinstance(thing, type):
            return NotImplemented if _has_a_name(thing) else (_class_at, (id(thing), thing.__qualname__))
        torch = sys.modules.get("torch")
        # PyTorch's own way writes an archive, with all the memory of which a tensor is a view.
        if torch and type(thing) is torch.Tensor and not thing.requires_grad and not vars(thing):
            with contextlib.suppress(TypeError, RuntimeError):
                if thing.dtype == torch.bfloat16:
                    return torch.Tensor.view, (thing.view(torch.int16), torch.bfloat16)
                return torch.from_numpy, (thing.numpy(),)
        return NotImplemented


def loads(pickled: bytes | bytearray, buffers: Any = ()) -> Any:
    return pickle.loads(pickled, buffers=buffers)


@functools.cache
def _has_a_name(kind: type) -> bool:
    with contextlib.suppress(pickle.PicklingError, AttributeError):
        return pickle.loads(pickle.dumps(kind)) is kind
    return False


@functools.cache
def _class_at(address: int, name: str) -> type:
    """Returns a class that cannot be imported, such as a function's own. It has the same address in the fork."""

    def below(kind: type) -> Iterator[type]:
        yield kind
        subclasses: list[type] = type.__subclasses__(kind)
        for each in subclasses:
            yield from below(each) if each.__base__ is kind else ()

    (found,) = (kind for kind in below(object) if id(kind) == address and kind.__qualname__ == name)
    return found


PackedError = tuple[list[tuple[bytes, list[bytes]]], list[tuple[str, int | None, str, str | None]]]


def packed_error(error: BaseException, frames: traceback.StackSummary) -> PackedError:
    """Returns an error as plain data, with a stand-in for a parent that cannot load it."""
    text = f"{type(error).__name__}: {error}"
    choices = []
    for each in (error, OSError(text) if isinstance(error, OSError) else RuntimeError(text)):
        with contextlib.suppress(Exception):
            pickled, buffers = Pickler().dumps(each)
            if each is not error or str(loads(pickled, buffers)) == str(error):
                choices.append((pickled, [*map(bytes, buffers)]))
    return choices, [(x.filename, x.lineno, x.name, x.line) for x in [*frames, *frames_in_forks(error)]]


def unpacked_error(packed: PackedError) -> BaseException:
    """Returns the error to raise. It notes where it has come from."""
    (*choices, last), frames = packed
    error: BaseException = loads(*last)
    with contextlib.suppress(Exception):
        error = loads(*choices[0])
    vars(error)["frames_in_forks"] = [traceback.FrameSummary(*frame[:3], line=frame[3]) for frame in frames]
    return error


def frames_in_forks(error: BaseException) -> list[traceback.FrameSummary]:
    """Returns the frames that an error has passed through before it came to this process."""
    return list(vars(error).get("frames_in_forks", ()))
