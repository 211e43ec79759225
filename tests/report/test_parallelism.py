"""A plan opens with sentences that name its parallelism, and a slow one shows its progress."""

import logging

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.planner.explain.parallelism import _short_names
from meshcut.report import planning_progress as progress


def plan_of(stored, used, rows):
    """Plans one layer whose weight is stored and used in the given shardings, with its input split as `rows`."""

    def step(state, x):
        def loss(w):
            return meshcut.constrain(x @ meshcut.constrain(w, used), P(*rows, used[1])).sum()

        return {"up": state["up"] - jax.grad(loss)(state["up"])}, {"loss": loss(state["up"])}

    batch = np.zeros((64, 1024, 256), np.float32)
    rules = {"": stored}, {"": P(*rows)}
    job = meshcut.Job({"x": 4, "y": 2}, lambda _: {"up": jnp.ones((256, 1024))}, lambda _: batch, step, *rules)
    return meshcut.plan(job)


@pytest.mark.parametrize(
    ("stored", "used", "rows", "sentence"),
    [
        (P(), P(None, None), (("x", "y"), None), "Data parallelism over 8 devices."),
        (P(("x", "y")), P(None, None), (("x", "y"), None), "FSDP over 8 devices."),
        (P("x", "y"), P(None, "y"), ("x", None), "FSDP over 4 devices with 2-way tensor parallelism."),
        (P(), P(None, None), ("x", "y"), "Data parallelism over 4 devices with 2-way sequence parallelism."),
    ],
)
def test_the_report_opens_with_the_name_of_the_strategy(stored, used, rows, sentence):
    assert str(plan_of(stored, used, rows)).splitlines()[2] == sentence


@pytest.mark.parametrize(
    ("pattern", "ending"), [("{}", ""), ("params/layers/3/{}", "/kernel"), ("model.blocks.0.{}", "/kernel/value")]
)
def test_weights_are_named_by_what_tells_them_apart(pattern, ending):
    names = ["up", "head", "self/query", "cross/query"]
    assert list(_short_names([pattern.format(name) + ending for name in names]).values()) == names


def test_a_warning_is_shown_at_once_while_planning(capsys):
    said, logger = [], logging.getLogger("meshcut.job.guarded_imports")
    for say in (None, said.append):
        with progress.planning_progress(say):
            logger.warning("Meshcut does not import %s", "theirs.py")
    assert [capsys.readouterr().err] == [f"{line}\n" for line in said] == ["Meshcut does not import theirs.py\n"]


def test_stages_are_shown_only_once_planning_is_slow(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    said = []
    with progress.planning_progress(said.append):
        logging.getLogger("meshcut.compiler").info("A quick stage")
        monkeypatch.setattr(progress, "QUIET_FOR_S", 0)
        meshcut.jit(jnp.sin, {"x": 2}).plan(np.ones(8, np.float32))
    stages = [line.split(": ")[1].split()[0] for line in said]
    assert stages == ["Tracing", "Choosing", "Compiling"]
    assert not logging.getLogger("meshcut.compiler").handlers
