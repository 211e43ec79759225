"""The fixed program by which devices are compared."""

import ctypes
import platform

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.backends import self_test


def test_every_processor_gives_the_known_answer():
    assert self_test.run_on_host() == self_test.CPU_ANSWER


def test_another_rounding_changes_the_answer():
    libm = ctypes.CDLL("libm.so.6")
    libm.fesetround({"x86_64": 0x800, "aarch64": 0x400000}[platform.machine()])
    try:
        assert self_test.run_on_host() != self_test.CPU_ANSWER
    finally:
        libm.fesetround(0)


def test_every_wrong_bit_in_a_round_reaches_the_answer():
    rest = jax.jit(lambda words: self_test.answer_of(self_test.next_words(jnp, words)))
    words = self_test.first_words(np, self_test.CPU_SIZE)
    answers = {int(rest(words))}
    for bit in range(32):
        wrong = words.copy()
        wrong[bit, 7] ^= np.uint32(1 << bit)
        answers.add(int(rest(wrong)))
    assert len(answers) == 33
