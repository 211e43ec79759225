import contextlib
import errno
import json
import os
import shutil
import subprocess
import sys
import tracemalloc
from pathlib import Path
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
import optax
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

import meshcut
from meshcut import commits
from meshcut.errors import BadInput
from meshcut.sharding import Mesh
from meshcut.weights import export, safetensors_arrays, selection, weight_files
from meshcut.weights.loading import read_block, reopen_weights
from meshcut.weights.orbax import export_orbax
from tests.commits.support import MESH, blocks_of, flip_byte, leaf, save_step, small_schema, start_run, state_at
from tests.commits.test_shards import ARRAYS, schemas
from tests.support.weights import arrays_at, describe_weights


def exported(run_dir, schema, write=export.export_safetensors):
    save_step(start_run(run_dir, schema), commits.Shards(run_dir), 1)
    with commits.read_saved(run_dir) as reader:
        write(selection.Selection(reader), run_dir / "out")
    return run_dir / "out"


def assert_blocks_load(source, schema, state):
    if not schema.leaves:
        return
    initial = describe_weights(str(source), schema.leaves)
    on_another_machine = replace(initial, stamps=dict.fromkeys(initial.stamps, ""))
    with reopen_weights(on_another_machine, commits.Disk()) as stored:
        for rank in range(schema.mesh.size):
            for saved, expected in zip(schema.leaves, blocks_of(schema, state, rank), strict=True):
                block = np.zeros_like(expected)
                read_block(stored[saved.name], saved, rank, block)
                assert block.tobytes() == expected.tobytes(), saved.name


def test_an_export_is_safetensors_and_the_same_from_any_mesh(tmp_path):
    path = exported(tmp_path / "a", small_schema())
    loaded = safetensors.numpy.load_file(path)
    for name, array in state_at(small_schema(), 1).items():
        assert (loaded[name].dtype, loaded[name].shape) == (array.dtype, array.shape)
        assert loaded[name].tobytes() == array.tobytes()
    assert path.read_bytes() == exported(tmp_path / "b", small_schema(Mesh.of({"data": 3}))).read_bytes()


@pytest.mark.parametrize("write", [export.export_safetensors, export_orbax])
def test_a_damaged_commit_leaves_no_export(tmp_path, write):
    commit = save_step(start_run(tmp_path, small_schema()), commits.Shards(tmp_path), 1)
    flip_byte(commits.Shards(tmp_path).path(commit.save, 3), -1)
    with commits.read_saved(tmp_path) as reader, pytest.raises(commits.Damaged):
        write(selection.Selection(reader), tmp_path / "out")
    assert sorted(path.name for path in tmp_path.iterdir()) == ["log", "shards"]


def test_exporting_and_importing_never_hold_an_array(tmp_path, monkeypatch):
    monkeypatch.setattr("sys.intern", str)  # pathlib interns names, and the table of those may grow by megabytes.
    monkeypatch.setattr(selection, "WINDOW_BYTES", 1 << 20)
    schema = commits.Schema.of(MESH, [leaf(MESH, "w", (2, 1500, 2000), "float32", "data", None, "model")])
    save_step(start_run(tmp_path, schema), commits.Shards(tmp_path), 1)
    block = np.empty(schema.leaves[0].block_shape, "float32")
    tracemalloc.start()
    with commits.read_saved(tmp_path) as reader:
        export.export_safetensors(selection.Selection(reader), tmp_path / "out")
    assert tracemalloc.get_traced_memory()[1] < 3 << 20
    tracemalloc.reset_peak()
    read_block(arrays_at(tmp_path / "out")[schema.leaves[0].name], schema.leaves[0], 3, block)
    assert tracemalloc.get_traced_memory()[1] < commits.SCRATCH_BYTES
    tracemalloc.stop()
    assert block.tobytes() == blocks_of(schema, state_at(schema, 1), 3)[0].tobytes()


@settings(max_examples=60, deadline=None)
@given(ARRAYS.flatmap(lambda arrays: st.tuples(schemas(arrays), schemas(arrays))), st.sampled_from([16, 64, 512]))
def test_any_export_starts_a_run_of_any_sharding(tmp_path_factory, pair, strip_bytes):
    old, new = pair
    with (
        mock.patch.object(safetensors_arrays, "STRIP_BYTES", strip_bytes),
        mock.patch.object(selection, "WINDOW_BYTES", 200),
    ):
        assert_blocks_load(exported(tmp_path_factory.mktemp("run"), old), new, state_at(old, 1))


