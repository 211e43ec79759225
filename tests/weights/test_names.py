"""Each array of the weights reaches its leaf, or the run is refused."""

import json

import jax
import jax.numpy as jnp
import numpy as np
import optax
import pytest

from meshcut import BadInput, Weights
from meshcut.commits.safetensors_header import LENGTH
from tests.weights.support import assert_same, first_state, holding, saved, start_of, values

A, B = values(4, 6), values(4, 6, seed=1)


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def random_job(*names, **fields):
    return holding(lambda key: {name: jax.random.normal(key, A.shape) for name in names}, **fields)


@pytest.mark.parametrize(
    ("stored", "leaf"),
    [
        ("h.0.mlp.weight", "h/0/mlp/weight"),
        ("h/0/mlp/weight", "h.0.mlp.weight"),
        ("layers.0.q_proj", "layers_0/q_proj"),
        ("Dense_0/kernel", "Dense_0/kernel/value"),
        ("dense.kernel", "dense/kernel/.value"),
        ("dense/kernel/value", "dense/kernel"),
        ("attention/value", "attention/value/value"),
    ],
)
def test_the_same_name_in_another_spelling_is_found(stored, leaf):
    assert_same(first_state(random_job(leaf), saved("w.safetensors", {stored: A})), {leaf: A})


def test_an_exact_name_comes_first_and_a_name_that_fits_two_leaves_is_refused():
    job = random_job("a.b", "a/b")
    assert_same(first_state(job, saved("w.safetensors", {"a.b": A, "a/b": B})), {"a.b": A, "a/b": B})
    with pytest.raises(BadInput, match=r"a_b of .* and the state's a\.b, a/b cannot be paired"):
        start_of(job, saved("w.safetensors", {"a_b": A}))


def test_renamings_apply_in_turn_to_the_files_names_before_the_prefix():
    file = saved("w.safetensors", {"transformer.h.0.w": A, "transformer.h.1.w": B})
    rename = [r"^transformer\.(?=h)=", r"^h\.(\d+)=block\1"]
    wanted = {"params/block0/w": A, "params/block1/w": B}
    assert_same(first_state(random_job(*wanted), f"params={file}", rename), wanted)


@pytest.mark.parametrize("rename", ["(=x", "a", r"a=\2"])
def test_a_renaming_that_makes_no_sense_is_refused(rename):
    with pytest.raises(BadInput, match=r"REGEX=TEXT|regular expression"):
        start_of(random_job("a"), saved("w.safetensors", {"a": A}), rename)


def test_an_unused_array_that_fits_a_random_leaf_is_refused_until_it_is_renamed_or_ignored():
    job, file = random_job("up", "down"), saved("w.safetensors", {"up": A, "down_proj": B})
    with pytest.raises(BadInput, match=r"down_proj of .* the shape of down, .* --rename '\^down_proj\$=down'"):
        start_of(job, file)
    assert_same(first_state(job, file, "^down_proj$=down"), {"up": A, "down": B})
    assert_same(first_state(job, file, ignore="_proj"), jax.jit(job.init)(jax.random.key(0)) | {"up": A})


def test_an_unused_array_is_offered_to_a_constant_weight_but_not_to_an_optimizers_leaf():
    file = saved("w.safetensors", {"w": A, "ln.weight": values(6), "head": B})
    job = holding(lambda key: {"params": {"w": jnp.zeros((4, 6)), "scale": jnp.ones(6)}, "mu": jnp.zeros((4, 6))})
    with pytest.raises(BadInput, match=r"ln\.weight of .* params/scale"):
        start_of(job, f"params={file}")
    with pytest.raises(BadInput, match=r"head of .* would start without it"):
        start_of(job, f"params={file}", r"ln\.weight=scale")


@pytest.mark.parametrize(
    ("name", "array"),
    [("model.0.q.bias", values(6)), ("model.0.q_norm.weight", values(3)), ("model.1.q.weight", B), ("head.w", B)],
)
def test_a_model_that_lacks_a_stored_array_is_refused_until_that_is_ignored(name, array):
    job, file = random_job("model.0.q.weight"), saved("w.safetensors", {"model.0.q.weight": A, name: array})
    with pytest.raises(BadInput, match=f"{name} of .* is the name of no leaf"):
        start_of(job, file)
    assert_same(first_state(job, file, ignore=name), {"model.0.q.weight": A})


