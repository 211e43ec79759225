"""What `init` derives from a loaded weight comes from the loaded value, and nothing else changes."""

import jax
import jax.numpy as jnp
import numpy as np
import optax
import pytest
from jax import lax
from jax.random import normal

from meshcut import BadInput
from tests.weights.support import KEY, assert_same, by_name, first_state, holding, saved, start_of, values

WEIGHTS = {"w": values(4, 6), "b": values(6), "scale": values(6, seed=1), "t": values(seed=2)}


def random_params(key):
    return {"w": normal(key, (4, 6)), "b": jnp.zeros(6), "scale": jnp.ones(6), "t": jnp.full((), 2.5, "f4")}


def cast(tree, dtype):
    return jax.tree.map(lambda w: w.astype(dtype), tree)


def quantised(w):
    return jnp.round(w / (jnp.abs(w).max() / 127)).astype(jnp.int8)


STATES = {
    "master copy": lambda p: {"params": (half := cast(p, jnp.bfloat16)), "master": cast(half, "f4")},
    "rounded from the master": lambda p: {"params": cast(p, jnp.bfloat16), "master": p, "ema": p},
    "master under jit": jax.jit(lambda p: {"params": (half := cast(p, jnp.bfloat16)), "master": cast(half, "f4")}),
    "average": lambda p: {"params": p, "ema": p, "copy": jax.tree.map(jnp.copy, p), "adam": optax.adam(1.0).init(p)},
    "arithmetic": lambda p: {"params": p, "twice": jax.tree.map(lambda w: 2 * w, p), "norm": optax.tree.norm(p)},
    "schedule-free": lambda p: {"params": p, "opt": optax.contrib.schedule_free_adamw(1e-3).init(p)},
    "lookahead": lambda p: {"params": p, "slow": optax.LookaheadParams.init_synced(p).slow},
    "transposed and quantised": lambda p: {"params": p, "head": p["w"].T, "small": quantised(p["w"])},
    "in a loop": lambda p: {"params": p, "rows": lax.map(lambda row: row - row.mean(), p["w"])},
    "with noise": lambda p: {"params": p, "noisy": p["w"] + normal(jax.random.key(7), (4, 6))},
}


@pytest.fixture
def params(tmp_path):
    return f"params={saved(tmp_path / 'model.safetensors', WEIGHTS)}"


@pytest.mark.parametrize("kind", STATES)
def test_the_state_is_what_init_would_make_of_the_loaded_weights(params, kind):
    found = first_state(holding(lambda key: STATES[kind](random_params(key))), params)
    assert_same(found, STATES[kind](jax.tree.map(jnp.asarray, WEIGHTS)))


@pytest.mark.parametrize("kind", ["master copy", "rounded from the master", "average"])
def test_weights_that_init_makes_with_numpy_count_too(params, kind):
    made = {"w": values(4, 6, seed=5), "b": np.zeros(6, "f4"), "scale": np.ones(6, "f4"), "t": np.float32(2.5)}
    found = first_state(holding(lambda key: STATES[kind](made)), params)
    assert_same(found, STATES[kind](WEIGHTS))


def test_a_master_copy_of_placeholders_is_filled(params):
    found = first_state(holding(lambda key: STATES["master copy"](jax.tree.map(jnp.zeros_like, WEIGHTS))), params)
    assert_same(found, STATES["master copy"](WEIGHTS))


def layer(key):
    return {"w": normal(key, (6,)), "b": jnp.zeros(6), "scale": jnp.ones(6)}


STACKINGS = {
    "vmap": lambda make, keys: jax.vmap(make)(keys),
    "map": lax.map,
    "stack": lambda make, keys: jax.tree.map(lambda *layers: jnp.stack(layers), *map(make, keys)),
}


@pytest.mark.parametrize("stacking", STACKINGS)
@pytest.mark.parametrize("kind", ["master copy", "rounded from the master"])
def test_layers_that_are_stacked_together_with_their_copies_are_filled(tmp_path, stacking, kind):
    weights = {name: values(3, 6, seed=n) for n, name in enumerate(["w", "b", "scale"])}
    job = holding(lambda key: STACKINGS[stacking](lambda each: STATES[kind](layer(each)), jax.random.split(key, 3)))
    assert_same(first_state(job, f"params={saved(tmp_path / 'w.safetensors', weights)}"), STATES[kind](weights))


def test_what_a_stacked_layer_derives_from_a_constant_weight_is_refused(tmp_path):
    def both(key):
        return {"params": (params := layer(key)), "twice": jax.tree.map(lambda w: 2 * w, params)}

    file = saved(tmp_path / "w.safetensors", dict.fromkeys(["w", "b", "scale"], values(3, 6)))
    with pytest.raises(BadInput, match="params/b and twice/b"):
        start_of(holding(lambda key: jax.vmap(both)(jax.random.split(key, 3))), f"params={file}")


