"""Runs a fixed share of the model fuzzer's work, and checks the fuzzer itself."""

import os
import time
import typing
from dataclasses import replace
from functools import partial

import jax
import numpy as np
import pytest

from meshcut.hardware.target import Link, Target
from meshcut.passes import Rewrite
from tests.fuzz.models.blocks import BIASED
from tests.fuzz.models.campaign import FAILURES, RUNAWAY_S, counting_work, record_of, run_part_of_seed, run_seed, totals
from tests.fuzz.models.cases import Case, Kind, Outcome, Setup, draw, judge_refusal, run_cases
from tests.fuzz.models.model import Model
from tests.fuzz.models.reference import draw_samples, rounding_spreads
from tests.support.campaigns import Log, Result, run_in_processes

SCANNED = Model(
    (("scale_by_maximum", 0),), 4, "scanned", "none", "squared_error", "none", False, "float32", 8, 32, 16, 96, 7
)
ON_TWO = Setup({"data": 2}, Target(2, Link(), Link(), 1e9, 5e9), engine=None, is_optimized=False, weights_axis=None)
DISTURBANCE = 1


def capped(*shares):
    return [Case(None, {"as_written": True}), *(Case(share, {"microbatches": 1}, DISTURBANCE) for share in shares)]


OCCASIONS = {
    "DelaySlices": (replace(SCANNED, loss="next_token", depth=1, classes=2000, examples=2), capped(0.6, 0.4)),
    "FuseAttention": (replace(SCANNED, blocks=(("attention", 1),), checkpoint="layer"), capped(40)),
    "KeepActivations": (replace(SCANNED, blocks=(("maxout", 0),), checkpoint="layer"), capped(4)),
    "LookUpByRow": (replace(SCANNED, loss="indexed", depth=1, classes=2000, examples=2), capped(0.6, 0.4)),
    "TileTemporaries": (replace(SCANNED, loss="hinge", depth=2, classes=400), capped(0.6, 0.4)),
    "MergeRowSlices": (replace(SCANNED, stack="sliced", depth=6), [Case(None, {"stages": 2}, DISTURBANCE)]),
    "Microbatch": (replace(SCANNED, loss="worst_example"), [Case(None, {"microbatches": 2}, DISTURBANCE)]),
    "MultiplyInFloat8": (replace(SCANNED, blocks=(("float8_matmul", 0),)), capped(0.7)),
    "PipelineStages": (replace(SCANNED, blocks=(("top_k_experts", 1),)), [Case(None, {"stages": 2}, DISTURBANCE)]),
    "RematerializeBranches": (replace(SCANNED, blocks=(("skip_at_random", 0),), depth=1), capped(0.8, 0.6)),
    "RematerializeGroups": (replace(SCANNED, checkpoint="layer", depth=25), capped(0.7, 0.5)),
    "RematerializeScans": (SCANNED, capped(0.7, 0.5)),
    "RematerializeSegments": (replace(SCANNED, stack="unrolled", blocks=(("mlp", 0), ("norm", 2))), capped(0.6, 0.5)),
    "Reroll": (replace(SCANNED, stack="unrolled"), [Case(None, {"stages": 2}, DISTURBANCE)]),
    "RouteBiases": (replace(SCANNED, blocks=(("sorted_experts", BIASED),)), capped(0.7)),
    "RouteExperts": (replace(SCANNED, blocks=(("sorted_experts", 0),)), capped(0.7)),
    "UpdateRows": (
        replace(SCANNED, optimizer="adagrad", depth=1, classes=20_001),
        [Case(None, {"microbatches": 2}, DISTURBANCE)],
    ),
}
"""For each rewrite, a model and some cases in one of which the search should choose it."""


def first_outcome_with(rewrite):
    model, cases = OCCASIONS[rewrite]
    finished = (
        each for each in run_cases(model, ON_TWO, cases, seed=0) if each.kind not in (Kind.COMPILING, Kind.RUNNING)
    )
    return next((each for each in finished if rewrite in each.passes or each.kind == Kind.ERROR), None)