def test_weights_are_gathered_from_many_files_prefixed_and_converted(tmp_path):
    w, b = np.arange(63).reshape(9, 7).astype("bfloat16"), np.arange(7, dtype="float32")
    safetensors.numpy.save_file({"w": w}, tmp_path / "model-1.safetensors")
    safetensors.numpy.save_file({"b": b, "extra": b}, tmp_path / "model-2.safetensors")
    schema = small_schema()
    with pytest.raises(BadInput, match="PREFIX=PATH"):
        describe_weights(str(tmp_path), schema.leaves)
    source = f"params={tmp_path}"
    assert describe_weights(source, schema.leaves).arrays.keys() == {"params/w", "params/b"}
    assert_blocks_load(source, commits.Schema.of(MESH, schema.leaves[:2]), {"params/w": w, "params/b": b})
    with pytest.raises(BadInput, match=r"bfloat16\[9, 7\] in .* float32\[7, 9\] in the job"):
        describe_weights(source, [leaf(MESH, "params/w", (7, 9), "float32")])


@pytest.mark.parametrize("trouble", ["missing", "one value", "cut short", "written meanwhile"])
def test_a_worker_loads_no_other_weights_than_the_command_found(tmp_path, trouble):
    w, file = np.arange(63, dtype="float32").reshape(9, 7), tmp_path / "model.safetensors"
    safetensors.numpy.save_file({"w": w}, file)
    initial = describe_weights(f"params={tmp_path}", small_schema().leaves)
    content = file.read_bytes()
    if trouble != "written meanwhile":
        file.rename(tmp_path / "original")
    if other := {"one value": content[:-1] + b"\0", "cut short": content[:-1]}.get(trouble):
        file.write_bytes(other)
    refusal = pytest.raises(BadInput, match=r"every machine|the run again")
    with refusal, reopen_weights(initial, commits.Disk()):
        assert trouble == "written meanwhile"
        file.write_bytes(content + b" ")


def test_a_file_that_is_replaced_once_its_header_has_been_read_is_refused(tmp_path, monkeypatch):
    def replace_after_reading(path, read=weight_files.arrays_in):
        arrays = read(path)
        safetensors.numpy.save_file({"a": np.zeros(3, "float32"), "b": np.ones(7, "float32")}, path)
        return arrays

    safetensors.numpy.save_file({"b": np.ones(7, "float32")}, tmp_path / "model.safetensors")
    monkeypatch.setattr(weight_files, "arrays_in", replace_after_reading)
    with pytest.raises(BadInput, match="changed while it was being read"):
        describe_weights(str(tmp_path), [leaf(MESH, "b", (7,), "float32")])


def test_a_worker_holds_nothing_for_unused_weights_and_reads_the_rest_through_its_timer(tmp_path):
    unused = {f"expert{index}": np.zeros(1, "float32") for index in range(5000)}
    safetensors.numpy.save_file({"b": np.ones(7, "float32"), **unused}, tmp_path / "model.safetensors")
    bias = leaf(MESH, "b", (7,), "float32")
    initial = describe_weights(str(tmp_path), [bias])
    disk = mock.Mock(wraps=commits.Disk())
    tracemalloc.start()
    with reopen_weights(initial, disk) as stored:
        read_block(stored[bias.name], bias, 0, np.zeros(7, "float32"))
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 500_000 and disk.read_through.called and disk.read_into.called


def test_a_read_error_in_the_weights_is_the_machines_fault_and_not_the_jobs(tmp_path, monkeypatch):
    safetensors.numpy.save_file({"b": np.ones(7, "float32")}, tmp_path / "model.safetensors")
    bias = leaf(MESH, "b", (7,), "float32")
    initial = describe_weights(str(tmp_path), [bias])
    monkeypatch.setattr("meshcut.commits.retries.RETRY_DELAYS_S", ())
    monkeypatch.setattr(commits.Disk, "read_into", mock.Mock(side_effect=OSError(errno.EIO, "I/O error")))
    with pytest.raises(commits.Unreachable), reopen_weights(initial, commits.Disk()) as stored:
        read_block(stored[bias.name], bias, 0, np.zeros(7, "float32"))


@pytest.mark.parametrize("source", ["", "params="])
def test_an_empty_path_does_not_mean_the_working_directory(source):
    with pytest.raises(BadInput, match="names no path"):
        describe_weights(source, small_schema().leaves)