@pytest.mark.parametrize(("name", "array"), [("head.w", A), ("vision.patches", values(7, 7))])
def test_a_copy_or_another_models_array_may_go_unused_only_if_every_weight_is_loaded(name, array):
    file = saved("w.safetensors", {"model.w": A, name: array})
    assert_same(first_state(random_job("model.w"), file), {"model.w": A})
    assert f"Not in the state, and ignored: {name}." in start_of(random_job("model.w"), file).note
    with pytest.raises(BadInput, match=f"{name} of .* is the name of no leaf"):
        start_of(random_job("model.w", "new"), file)


@pytest.mark.parametrize("ignore", [(), "weight_|SCB"])
@pytest.mark.parametrize(
    ("stored", "wanted", "scale"),
    [("float8_e4m3fn", "f4", "weight_scale"), ("float8_e4m3fn", "f4", "weight_scale_inv"), ("i1", "i1", "SCB")],
)
def test_quantized_codes_load_only_with_their_scales(stored, wanted, scale, ignore):
    arrays = {"up.weight": A.astype(stored), f"up.{scale}": values(1)}
    file, codes = saved("w.safetensors", arrays), {"up.weight": np.zeros(A.shape, wanted)}
    with pytest.raises(BadInput, match=f"quantized.*up.{scale}"):
        start_of(holding(lambda key: codes), file, ignore=ignore)
    assert_same(first_state(holding(lambda key: codes | {f"up.{scale}": jnp.ones(1)}), file), arrays)


def test_a_small_excerpt_of_a_model_needs_no_flag_if_its_modules_are_whole():
    layers = {f"h.{n}.{name}": A + n for n in range(12) for name in "wb"}
    with pytest.raises(BadInput, match="is the name of no leaf"):
        start_of(random_job("h.1.w", "h.1.b"), saved("w.safetensors", layers))
    file = saved("w.safetensors", layers | {f"h.1.{name}.w": B for name in "cdefghi"})
    assert_same(first_state(random_job("h.1.w", "h.1.b"), file), {"h.1.w": A + 1, "h.1.b": A + 1})
    with pytest.raises(BadInput, match=r"h\.1\.b of .* is the name of no leaf"):
        start_of(random_job("h.1.w"), file)


def test_a_mask_needs_no_flag_beside_a_new_head():
    file = saved("w.safetensors", {"model.w": A, "model.attention.bias": np.tri(5)})
    assert list(start_of(random_job("model.w", "head"), file).choice.arrays) == ["model.w"]


def test_scales_in_a_tree_of_their_own_are_not_passed_over():
    file = saved("w.safetensors", {"params/w": A.astype("float8_e4m3fn"), "scales/w": values(1)})
    with pytest.raises(BadInput, match="scales/w"):
        start_of(random_job("params/w"), file)


def test_a_whole_model_wins_over_the_shards_beside_it_as_in_transformers(tmp_path):
    shard = saved("model-00001-of-00001.safetensors", {"a": B})
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": {"a": shard}}))
    saved("model.safetensors", {"a": A})
    assert_same(first_state(random_job("a"), "."), {"a": A})
    saved("adapter_model.safetensors", {"a.lora": B})
    with pytest.raises(BadInput, match="both a model and an adapter"):
        start_of(random_job("a"), ".")


@pytest.mark.parametrize(
    "derive", [np.transpose, np.tanh, lambda w: w > 0, lambda w: w != 0, lambda w: np.abs(w).max() / 127]
)
def test_a_leaf_that_numpy_may_have_derived_from_a_loaded_one_is_refused(derive):
    file = saved("w.safetensors", {"w": A})
    with pytest.raises(BadInput, match="nothing shows whether other follows"):
        start_of(holding(lambda key: {"w": B, "other": derive(B)}), file)


