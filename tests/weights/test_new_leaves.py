"""A leaf that a run gains later follows from the weights that the run was started with."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from safetensors.numpy import load_file

import meshcut
from tests.weights.support import holding, saved, values

pytestmark = pytest.mark.processes


@pytest.fixture
def train(tmp_path):
    """Returns a function that trains with some further leaves, and returns the first number of each leaf."""

    def train(steps, *more, **flags):
        def init(key):
            params = jax.random.normal(key, (4,))
            return {"params": params} | {name: params if name == "reference" else jnp.zeros(4) for name in more}

        def step(state, x):
            return (state | {"params": state["params"] + x}, {})

        job = meshcut.Job({"x": 1}, init, lambda _: np.float32(1), step)
        meshcut.train(job, steps=steps, run_dir=tmp_path / "run", allow_changes={"state"}, observers=[], **flags)
        meshcut.export(tmp_path / "run", out := tmp_path / "out.safetensors")
        return {name: array[0] for name, array in load_file(out).items()}

    return train


@pytest.fixture
def pretrained(tmp_path, train):
    file = saved(tmp_path / "pretrained.safetensors", {"params": np.full(4, 100, "f4")})
    assert train(1, init_from=file) == {"params": 101}
    return file


@pytest.mark.parametrize("loads_more", [False, True])
def test_the_first_weights_are_remembered_through_a_change_of_leaves(tmp_path, train, pretrained, loads_more):
    flags = {"init_from": saved(tmp_path / "mu.safetensors", {"mu": np.ones(4, "f4")})} if loads_more else {}
    assert train(2, "reference", "mu", **flags) == {"params": 102, "reference": 100, "mu": loads_more}
    assert train(1, "reference", "mu", from_step=0) == {"params": 101, "reference": 100, "mu": loads_more}


def test_first_weights_that_have_changed_or_gone_refuse_only_a_leaf_that_needs_them(train, pretrained):
    saved(pretrained, {"params": np.full(4, 7, "f4")})
    with pytest.raises(meshcut.BadInput, match="The new reference would follow from the weights"):
        train(2, "reference")
    assert train(2, "mu") == {"params": 102, "mu": 0}
    pretrained.unlink()
    with pytest.raises(meshcut.BadInput, match="The new reference would follow from the weights"):
        train(3, "mu", "reference")
    with pytest.raises(meshcut.BadInput, match="no weights at"):
        train(1, "mu", from_step=0)
    saved(pretrained, {"params": np.full(4, 100, "f4")})
    assert train(3, "mu", "reference") == {"params": 103, "mu": 0, "reference": 100}


def test_a_renaming_is_not_excused_by_the_first_weights_or_by_another_loaded_leaf(tmp_path):
    def train(steps, names, *files):
        job = holding(lambda _: {name: jnp.zeros(4) for name in names}, {"x": 1})
        meshcut.train(job, steps=steps, run_dir=tmp_path / "run", allow_changes={"state"}, init_from=files)

    first, teacher = (
        saved(tmp_path / f"{part}.safetensors", {f"{part}/a.w": values(4)}) for part in ("params", "teacher")
    )
    train(1, ["params/a.w", "opt/0"], first)
    with pytest.raises(meshcut.BadInput, match=r"params/a\.w would be dropped"):
        train(2, ["params/a/w", "opt/0"], first)
    with pytest.raises(meshcut.BadInput, match="opt/0 would be dropped"):
        train(2, ["params/a.w", "opt/1", "teacher/a.w"], teacher)
