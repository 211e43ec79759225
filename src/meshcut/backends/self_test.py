"""The self-test: a fixed program that every device runs, so that one which is always wrong in the same way is outvoted.

Running a step twice cannot find such a device. The program mixes integers, multiplies matrices and rounds floats, and
feeds every bit of each result into the next round. The matrices hold small whole numbers, so their product is exact in
any order of summation, and the other operations are those whose rounding IEEE 754 fixes.
"""

from typing import Any

import numpy as np

CPU_SIZE, CPU_ROUNDS = 32, 2
GPU_SIZE, GPU_ROUNDS = 1024, 256
"""A GPU gets enough work for its time to show its speed, and not that of launching kernels."""
CPU_ANSWER = 0x65AFE8CE
"""What every sound processor answers. It decides a vote even if most of them are unsound."""


def first_words(xp: Any, size: int) -> Any:
    """Returns the square of 32-bit words that the first round takes. `xp` is numpy or jax.numpy."""
    return _mixed(xp.arange(1, size * size + 1, dtype=np.uint32).reshape(size, size))


def next_words(xp: Any, words: Any) -> Any:
    """Runs one round."""
    digits = (words >> 29).astype(np.float32) - 4
    product = xp.einsum("ij,jk->ik", digits, digits).astype(np.int32)
    large = (words >> 8).astype(np.float32) + 1
    rounded = xp.sqrt(large) * large / (digits + 5) + large
    return _mixed(words + product.view(np.uint32)) + rounded.view(np.uint32)


def answer_of(words: Any) -> Any:
    """Returns the word that stands for those of the last round."""
    return _mixed(words).sum(dtype=np.uint32)


def run_on_host() -> int:
    """Runs the program on the calling thread's processor, and returns its answer."""
    words = first_words(np, CPU_SIZE)
    for _ in range(CPU_ROUNDS):
        words = next_words(np, words)
    return int(answer_of(words))


def _mixed(words: Any) -> Any:
    """Applies MurmurHash3's finalizer, which is one-to-one."""
    words = (words ^ (words >> 16)) * np.uint32(0x85EBCA6B)
    words = (words ^ (words >> 13)) * np.uint32(0xC2B2AE35)
    return words ^ (words >> 16)