@settings(max_examples=300, deadline=None)
@given(st.integers(0, 150), st.integers(0, 4), st.binary(max_size=4) | st.from_regex(rb"-?[0-9]{1,2}", fullmatch=True))
def test_any_weights_file_loads_or_is_bad_input(tmp_path_factory, start, length, noise):
    content = bytearray(safetensors.numpy.save({"w": np.ones((4, 3), "float32")}, {"dtype:v": "int4"}))
    content[start : start + length] = noise
    path = tmp_path_factory.getbasetemp() / "fuzzed.safetensors"
    path.write_bytes(content)
    w = leaf(MESH, "w", (4, 3), "float32", "data")
    with (
        contextlib.suppress(BadInput),
        reopen_weights(describe_weights(path, [w]), commits.Disk()) as stored,
    ):
        read_block(stored[w.name], w, 2, np.empty((2, 3), "float32"))


def test_a_dtype_that_orbax_lacks_is_refused_by_its_leafs_name(tmp_path):
    pytest.importorskip("orbax.checkpoint")
    with pytest.raises(BadInput, match=r"'packed', which is uint4.*safetensors"):
        exported(tmp_path, commits.Schema.of(MESH, [leaf(MESH, "packed", (6,), "uint4")]), export_orbax)


def test_orbax_restores_an_export(tmp_path, monkeypatch):
    ocp = pytest.importorskip("orbax.checkpoint")
    monkeypatch.setattr(selection, "WINDOW_BYTES", 60)
    path, state = exported(tmp_path, small_schema(), export_orbax), state_at(small_schema(), 1)
    tree = {"params": {"w": state["params/w"], "b": state["params/b"]}, "count": state["count"]}
    for target in (None, jax.tree.map(jnp.zeros_like, tree)):
        restored = ocp.StandardCheckpointer().restore(path, target)
        assert jax.tree.map(lambda x: x.tobytes(), restored) == jax.tree.map(lambda x: x.tobytes(), tree)
    assert_blocks_load(path, small_schema(), state)
    next((path / "params.w" / "c" / "1").iterdir()).unlink()
    with pytest.raises(BadInput, match="Cannot read the Orbax checkpoint"):
        assert_blocks_load(path, small_schema(), state)


@pytest.mark.parametrize("options", [None, {"use_zarr3": True}, {"use_ocdbt": False}])
def test_a_run_starts_from_what_orbax_saved(tmp_path, options):
    ocp = pytest.importorskip("orbax.checkpoint")
    params = {"w": jnp.arange(63.0).reshape(9, 7), "layers": [jnp.arange(7, dtype="bfloat16")]}
    tree = {"params": params, "opt": optax.adam(0.1).init(params), "step": 3, "nothing": None}
    if options:
        ocp.Checkpointer(ocp.PyTreeCheckpointHandler(**options)).save(tmp_path / "3", tree | {"note": "not an array"})
    else:
        with ocp.CheckpointManager(tmp_path) as manager:
            manager.save(3, args=ocp.args.StandardSave(tree))
    state = {
        jax.tree_util.keystr(path, simple=True, separator="/"): np.asarray(jnp.asarray(value))
        for path, value in jax.tree.leaves_with_path(tree)
    }
    leaves = [leaf(MESH, name, x.shape, x.dtype.name, *("data", "model")[: x.ndim]) for name, x in state.items()]
    assert_blocks_load(tmp_path / "3", commits.Schema.of(MESH, leaves), state)


@pytest.mark.parametrize("damage", ["draft", "item of a draft", "lost file"])
def test_an_orbax_checkpoint_that_is_not_whole_is_refused_by_name(tmp_path, damage):
    ocp = pytest.importorskip("orbax.checkpoint")
    schema = commits.Schema.of(MESH, [leaf(MESH, "w", (64, 64), "float32", "data", "model")])
    ocp.Checkpointer(ocp.PyTreeCheckpointHandler()).save(path := tmp_path / "0/default", state_at(schema, 1))
    if damage == "lost file":
        (named := max(path.glob("ocdbt.process_0/d/*"), key=os.path.getsize)).unlink()
    else:
        named = (path if damage == "draft" else path.parent).rename(tmp_path / "0.orbax-checkpoint-tmp-1")
        path = named
    with pytest.raises(BadInput, match=named.name):
        describe_weights(str(path), schema.leaves)


