"""Gives the C++ of both engines the functions with which it checks the bytes between machines.

They are the C functions that Python's `xxhash` package and `hashlib` are built from. The C++ calls them directly,
without the GIL, so Meshcut carries no copy of xxHash or OpenSSL, and needs neither in order to be built.
"""

import _hashlib
import ctypes
import ctypes.util
import functools
from collections.abc import Callable
from typing import Any

import xxhash
from xxhash import _xxhash  # type: ignore[attr-defined]

from meshcut.errors import MeshcutError

XXHASH_SYMBOLS = (
    *("XXH3_64bits", "XXH3_createState", "XXH3_freeState"),
    *("XXH3_64bits_reset", "XXH3_64bits_update", "XXH3_64bits_digest"),
)
OPENSSL_SYMBOLS = (
    *("EVP_aes_128_gcm", "EVP_aes_128_ecb", "EVP_CIPHER_CTX_new", "EVP_CIPHER_CTX_free", "EVP_CIPHER_CTX_ctrl"),
    *("EVP_EncryptInit_ex", "EVP_EncryptUpdate", "EVP_EncryptFinal_ex"),
)


@functools.cache
def install_checksums(set_hash_functions: Callable[..., None]) -> None:
    """Finds the functions and passes their addresses to an extension module."""
    hashes, openssl = ctypes.CDLL(_xxhash.__file__), _openssl()
    functions = {symbol: _widest(hashes, symbol) for symbol in XXHASH_SYMBOLS}
    functions |= {symbol: openssl[symbol] for symbol in OPENSSL_SYMBOLS}
    set_hash_functions(**{symbol: ctypes.cast(each, ctypes.c_void_p).value for symbol, each in functions.items()})


def _openssl() -> ctypes.CDLL:
    """Returns Python's own OpenSSL, or the system's if Python has it built in, as uv's has, and so hides it."""
    own = ctypes.CDLL(getattr(_hashlib, "__file__", None))
    if all(hasattr(own, symbol) for symbol in OPENSSL_SYMBOLS):
        return own
    if not (name := ctypes.util.find_library("crypto")):
        raise MeshcutError(
            "This machine lacks OpenSSL's libcrypto, which checks messages between machines. "
            "On Debian, run: apt install openssl"
        )
    return ctypes.CDLL(name)


def _widest(library: ctypes.CDLL, symbol: str) -> Any:
    """Prefers the variant that picks the processor's widest vectors at run time. It gives the same checksums."""
    function = getattr(library, f"{symbol}_dispatch", None) or getattr(library, symbol, None)
    if function is None:
        raise MeshcutError(
            f"This build of xxhash {xxhash.VERSION} does not export {symbol}, which checks messages between machines. "
            "Install the version in Meshcut's constraints.txt."
        )
    return function