@pytest.mark.parametrize("rewrite", [each.__name__ for each in typing.get_args(Rewrite)])
def test_the_search_chooses_every_rewrite_on_a_mesh_and_the_answer_is_right(rewrite):
    outcome = first_outcome_with(rewrite)
    assert outcome, f"The search never chose {rewrite}."
    assert outcome.kind == Kind.CLEAN, outcome.detail


@pytest.mark.parametrize("rewrite", ["Microbatch", "RematerializeScans"])
def test_the_fuzzer_finds_a_gradient_that_a_recomputed_maximum_loses(rewrite, monkeypatch):
    """The test above passes with the same cases. Here the compiler sees no decisions and no meetings."""
    monkeypatch.setattr("meshcut.passes.floats.decisions.examined_by", lambda op: [])
    monkeypatch.setattr("meshcut.passes.floats.conflicts.find_meetings", lambda flow: [])
    monkeypatch.setattr("meshcut.passes.remat.scans._statistics", lambda *_: set())
    monkeypatch.setattr("meshcut.passes.floats.materialize.find_forks", lambda flow: [])
    assert first_outcome_with(rewrite).kind == Kind.WRONG


def test_the_fuzzer_finds_a_share_of_a_sum_that_is_rounded(monkeypatch):
    model, cases = replace(SCANNED, depth=1, opposed_dtype="bfloat16"), [Case(None, {"microbatches": 2}, DISTURBANCE)]
    assert list(run_cases(model, ON_TWO, cases, seed=0))[-1].kind == Kind.CLEAN
    monkeypatch.setattr("meshcut.ir.ArrayType.as_terms", lambda array, reduce_op=None: array)
    monkeypatch.setattr("meshcut.spmd.verifier.is_narrow_float", lambda dtype: False)
    assert list(run_cases(model, ON_TWO, cases, seed=0))[-1].kind == Kind.WRONG


@pytest.mark.parametrize("seed", [*range(5), 1_000_016])
def test_drawn_models(seed):
    outcomes = list(run_seed(seed))
    assert [each for each in outcomes if each.kind in FAILURES | {Kind.ILL_CONDITIONED}] == []
    assert any(each.kind == Kind.CLEAN for each in outcomes)


@pytest.mark.parametrize("seed", [2100155, 2200106])
def test_second_derivatives_through_nested_custom_rules_can_be_traced(seed):
    model, *_ = draw(seed)
    with jax.enable_x64():
        state, batch = model.draw_inputs(np.random.default_rng(0))
        assert jax.tree.structure(jax.eval_shape(model.step, state, batch)[0]) == jax.tree.structure(state)


ONCE_FALSELY_REFUSED = {309042: (0, 2), 311014: (0, 2), 312029: (6, 7)}
ONCE_RUNAWAY = {310023: (3, 4), 315001: (0, 2), 315019: (0,), 1200009: (0, 1)}
"""For each seed, the case that failed, after the one that its cap is a share of."""
STILL_FALSELY_REFUSED = {1200207: (0, 2), 1300208: (0, 2, 3, 4), 1800069: (0, 2, 3, 4), 1800124: (3, 4)}
STILL_RUNAWAY = {1200104: (3, 4)} | dict.fromkeys([1200073, 1200193, 1200276, 1200310, 1200337, 1200376], (0, 2))
STILL_RUNAWAY |= dict.fromkeys([1300029, 1300110, 1300195, 2100108, 2100356], (0, 1))
STILL_RUNAWAY |= {1500062: (3, 4)} | dict.fromkeys([1500077, 1600001], (0, 2))
STILL_RUNAWAY |= dict.fromkeys([1700012, 1700088, 1800006, 1800045], (0, 2))
STILL_RUNAWAY |= {1800128: (0, 1)} | dict.fromkeys([1800023, 1800140], (3, 4))
STILL_FALSELY_REFUSED |= {2200024: range(8), 2200063: range(6)}
STILL_RUNAWAY |= {2200000: range(8), 2200013: range(8), 2200054: range(8)}