@pytest.mark.parametrize("options", [{}, {"use_zarr3": True}, {"use_ocdbt": False}, {"use_compression": False}])
def test_one_large_orbax_chunk_is_read_with_no_other_process_and_never_held_whole(tmp_path, monkeypatch, options):
    ocp = pytest.importorskip("orbax.checkpoint")
    schema = commits.Schema.of(MESH, [leaf(MESH, "w", (2, 1500, 2000), "float32", "data", None, "model")])
    ocp.Checkpointer(ocp.PyTreeCheckpointHandler(**options)).save(tmp_path / "0", state := state_at(schema, 1))
    monkeypatch.setattr(subprocess, "Popen", None)
    initial = describe_weights(str(tmp_path / "0"), schema.leaves)
    shutil.copytree((tmp_path / "0").rename(tmp_path / "original"), tmp_path / "0")  # As on another machine's disk.
    block = np.ones(schema.leaves[0].block_shape, "float32")
    monkeypatch.setitem(sys.modules, "tensorstore", None)  # Its memory is not traced.
    tracemalloc.start()
    with reopen_weights(initial, commits.Disk()) as stored:
        read_block(stored[schema.leaves[0].name], schema.leaves[0], 3, block)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 2 * commits.SCRATCH_BYTES and block.tobytes() == blocks_of(schema, state, 3)[0].tobytes()


@pytest.mark.parametrize("driver", ["zarr", "zarr3"])
@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "bool"])
def test_chunks_are_found_in_a_deep_index_inside_shards_and_where_zeros_were_left_out(tmp_path, driver, dtype):
    tensorstore = pytest.importorskip("tensorstore")
    from meshcut.weights.zarr_layout import locate_chunks

    limits = {"max_decoded_node_bytes": 300, "max_inline_value_bytes": 40}
    store = {"driver": "ocdbt", "base": f"file://{tmp_path}/", "path": "a b.w/", "config": limits}
    spec = {"driver": driver, "kvstore": store, "metadata": {"compressor": {"id": "zstd"}} if driver == "zarr" else {}}
    layout = tensorstore.ChunkLayout(write_chunk_shape=(4, 6), read_chunk_shape=(4, 6) if driver == "zarr" else (2, 3))
    array = tensorstore.open(spec, create=True, dtype=np.dtype(dtype), shape=(41, 23), chunk_layout=layout).result()
    array[6:] = np.random.default_rng(0).integers(0, 9, (35, 23)).astype(dtype)
    found = np.ones((38, 21), dtype)
    locate_chunks(tmp_path, {"w": array})["w"].read(((3, 41), (2, 23)), found)
    assert found.tobytes() == array[3:, 2:].read().result().tobytes()


@pytest.mark.parametrize("write", [export.export_safetensors, export_orbax])
def test_an_export_is_synced_before_it_appears_and_so_is_its_path_afterwards(tmp_path, monkeypatch, write):
    out, synced = tmp_path / "run" / "out", set()
    monkeypatch.setattr(os, "fsync", lambda file: synced.add((os.fstat(file).st_ino, out.exists())))
    exported(tmp_path / "run", small_schema(), write)
    assert {(path.stat().st_ino, False) for path in (out, *out.rglob("*"))} <= synced
    assert {(path.stat().st_ino, True) for path in (out.parent, tmp_path)} <= synced


@pytest.mark.parametrize(
    ("name", "out"),
    [("checkpoint", "out"), ("a\\b", "out"), ("w", "a\\b"), ("w", "out.orbax-checkpoint-tmp"), ("w", "out.__lock")],
)
def test_an_export_that_orbax_could_not_read_is_refused(tmp_path, name, out):
    schema = commits.Schema.of(MESH, [leaf(MESH, name, (3,), "float32")])
    assert safetensors.numpy.load_file(exported(tmp_path / "run", schema)).keys() == {name}
    with commits.read_saved(tmp_path / "run") as reader, pytest.raises(BadInput, match="Orbax c"):
        export_orbax(selection.Selection(reader), tmp_path / out)
    assert os.listdir(tmp_path) == ["run"]


