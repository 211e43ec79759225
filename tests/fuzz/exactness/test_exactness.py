"""No rewrite is less exact than the code that it replaces, or treats a row that sees no key otherwise."""

import jax.numpy as jnp
import numpy as np
import pytest

from tests.fuzz.exactness.attentions import Attention
from tests.fuzz.exactness.judge import NOISE, draw, judge
from tests.fuzz.exactness.mixtures import Mixture


class WordsSeeSeparators(Attention):
    def arguments(self):
        *arrays, is_word = super().arguments()
        return *arrays, np.int32(np.where(is_word, 1, 7))

    def _masked(self, scores, tokens):
        is_word = tokens != 7
        rows = is_word[:, None, :, None]
        return jnp.where(is_word[:, None, None], -np.inf, jnp.where(rows, scores, -np.inf)), rows


REWRITTEN = {
    "cast to float32": (Attention, {"dtype": "bfloat16", "wide": "everything", "inputs": "offset", "length": 150}),
    "float32 scores": (Attention, {"dtype": "bfloat16", "wide": "scores", "inputs": "offset", "length": 150}),
    "scaled before narrowing": (Attention, {"dtype": "float16", "wide": "everything", "factor": 1e6}),
    "saturated": (Attention, {"inputs": "saturated", "masks": "", "length": 70, "has_repeats": False}),
    "narrowed after the maximum": (
        Attention,
        {
            "dtype": "bfloat16",
            "wide": "scores",
            "masking": "added",
            "fill": -1e4,
            "masks": "strict",
            "softmax": "narrowed late",
        },
    ),
    "copies in the last span": (Attention, {"masks": "", "length": 129}),
    "copies that see no key": (Attention, {"length": 300}),
    "copies at a busy expert": (Mixture, {"tokens": 510, "width": 128}),
    "sorted by gate too": (Mixture, {"sort": "by gate too", "sizes": "searched"}),
}
NEAR_MISSES = {
    "floors above the fill": Attention(softmax="floored", has_gradients=False),
    "one array in two masks": WordsSeeSeparators(softmax="zeroed", has_gradients=False),
    "zeros for one of two masks": Attention(fill=-np.inf, softmax="with where"),
    "a fill that overflows": Attention(softmax="sharpened"),
    "a mask that rounds in part": Attention(
        dtype="bfloat16", wide="nothing", masking="added", fill=-1e3, masks="strict"
    ),
    "a mask before a cast": Attention(dtype="bfloat16", masking="added", fill=-1e4, masks="strict"),
    "sorted again": Mixture(between="sorted again"),
}


@pytest.mark.parametrize("devices", [1, 3], ids=["plain operations", "kernels"])
@pytest.mark.parametrize("name", REWRITTEN)
def test_it_is_rewritten_and_as_exact_as_the_code(name, devices):
    family, details = REWRITTEN[name]
    rewrites, outcome = judge(family(**details, devices=devices))
    assert rewrites != "as written" and outcome != NOISE


@pytest.mark.parametrize("name", NEAR_MISSES)
def test_a_near_miss_keeps_its_results(name):
    assert judge(NEAR_MISSES[name]).outcome == "agrees"


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_drawn_programs(first):
    verdicts = [judge(draw(seed)) for seed in range(first, first + 10)]
    assert sum(each.rewrites != "as written" for each in verdicts) >= 5