def test_an_optimizer_and_a_new_head_do_not_follow_from_a_weight_that_numpy_has_drawn():
    def init(key):
        return {
            "w": B,
            "adam": optax.adam(0.1).init({"w": B}),
            "scale": jnp.ones(3),
            "head": jax.random.normal(key, [3]),
        }

    assert_same(first_state(holding(init), saved("w.safetensors", {"w": A})), init(jax.random.key(0)) | {"w": A})


def test_nothing_is_left_stale_by_a_table_that_the_file_only_repeats():
    state = {"table": B, "rate": np.float32(3e-4), "step": np.int32(0)}
    assert_same(first_state(holding(lambda key: state), saved("w.safetensors", {"table": B})), state)


@pytest.mark.parametrize("count", [lambda w: (w > 0).sum(), lambda w: np.count_nonzero(w < 0), np.linalg.matrix_rank])
def test_a_round_number_that_numpy_has_derived_from_a_loaded_leaf_is_refused(count):
    with pytest.raises(BadInput, match="whether count follows"):
        start_of(holding(lambda key: {"w": B, "count": np.int32(count(B))}), saved("w.safetensors", {"w": A}))


@pytest.mark.parametrize("number", [int((B > 0).sum()), int((B == 0).sum()), round(float(B.max()), 1)])
@pytest.mark.parametrize("leaf", [np.float32, jnp.asarray, lambda x: jnp.full(3, x), lambda x: x * jnp.ones(3)])
def test_a_round_number_that_was_derived_before_init_is_refused(number, leaf):
    with pytest.raises(BadInput, match="whether count follows"):
        start_of(holding(lambda key: {"w": B, "count": leaf(number)}), saved("w.safetensors", {"w": A}))


def test_an_array_of_another_shape_can_be_left_out():
    job, file = random_job("body", "head"), saved("w.safetensors", {"body": A, "head": values(2, 6)})
    with pytest.raises(BadInput, match="--ignore-weights 'head'"):
        start_of(job, file)
    assert list(start_of(job, file, ignore="head").choice.arrays) == ["body"]


def test_every_source_counts_and_two_may_not_disagree():
    a, b = saved("a.safetensors", {"w": A}), saved("b.safetensors", {"w": B})
    wanted = {"policy/w": A, "reference/w": A, "reward/w": B}
    job = random_job(*wanted)
    assert_same(first_state(job, [f"policy={a}", f"reference={a}", f"reward={b}"]), wanted)
    with pytest.raises(BadInput, match=r"policy/w would be both w of a\.safetensors and w of b\.safetensors"):
        start_of(job, [f"policy={a}", f"policy={b}"])
    with pytest.raises(BadInput, match="No array in rewrad="):
        start_of(job, [f"policy={a}", f"rewrad={b}"])


def test_a_job_declares_weights_by_exact_names_and_a_flag_takes_precedence():
    declared = Weights(saved("a.safetensors", {"x": A, "unused": B}), leaves={"first": "x", "second": "x"})
    job = random_job("first", "second", init_from=[declared])
    assert_same(first_state(job, None), {"first": A, "second": A})
    assert_same(first_state(job, saved("b.safetensors", {"second": B})), {"first": A, "second": B})
    with pytest.raises(BadInput, match="no leaf second"):
        start_of(random_job("first", init_from=declared), None)


def test_a_tied_array_is_found_by_the_files_metadata():
    file = saved("w.safetensors", {"lm_head.weight": A}, {"wte.weight": "lm_head.weight", "format": "pt"})
    np.testing.assert_array_equal(first_state(random_job("wte/weight", "x"), file)["wte/weight"], A)


@pytest.mark.parametrize("is_tied", [True, False])
def test_a_tied_head_is_found_by_the_models_configuration(tmp_path, is_tied):
    saved("model.safetensors", {"embed.weight": A})
    config = {"model_type": "llama", "vocab_size": 4, "tie_word_embeddings": is_tied}
    (tmp_path / "config.json").write_text(json.dumps(config))
    assert (first_state(random_job("embed.weight", "lm_head.weight"), ".")["lm_head.weight"] == A).all() == is_tied