def slowness():
    """Returns how many times slower this core is, up to three, than one that sums 40 million squares a second."""
    began_s = time.thread_time()
    sum(n * n for n in range(40_000_000))
    return min(max(time.thread_time() - began_s, 1), 3)


def failures_of(seed, falsely_refused, runaway):
    task = partial(run_part_of_seed, (falsely_refused | runaway)[seed], seed in falsely_refused)
    limit_s = RUNAWAY_S
    if seed in (310023, 315001, 1200009):  # These take that long on a slow core, so their work is counted too.
        task, limit_s = partial(counting_work, task), slowness() * RUNAWAY_S
    (result,) = run_in_processes(task, [seed], 1, limit_s, 1)
    return [each for each in record_of(result)["outcomes"] if each["kind"] in FAILURES]


@pytest.mark.processes
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("seed", ONCE_FALSELY_REFUSED | ONCE_RUNAWAY)
def test_a_small_model_is_planned_soon_and_is_not_refused_if_it_fits(seed, request):
    if seed == (315001 if jax.__version_info__ >= (0, 11) else 1200009):
        request.applymarker(pytest.mark.xfail(reason="a known issue", strict=True, raises=AssertionError))
    assert failures_of(seed, ONCE_FALSELY_REFUSED, ONCE_RUNAWAY) == []


def test_a_compilation_that_does_too_much_work_is_a_runaway(monkeypatch):
    monkeypatch.setattr("tests.fuzz.models.campaign.RUNAWAY_OPERATIONS", 100)
    outcomes = counting_work(partial(run_cases, replace(SHORT, depth=1), ON_TWO, [Case()]), 0)
    assert [each.kind for each in outcomes if each.kind in FAILURES] == [Kind.RUNAWAY]


@pytest.mark.processes
@pytest.mark.timeout(1800)
@pytest.mark.skipif(jax.__version_info__ >= (0, 11), reason="Other releases give these seeds other sizes.")
@pytest.mark.xfail(reason="a known issue", strict=True, raises=AssertionError)
def test_a_small_model_of_a_later_campaign_is_planned_soon_and_is_not_refused_if_it_fits():
    """Each open seed takes minutes, so this shows one. MODEL_SEED chooses another."""
    seed = int(os.environ.get("MODEL_SEED", 1800124))
    assert failures_of(seed, STILL_FALSELY_REFUSED, STILL_RUNAWAY) == []


def test_a_cap_is_not_refused_if_loops_save_far_more_than_their_estimate():
    model, setup, (uncapped, _, capped, *_) = draw(309042)
    outcomes = run_cases(model, setup, [uncapped, replace(capped, cap_share=0.45)], 309042)
    assert [each.kind for each in outcomes if each.kind not in (Kind.COMPILING, Kind.RUNNING)] == [Kind.CLEAN] * 2


@pytest.mark.parametrize(
    ("refused_flags", "other_flags", "peak_bytes", "kind"),
    [
        ({}, {}, 90, Kind.FALSELY_REFUSED),
        ({}, {"microbatches": 4}, 100, Kind.FALSELY_REFUSED),
        ({}, {"microbatches": 4}, 101, Kind.REFUSED),
        ({"as_written": True}, {}, 90, Kind.REFUSED),
        ({"as_written": True}, {"as_written": True}, 90, Kind.FALSELY_REFUSED),
        ({"as_written": True}, {"as_written": True, "microbatches": 1}, 90, Kind.FALSELY_REFUSED),
        ({"as_written": True}, {"as_written": True, "microbatches": 3}, 90, Kind.REFUSED),
        ({"microbatches": 2}, {"microbatches": 4}, 90, Kind.REFUSED),
    ],
)
def test_a_refusal_is_false_if_another_case_fits_its_cap(refused_flags, other_flags, peak_bytes, kind):
    refusal = Outcome(Kind.REFUSED, Case(0.5, refused_flags), cap_bytes=100)
    other = Outcome(Kind.CLEAN, Case(None, other_flags), peak_bytes=peak_bytes)
    assert judge_refusal(refusal, [refusal, other]).kind == kind


