"""Runs a fixed share of the program fuzzer's work. `python -m tests.fuzz` runs as much more as you like."""

import math
import random
import typing

import pytest

from meshcut.passes import Rewrite
from meshcut.rules.ops.scatter import SCATTER_IN_ORDER
from meshcut.rules.registry import DECOMPOSITIONS, RULES
from tests.fuzz.cases import draw_case, precision
from tests.fuzz.checks import MODES, check, draw_rewrites
from tests.fuzz.draws import GENERATORS
from tests.fuzz.search import FEATURED, search
from tests.support.jax_versions import existing

MAX_DRAWS = 200
ON_WORKERS = ("forced_native", "compiled_native", "compiled_jax", "rewritten_native")
MADE_BY_PIPELINES = {"from_stage", "hop", "read_row", "to_stage", "unless_idle", "update_row"}
"""No JAX program has these, so no generator can. A test below shows that the fuzzer runs them on a mesh."""
ONLY_ON_GPUS = {"dot_product_attention_fwd", "dot_product_attention_bwd"}
"""cuDNN's attention cannot run on the fuzzer's CPUs."""
ONLY_IN_MODELS = {"pallas_call", "attention", "attention_backward", "expert_block", "routed_dot", "routed_outer"}
ONLY_IN_MODELS |= {"quantize"}
"""The fuzzer of models draws kernels, attention, float8 and experts. JAX has the first once Pallas is imported."""
REWRITES_ONLY_IN_MODELS = {"FuseAttention", "DelaySlices", "LookUpByRow", "MultiplyInFloat8", "RouteExperts"}
REWRITES_ONLY_IN_MODELS |= {"RouteBiases", "UpdateRows"}
"""Random programs hold no attention, such loss, float8 matmul, experts or large table. The other fuzzers do."""


def test_every_rule_has_a_generator():
    claimed = {primitive for generator in GENERATORS.values() for primitive in generator.primitives}
    built_in = {name for name, rule in (RULES | DECOMPOSITIONS).items() if rule.__module__.startswith("meshcut.")}
    built_in -= set(SCATTER_IN_ORDER.values())  # These are other names for the scatters' own rule.
    assert existing(*built_in - claimed - MADE_BY_PIPELINES - ONLY_ON_GPUS - ONLY_IN_MODELS) == []


@pytest.mark.parametrize("name", GENERATORS)
def test_generator(name):
    """Runs a few cases, and then more until each primitive that the generator answers for has been run."""
    generator = GENERATORS[name]
    missing = set(generator.primitives)
    for seed in range(MAX_DRAWS):
        if seed >= generator.weight and not missing:
            break
        case = draw_case(random.Random(f"{name} {seed}"), generator)
        with precision(case.has_64_bits):
            drawn = set(case.primitives())
        if seed < generator.weight or drawn & missing:
            check(case, "forced")
            missing -= drawn
    assert not missing, f"{name} never drew these"


@pytest.mark.parametrize(
    "mode", [pytest.param(mode, marks=[pytest.mark.processes] * (mode in ON_WORKERS)) for mode in MODES]
)
def test_drawn_programs(mode):
    assert search(mode, count=15, seed=0).passed == 15


@pytest.mark.parametrize(
    "rewrite", [each.__name__ for each in typing.get_args(Rewrite) if each.__name__ not in REWRITES_ONLY_IN_MODELS]
)
def test_every_rewrite_is_drawn_on_a_mesh(rewrite):
    """Draws as the mode "rewritten_forced" does, and runs the first cases with this rewrite and its operations."""
    missing = {rewrite} | (MADE_BY_PIPELINES if rewrite == "PipelineStages" else set())
    for seed in range(MAX_DRAWS):
        rng = random.Random(seed)
        case = draw_case(rng, GENERATORS[rng.choice([name for name in FEATURED if name])])
        with precision(case.has_64_bits):
            graph, applied = draw_rewrites(case)
        drawn = {type(each).__name__ for each in applied} | {op.name for op in graph.walk()}
        if drawn & missing and math.prod(case.mesh.values()) > 1:
            check(case, "rewritten_forced")
            if not (missing := missing - drawn):
                return
    pytest.fail(f"{missing} never came up. Draw each rewrite in tests/fuzz/rewrites.py.")