def test_an_export_is_read_back_in_case_orbax_reserves_a_name_that_meshcut_does_not_know(tmp_path, monkeypatch):
    monkeypatch.setattr("meshcut.weights.orbax._check_names", lambda _: None)
    with pytest.raises(BadInput, match="could not read"):
        exported(tmp_path, commits.Schema.of(MESH, [leaf(MESH, "checkpoint", (3,), "float32")]), export_orbax)
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("loss", ["file", "file and index", "array", "end of the index"])
def test_an_unfinished_download_is_refused(tmp_path, loss):
    files = {name: f"model-0000{n}-of-00002.safetensors" for n, name in enumerate("ab", 1)}
    for name, file in files.items():
        safetensors.numpy.save_file({name: np.ones(3, "float32")}, tmp_path / file)
    (index := tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": files}))
    leaves = [leaf(MESH, name, (3,), "float32") for name in files]
    describe_weights(str(tmp_path), leaves)
    if loss == "array":
        safetensors.numpy.save_file({}, tmp_path / files["b"])
    elif loss == "end of the index":
        index.write_text(index.read_text()[:-1])
    else:
        for path in (tmp_path / files["b"], index)[: 1 + ("index" in loss)]:
            path.unlink()
    with pytest.raises(BadInput, match=r"(?i)download"):
        describe_weights(str(tmp_path), leaves)


def weights_of(directory: Path, array: np.ndarray, write) -> str:
    schema = commits.Schema.of(MESH, [leaf(MESH, "w", array.shape, array.dtype.name)])
    with mock.patch("tests.commits.support.state_at", return_value={"w": array}):
        return str(exported(directory, schema, write))


@pytest.mark.parametrize(
    ("source", "fitting", "unfit", "dtype", "write"),
    [
        ("int64", [-(2**31), 2**31 - 1], 5_000_000_000, "int32", export.export_safetensors),
        ("uint64", [0, 2**63 - 1], 2**63, "int64", export.export_safetensors),
        ("uint8", [0, 127], 200, "int8", export.export_safetensors),
        ("int4", [0, 7], -1, "uint4", export.export_safetensors),
        ("int4", [0, 7], -1, "uint4", export_orbax),
        ("float32", [65504, -np.inf, np.nan], 65520, "float16", export.export_safetensors),
        ("float32", [65504], 1e5, "float16", export_orbax),
        ("bfloat16", [448, np.nan], np.inf, "float8_e4m3fn", export.export_safetensors),
        ("float8_e5m2", [-448], 512, "float8_e4m3fn", export.export_safetensors),
        ("float32", [6], 8, "float4_e2m1fn", export.export_safetensors),
        ("float32", [6], np.nan, "float4_e2m1fn", export.export_safetensors),
        ("complex128", [1j], 1e300j, "complex64", export.export_safetensors),
    ],
)
def test_weights_are_converted_only_if_the_leaf_can_hold_them(tmp_path, source, fitting, unfit, dtype, write):
    schema = commits.Schema.of(MESH, [leaf(MESH, "w", (len(fitting),), dtype)])
    good, bad = (np.array(values, source) for values in (fitting, [*fitting[1:], unfit]))
    assert_blocks_load(weights_of(tmp_path / "good", good, write), schema, {"w": np.array(fitting, dtype)})
    with pytest.raises(BadInput, match=f"w has the value .* {dtype} cannot hold"):
        describe_weights(weights_of(tmp_path / "bad", bad, write), schema.leaves)


@pytest.mark.filterwarnings("ignore:invalid value")  # The state has random bits, and so NaNs.
@pytest.mark.parametrize("orbax", [False, True])
def test_an_export_writes_only_the_chosen_leaves_renamed_and_rounded(tmp_path, orbax):
    exported(tmp_path / "run", schema := small_schema())
    choices = {"only": ["/w$", "count"], "rename": "^params/=model.", "dtype": "bfloat16"}
    meshcut.export(tmp_path / "run", tmp_path / "out", orbax=orbax, **choices)
    leaves = [leaf(MESH, "model.w", (9, 7), "bfloat16"), schema.by_name["count"]]
    assert {name: array.dtype for name, array in arrays_at(tmp_path / "out").items()} == {
        x.name: x.dtype for x in leaves
    }
    state = state_at(schema, 1)
    wanted = {"model.w": state["params/w"].astype("bfloat16"), "count": state["count"]}
    assert_blocks_load(tmp_path / "out", commits.Schema.of(MESH, leaves), wanted)


@pytest.mark.parametrize(
    ("choices", "cause"),
    [
        ({"only": ["params", "parms"]}, "'parms' matches no leaf"),
        ({"only": "("}, "not valid"),
        ({"rename": "/.$="}, "both"),
    ],
)
def test_an_export_of_a_choice_that_makes_no_sense_is_refused(tmp_path, choices, cause):
    exported(tmp_path / "run", small_schema())
    with pytest.raises(BadInput, match=cause):
        meshcut.export(tmp_path / "run", tmp_path / "out", **choices)
    assert not (tmp_path / "out").exists()