@pytest.mark.parametrize("stack", [(), (3,)])
@pytest.mark.parametrize("function", [jnp.ravel, lambda w: w + 0])
def test_a_function_of_a_scalar_weight_that_the_graph_does_not_show_is_refused(tmp_path, stack, function):
    def both(key):
        params = {"w": normal(key, (6,)), "gate": jnp.ones(())}
        return {"params": cast(params, "f2"), "flat": jax.tree.map(function, params)}

    job = holding(lambda key: jax.vmap(both)(jax.random.split(key, 3)) if stack else both(key))
    with pytest.raises(BadInput, match="params/gate and flat/gate"):
        start_of(job, f"params={saved(tmp_path / 'w.safetensors', {'w': values(*stack, 6), 'gate': values(*stack)})}")


def test_a_copy_of_weights_that_are_all_one_number_is_filled(params):
    job = holding(lambda key: STATES["average"](jax.tree.map(lambda w: jnp.full(w.shape, 7.0, "f4"), WEIGHTS)))
    assert_same(first_state(job, params), STATES["average"](WEIGHTS))


@pytest.mark.parametrize("is_student_loaded", [False, True])
def test_an_equal_scalar_of_another_model_is_not_taken_for_a_copy(tmp_path, params, is_student_loaded):
    def init(key):
        student = STATES["rounded from the master"](random_params(key))
        return student | {"teacher": cast(random_params(jax.random.fold_in(key, 1)), jnp.bfloat16)}

    teacher = f"teacher={saved(tmp_path / 'teacher.safetensors', WEIGHTS | {'t': np.float32(4.5)})}"
    found = first_state(holding(init), [teacher, params][: 1 + is_student_loaded])
    assert (found["teacher/t"], found["master/t"]) == (4.5, WEIGHTS["t"] if is_student_loaded else 2.5)


@pytest.mark.parametrize("make", [jnp.ones, lambda size: np.ones(size, "f4"), lambda size: jnp.full((), 2.5, "f4")])
def test_a_new_leaf_that_may_only_share_a_constant_with_a_loaded_one_is_refused(tmp_path, make):
    def init(key):
        return {
            "w": normal(key, (4, 6)),
            "scale": (shared := make(6)),
            "head": shared if shared.ndim else shared.astype("f2"),
        }

    file = saved(tmp_path / "w.safetensors", {"w": WEIGHTS["w"], "scale": values(*np.shape(make(6)))})
    with pytest.raises(BadInput, match="head the same constant as scale"):
        start_of(holding(init), file)


def test_a_mask_that_follows_only_some_weights_keeps_its_own_constants(params):
    def state_of(p):
        return {"params": p, "mask": {"w": (p["w"] > 0).astype("f4"), "scale": jnp.ones(6)}}

    assert_same(first_state(holding(lambda key: state_of(random_params(key))), params), state_of(WEIGHTS))


def test_a_leaf_that_the_loaded_one_was_rearranged_from_is_filled(tmp_path):
    def state_of(w):
        return {"loaded": w.reshape(2, 2, 6).transpose(2, 0, 1), "w": w, "sum": w.sum(0)}

    wanted = state_of(WEIGHTS["w"])
    file = saved(tmp_path / "w.safetensors", {"loaded": wanted["loaded"]})
    assert_same(first_state(holding(lambda key: state_of(normal(key, (4, 6)))), file), wanted)


def stacked(key):
    both = normal(key, (2, 4, 6)) * 0.02
    return {"w": both[0], "other": both[1]}


def looped(key):
    def layer(key):
        return {"w": normal(key, (6,)), "other": normal(jax.random.fold_in(key, 1), (6,))}

    return lax.map(layer, jax.random.split(key, 4))


UNRELATED = {
    "one key": lambda key: {"w": normal(key, (4, 6)), "other": normal(key, (4, 6))},
    "key data": lambda key: {
        "w": normal(raw := jax.random.key_data(key), (4, 6)),
        "other": normal(raw, (4, 6)),
        "k": raw,
    },
    "equal zeros": lambda key: {"w": jnp.zeros((4, 6)), "other": jnp.zeros((4, 6))},
    "zeros like it": lambda key: {"w": (w := normal(key, (4, 6))), "other": jnp.zeros_like(w)},
    "one scale": lambda key: {"scale": (scale := jnp.sqrt(2.0)), "w": normal(key, (4, 6)) * scale},
    "rows of one draw": stacked,
    "halves of one draw": lambda key: dict(zip(("w", "other"), jnp.split(normal(key, (8, 6)), 2), strict=True)),
    "one loop": looped,
}