def test_a_refusal_is_false_if_its_cap_was_suggested():
    refusal = Outcome(Kind.REFUSED, Case(suggested_share=1), cap_bytes=100)
    assert judge_refusal(refusal, [refusal]).kind == Kind.FALSELY_REFUSED


SHORT = replace(SCANNED, examples=6, length=8)
GATED = replace(SHORT, blocks=(("gate_in_a_kernel", 2),), stack="unrolled", optimizer="momentum", dtype="float64")
OVERESTIMATED = {
    "a larger cap": (
        replace(SHORT, blocks=(("scale_by_maximum", 9),), depth=8, loss="cross_entropy", width=12),
        Setup({"data": 4}, Target(4, Link(1e9, 0), Link(1e9, 0), 1e7, 2e6), None, False, weights_axis="data"),
        [Case(None, {"as_written": True}), Case(0.77), Case(0.41)],
    ),
    "no microbatches": (
        replace(GATED, classes=150),
        Setup({"data": 1}, Target(2, Link(1e9, 5e-6), Link(1e9, 5e-6), 1e11, 2e10), None, False, weights_axis=None),
        [Case(None, {"as_written": True}), Case(0.82, {"microbatches": 1}, 569), Case(0.53, {}, 860)],
    ),
}
"""Cases of which the second finds a plan that fits the cap of the third, although its estimate does not."""


@pytest.mark.parametrize("option", OVERESTIMATED)
def test_a_cap_is_not_refused_if_another_option_leads_to_a_plan_that_fits_it(option):
    kinds = {each.kind for each in run_cases(*OVERESTIMATED[option], seed=0)}
    assert Kind.CLEAN in kinds
    assert kinds.isdisjoint(FAILURES)


def test_a_hang_is_a_failure_and_while_compiling_it_is_a_runaway():
    stages = enumerate([Kind.COMPILING, Kind.RUNNING])
    records = {
        seed: record_of(Result(seed, [Outcome(kind, Case())], "silent", timed_out=True)) for seed, kind in stages
    }
    assert totals(records).items() >= {"runaway_seeds": [0], "failed_seeds": [0, 1]}.items()


def test_ill_conditioning_excuses_only_a_case_with_disturbed_bits():
    outcomes = enumerate(Outcome(Kind.ILL_CONDITIONED, Case(disturbance=each)) for each in (0, DISTURBANCE))
    records = {seed: record_of(Result(seed, [outcome], "", timed_out=False)) for seed, outcome in outcomes}
    assert totals(records).items() >= {"ill_conditioned_seeds": [0, 1], "failed_seeds": [0]}.items()


@pytest.mark.processes
def test_a_hang_or_a_crash_costs_only_its_own_item():
    programs = ["[1]", "exec('while True: pass')", "__import__('os')._exit(1)", "[2]"]
    results = [each[1:] for each in run_in_processes(eval, programs, jobs=1, limit_s=4, reuses=9)]
    assert [(messages, bool(failure), timed_out) for messages, failure, timed_out in results] == [
        ([1], False, False),
        ([], True, True),
        ([], True, False),
        ([2], False, False),
    ]


def test_a_log_that_was_cut_short_is_resumed(tmp_path):
    Log(path := tmp_path / "log").add(3, {"devices": 2})
    path.write_text(path.read_text() + '\n[4, {"dev')
    Log(path).add(5, "five")
    assert Log(path).records == {3: {"devices": 2}, 5: "five"}


def test_random_rounding_keeps_the_ties_of_a_well_conditioned_model():
    """Otherwise it would lose the gradient of the maximum itself, and excuse a compiler that does."""
    (sample, *_) = draw_samples(model := replace(SHORT, depth=2, loss="worst_example"), seed=0)
    (spread,) = rounding_spreads(model, [sample])
    assert 0 < spread["1/gradients/embedding"] < sample.tolerances["1/gradients/embedding"]
