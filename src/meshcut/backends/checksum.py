"""Gives the C++ of both engines the xxHash functions with which it checks the bytes between machines.

They are the C functions that Python's `xxhash` package is built from. The C++ calls them directly, without the
GIL, so Meshcut neither carries a copy of xxHash nor needs it as a system library.
"""

import ctypes
import functools
from collections.abc import Callable

import xxhash
from xxhash import _xxhash  # type: ignore[attr-defined]

from meshcut.errors import MeshcutError

SYMBOLS = {
    "hash": "XXH3_64bits",
    "create_state": "XXH3_createState",
    "free_state": "XXH3_freeState",
    "reset": "XXH3_64bits_reset",
    "update": "XXH3_64bits_update",
    "digest": "XXH3_64bits_digest",
}


@functools.cache
def install_xxhash(set_hash_functions: Callable[..., None]) -> None:
    """Finds xxHash's functions and passes their addresses to an extension module."""
    library = ctypes.CDLL(_xxhash.__file__)
    set_hash_functions(**{name: _address(library, symbol) for name, symbol in SYMBOLS.items()})


def _address(library: ctypes.CDLL, symbol: str) -> int:
    """Prefers the variant that picks the processor's widest vectors at run time. It gives the same checksums."""
    function = getattr(library, f"{symbol}_dispatch", None) or getattr(library, symbol, None)
    if function is None:
        raise MeshcutError(
            f"This build of xxhash {xxhash.VERSION} does not export {symbol}, which checks messages between machines. "
            "Install the version in Meshcut's constraints.txt."
        )
    return ctypes.cast(function, ctypes.c_void_p).value or 0