@pytest.mark.parametrize(
    ("fields", "encoding", "is_tied"),
    [
        ({"vocab_size": 4, "time_step_limit": [0, float("inf")]}, "utf-8", True),
        ({"vocab_size": 4}, "utf-16", True),
        ({"text_config": {"vocab_size": 4}}, "utf-8-sig", True),
        ({"text_config": {}}, "utf-8", True),
        ({"text_config": {"vocab_size": 4, "tie_word_embeddings": False}}, "utf-8", False),
    ],
)
def test_a_configuration_is_read_in_every_form_that_python_writes(tmp_path, fields, encoding, is_tied):
    saved("model.safetensors", {"embed_tokens.weight": A})
    (tmp_path / "config.json").write_text(json.dumps({"model_type": "any", **fields}), encoding)
    state = first_state(random_job("embed_tokens.weight", "lm_head.weight"), ".")
    assert (state["lm_head.weight"] == A).all() == is_tied


def test_a_configuration_that_cannot_be_read_is_refused_only_if_the_head_depends_on_it(tmp_path):
    saved("model.safetensors", {"embed.weight": A})
    (tmp_path / "config.json").write_text('{"model_type": "lla')
    assert_same(first_state(random_job("embed.weight"), "."), {"embed.weight": A})
    with pytest.raises(BadInput, match=r"Cannot read .*config\.json"):
        first_state(random_job("embed.weight", "lm_head/weight"), ".")


@pytest.mark.parametrize("path", [".", "model.safetensors.index.json"])
def test_a_folder_is_read_by_its_index(tmp_path, path):
    for variant, scale in (("", 1), (".fp16", 2)):
        files = {name: f"model{variant}-0000{n}-of-00002.safetensors" for n, name in enumerate("ab", 1)}
        for name, array in {"a": A, "b": B}.items():
            saved(files[name], {name: scale * array})
        (tmp_path / f"model.safetensors.index{variant}.json").write_text(json.dumps({"weight_map": files}))
    saved("consolidated.safetensors", {"a": B, "tok_embeddings": B})
    assert_same(first_state(random_job("a", "b"), path), {"a": A, "b": B})


def test_a_folder_without_an_index_is_read_without_its_variants_and_hidden_files(tmp_path):
    saved("model.safetensors", {"a": A})
    saved("model.fp16.safetensors", {"a": A.astype("f2")})
    (tmp_path / "._model.safetensors").write_bytes(b"\0\5\x16\7")
    assert_same(first_state(random_job("a"), "."), {"a": A})
    assert "not read: model.fp16.safetensors" in start_of(random_job("a"), ".").note


def test_an_array_of_an_unknown_type_matters_only_if_it_is_used(tmp_path):
    tensors = {"a": ("F32", [4, 6], [0, 96]), "packed": ("F4", [4, 6], [96, 108])}
    header = json.dumps({k: dict(zip(("dtype", "shape", "data_offsets"), v, strict=True)) for k, v in tensors.items()})
    (file := tmp_path / "w.safetensors").write_bytes(
        LENGTH.pack(len(header)) + header.encode() + A.tobytes() + bytes(12)
    )
    assert_same(first_state(random_job("a"), file, ignore="packed"), {"a": A})
    with pytest.raises(BadInput, match=r"packed is unknown F4\[4, 6\]"):
        start_of(random_job("a", "packed"), file)


@pytest.mark.parametrize(
    ("content", "cause"),
    [(b"version https://git-lfs.github.com/spec/v1\n", "LFS"), (b"PK\3\4\0\0\b\b\0\0", "torch.save")],
)
def test_a_file_of_another_kind_is_refused_with_the_cause(tmp_path, content, cause):
    (tmp_path / "model.safetensors").write_bytes(content)
    with pytest.raises(BadInput, match=cause):
        start_of(random_job("a"), ".")


def test_a_url_is_not_taken_for_a_path():
    with pytest.raises(BadInput, match="URL"):
        start_of(random_job("a"), "params=https://bucket/model")