@pytest.mark.parametrize("kind", UNRELATED)
def test_a_leaf_that_only_resembles_the_loaded_one_stays_as_init_made_it(tmp_path, kind):
    found = first_state(holding(UNRELATED[kind]), saved(tmp_path / "w.safetensors", {"w": WEIGHTS["w"]}))
    assert_same(found, jax.jit(UNRELATED[kind])(jax.random.key(KEY)) | {"w": WEIGHTS["w"]})


def test_a_loaded_key_changes_no_other_leaf(tmp_path):
    job = holding(lambda key: {"key": key, "w": normal(key, (3,))})
    found = first_state(job, saved(tmp_path / "key.safetensors", {"key": np.array([1, 2], "u4")}))
    assert_same(found, by_name(job.init(jax.random.key(KEY))) | {"key": np.array([1, 2], "u4")})


UNCLEAR = {
    "scaled from it": lambda key: {"other": (w := normal(key, (4, 6))), "w": 2 * w},
    "a part of it": lambda key: {"other": (w := normal(key, (8, 6))), "w": w[:4]},
    "a sibling": lambda key: {"other": quantised(w := normal(key, (4, 6))), "w": jnp.tanh(w)},
    "the same part": lambda key: {"other": (w := normal(key, (8, 6)))[:4], "w": (2 * w)[:4]},
    "in one loop": lambda key: lax.map(lambda k: {"other": (w := normal(k, (6,))), "w": -w}, jax.random.split(key, 4)),
    "from a placeholder": lambda key: {"other": (w := jnp.ones((4, 6))), "w": jnp.tanh(w)},
    "one array of zeros": lambda key: dict.fromkeys(("w", "other"), jnp.zeros((4, 6))),
    "equal constants": lambda key: {"w": values(4, 6, seed=9), "other": values(4, 6, seed=9)},
}


@pytest.mark.parametrize("kind", UNCLEAR)
def test_a_related_leaf_that_cannot_be_filled_is_refused_with_both_names_unless_it_is_loaded(tmp_path, kind):
    job, file = holding(UNCLEAR[kind]), saved(tmp_path / "w.safetensors", {"w": WEIGHTS["w"]})
    with pytest.raises(BadInput, match=r"\bw\b.*\bother\b"):
        start_of(job, file)
    other = np.ones_like(job.init(jax.random.key(0))["other"])
    found = first_state(job, [file, saved(tmp_path / "other.safetensors", {"other": other})])
    np.testing.assert_array_equal(found["other"], other)


def test_a_copy_of_two_leaves_that_were_one_is_filled_only_if_they_still_agree(tmp_path):
    job = holding(lambda key: {"a": (w := normal(key, (6,))), "b": w, "copy": 2 * w})
    same = saved(tmp_path / "same.safetensors", {"a": values(6), "b": values(6)})
    np.testing.assert_array_equal(first_state(job, same)["copy"], 2 * values(6))
    with pytest.raises(BadInput, match="makes copy from an array that is both a and b"):
        start_of(job, saved(tmp_path / "different.safetensors", {"a": values(6), "b": values(6, seed=1)}))


def test_a_master_copy_of_two_models_that_began_as_one_is_filled_only_if_they_agree_but_for_rounding(tmp_path):
    job = holding(lambda key: {"policy": (w := normal(key, (6,))).astype("f2"), "master": w, "reference": w})
    base = saved(tmp_path / "base.safetensors", {"reference": values(6)})
    same = saved(tmp_path / "same.safetensors", {"policy": values(6).astype("f2")})
    np.testing.assert_array_equal(first_state(job, [same, base])["master"], values(6))
    with pytest.raises(BadInput, match="makes master from an array that is both reference and policy"):
        start_of(job, [saved(tmp_path / "tuned.safetensors", {"policy": values(6, seed=1).astype("f2")}), base])


def test_the_note_names_each_part_of_the_state_by_where_it_starts_from(tmp_path):
    def init(key):
        params = {f"layer{n}": {name: normal(key, (1,)) for name in "wb"} for n in range(20)}
        return {"params": params, "ema": cast(params["layer1"], "f2"), "opt": jax.tree.map(jnp.zeros_like, params)}

    names = {f"layer{n}/{name}" for n in range(20) for name in "wb"} - {"layer7/w", "layer7/b", "layer9/b"}
    file = saved(tmp_path / "model.safetensors", dict.fromkeys(names, values(1)))
    assert start_of(holding(init), f"params={file}").note == (
        f"37 of the state's 82 leaves start from params={file}. Computed from them: ema (2 leaves). "
        "Left to `init`: params/layer7 (2 leaves), params/layer9/b, opt (40 leaves)."
    )
