"""A fault in an optional rewrite leaves that rewrite out for a user, and still fails a test."""

import itertools
import os
import sys
from unittest import mock

import jax
import jax.numpy as jnp
import pytest

import meshcut
from meshcut.backends import mlir
from meshcut.backends.additions import name_with_shapes
from meshcut.compiler import Options, compile_function, compile_job
from meshcut.compiler.additions import compile_addition
from meshcut.compiler.proposals import attention
from meshcut.frontend.reshaping import Reshaper
from meshcut.ir.verify import InvalidGraph
from meshcut.passes import FuseAttention, UpdateRows
from meshcut.passes.attention import fuse, left_alone
from meshcut.passes.faults import STRICT_VARIABLE, pass_over, with_steady_faults
from tests.passes.support import as_written, draw


def attend(x):
    return jax.nn.dot_product_attention(x, jnp.sin(x), jnp.cos(x), is_causal=True)


@pytest.mark.parametrize("place", [(fuse, "write"), (FuseAttention, "apply"), (attention, "count_plain_attentions")])
def test_planning_goes_on_without_a_faulty_rewrite(place, monkeypatch, caplog):
    def compiled():
        return compile_function(attend, [draw(2, 12, 2, 8)], {"x": 2}, options=Options(cache=False))

    monkeypatch.setattr(*place, lambda *_: len(None))
    with pytest.raises(TypeError, match="has no len"):
        compiled()
    monkeypatch.delenv(STRICT_VARIABLE)
    assert not compiled().bundle.rewrites and "a fault in Meshcut" in caplog.text


def failing(monkeypatch, errors):
    """Has the fusion raise these errors in turn, and then work."""
    errors, apply = iter(errors), FuseAttention.apply

    def faulty(self, graph):
        if error := next(errors, None):
            raise error
        apply(self, graph)

    monkeypatch.delenv(STRICT_VARIABLE)
    monkeypatch.setattr(FuseAttention, "apply", faulty)


def plan_hash(kind, **options):
    if kind == "first":
        return compile_function(attend, [draw(2, 12, 2, 8)], {"x": 2}, options=Options(**options)).bundle.plan_hash
    step = lambda total, x: (total + (attend(x) if len(x) > 1 else x).sum(), {})  # noqa: E731
    job = meshcut.Job({"x": 2}, lambda key: jnp.zeros(()), lambda _: draw(1, 12, 2, 8), step)
    traced = Reshaper(job, False, "cpu").trace(name := name_with_shapes("step", [(2, 12, 2, 8)]))
    bundle = compile_job(job, Options(as_written=True)).bundle
    return compile_addition(name, traced, bundle, Options(**options), "step").addition.program_hash


@pytest.mark.parametrize("kind", ["first", "later"])
def test_a_fault_that_does_not_come_again_changes_no_plan(kind, monkeypatch, caplog):
    wanted = plan_hash(kind, cache=False)
    failing(monkeypatch, [RuntimeError("once")])
    assert plan_hash(kind, cache=False) == wanted and "a fault in Meshcut" not in caplog.text


@pytest.mark.parametrize("kind", ["first", "later"])
def test_a_plan_that_has_passed_over_a_fault_is_not_cached(kind, monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    wanted = plan_hash(kind, cache=False)
    with monkeypatch.context() as meanwhile:
        failing(meanwhile, itertools.repeat(RuntimeError("always")))
        assert plan_hash(kind) != wanted
    assert plan_hash(kind) == wanted


def test_a_fault_in_one_rewrites_analysis_leaves_the_others(monkeypatch, caplog):
    wanted = plan_hash("first", cache=False)
    monkeypatch.delenv(STRICT_VARIABLE)
    monkeypatch.setattr(UpdateRows, "applies_to", lambda *_: len(None))
    assert plan_hash("first", cache=False) == wanted and "a fault in Meshcut" in caplog.text


def test_a_rewrite_whose_result_is_invalid_is_left_out(monkeypatch, caplog):
    failing(monkeypatch, itertools.repeat(InvalidGraph("a decision has no origin")))
    assert plan_hash("first", cache=False) == plan_hash("first", cache=False, as_written=True)
    assert "has no origin" in caplog.text


def test_faults_that_differ_each_time_give_no_plan():
    errors = iter([KeyError(), TypeError(), ValueError()])
    with mock.patch.dict(os.environ, {STRICT_VARIABLE: ""}), pytest.raises(meshcut.MeshcutError, match="other faults"):
        with_steady_faults(lambda: pass_over(next(errors), "a rewrite"))


def test_an_interrupt_that_a_library_has_wrapped_is_no_fault(monkeypatch):
    (wrapped := RuntimeError()).__cause__ = KeyboardInterrupt()
    failing(monkeypatch, [wrapped])
    with pytest.raises(KeyboardInterrupt):
        plan_hash("first", cache=False)


def test_no_handler_of_a_signal_can_run_inside_a_walk_of_mlir():
    """Python runs them only between its own instructions."""
    module, calls = jax.jit(attend).lower(draw(2, 12, 2, 8)).compiler_ir(), []
    sys.setprofile(lambda frame, event, _: event == "call" and calls.append(frame.f_code.co_name))
    try:
        found = mlir.walk(module)
    finally:
        sys.setprofile(None)
    assert len(found) > 20 and len(calls) < 5, calls


def test_a_batch_of_gradients_is_left_alone_without_a_fault():
    def gradients(x):
        out, pull_back = jax.vjp(attend, x)
        return jax.vmap(pull_back)(jnp.stack([out, x]))

    (found,) = left_alone(as_written(gradients, draw(2, 12, 2, 8)).graph)
    assert "different widths" in found.reason
