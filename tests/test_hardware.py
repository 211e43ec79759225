"""The named targets, and the files in which users describe their own."""

import json

import jax
import msgspec
import pytest

import meshcut
from meshcut.api.plan_options import compiler_options
from meshcut.backends.accelerator import compiler
from meshcut.errors import BadInput
from meshcut.frontend.trace import trace_function
from meshcut.hardware.catalogue import TARGETS, find_target
from meshcut.hardware.target import Link, Target
from meshcut.rules import rule_for
from meshcut.sharding import Mesh


def written(tmp_path, description):
    (tmp_path / "target.json").write_text(json.dumps(description))
    return tmp_path / "target.json"


@pytest.mark.parametrize("name", TARGETS)
def test_a_file_can_describe_every_named_target_in_full(tmp_path, name):
    assert find_target(written(tmp_path, msgspec.to_builtins(TARGETS[name]))) == find_target(name)


def test_a_file_changes_only_the_figures_that_it_gives(tmp_path):
    description = {"like": "a100", "between": {"bytes_per_s": 1e9}, "accelerator": {"memory_bytes": 40 << 30}}
    target, a100 = find_target(written(tmp_path, description)), TARGETS["a100"]
    assert target.between == Link(1e9, a100.between.latency_s) and target.inside == a100.inside
    assert target.accelerator.memory_bytes == 40 << 30 and target.accelerator.gpu == a100.accelerator.gpu


@pytest.mark.parametrize(
    ("description", "complaint"),
    [
        ({"like": "h900"}, "must be one of cpu, v100"),
        ({"like": ["h100"]}, "must be one of cpu, v100"),
        ({"like": "h100", "accelerator": {"memory": 1}}, '"memory" is not one of'),
        ({"like": "h100", "accelerator": {"memory_bytes": 1}}, "reserved_bytes"),
        ({"like": "h100", "accelerator": {"gpu": {"model": 'x" y: "'}}}, "only letters"),
        ({"accelerator": {"name": "mine", "memory_bytes": 9, "reserved_bytes": 0}}, 'either "gpu" or "tpu"'),
    ],
)
def test_a_faulty_file_is_bad_input(tmp_path, description, complaint):
    with pytest.raises(BadInput, match=complaint):
        find_target(written(tmp_path, description))


def test_an_unknown_name_lists_the_known_ones():
    with pytest.raises(BadInput, match="cpu, v100, a100, h100, h200, b200, tpu-v4, tpu-v6e"):
        find_target("h1000")


def test_the_target_cpu_is_the_default_whatever_the_machines():
    assert compiler_options({"target": "cpu", "workers_per_machine": 4}).target == Target.for_machines(4)


def test_the_cap_never_exceeds_what_the_device_leaves_to_xla():
    usable_bytes = TARGETS["v100"].accelerator.usable_bytes
    caps = [compiler_options({"target": "v100", "memory": cap}).cap_bytes() for cap in (None, "1TB", "1GB")]
    assert caps == [usable_bytes, usable_bytes, 10**9]


def test_accelerators_use_the_jax_engine():
    assert compiler_options({"target": "h100"}).engine == "jax"
    with pytest.raises(BadInput, match="cannot run on h100"):
        compiler_options({"target": "h100", "engine": "native"})


@pytest.mark.parametrize("sizes", [{"data": 8, "model": 3}, {"data": 3, "model": 8}, {"data": 6, "model": 4}])
def test_accelerators_are_placed_in_mesh_order(sizes):
    assert TARGETS["h100"].placement(Mesh.of(sizes)) == list(range(24))


@pytest.mark.parametrize(
    ("name", "chips", "shape", "wraps"),
    [
        ("tpu-v4", 6, (2, 2, 2), False),
        ("tpu-v4", 32, (2, 4, 4), False),
        ("tpu-v4", 128, (4, 4, 8), True),
        ("tpu-v4", 512, (8, 8, 8), True),
        ("tpu-v6e", 8, (2, 4), False),
        ("tpu-v6e", 256, (16, 16), True),
    ],
)
def test_slices_have_the_published_shapes(name, chips, shape, wraps):
    tpu = TARGETS[name].accelerator.tpu
    assert tpu.slice_shape(chips) == shape and tpu.wraps(shape) == wraps


@pytest.mark.parametrize(("name", "extra"), [("h100", "cuda"), ("tpu-v4", "tpu")])
def test_without_its_compiler_a_target_names_the_extra_and_gives_no_figure(monkeypatch, name, extra):
    monkeypatch.setitem(compiler.PACKAGES, extra, ("a-package-that-is-not-installed",))
    with pytest.raises(BadInput, match=rf"pip install 'meshcut\[{extra}\]'"):
        meshcut.plan("examples/quickstart.py", {"data": 2, "model": 2}, target=name)


@pytest.mark.parametrize(
    ("name", "left", "right", "share"),
    [
        ("h100", "float8_e4m3fn", "float8_e4m3fn", 0.5),
        ("b200", "float8_e5m2", "float8_e4m3fn", 0.5),
        ("h200", "float8_e5m2", "float8_e5m2", 1),
        ("h200", "bfloat16", "bfloat16", 1),
        ("a100", "float8_e4m3fn", "float8_e4m3fn", 1),
        ("cpu", "float8_e4m3fn", "float8_e4m3fn", 1),
    ],
)
def test_a_float8_matmul_is_cheaper_only_where_the_device_multiplies_those_types(name, left, right, share):
    operands = [jax.ShapeDtypeStruct((256, 256), dtype) for dtype in (left, right)]
    traced = trace_function(
        lambda a, b: jax.lax.dot(a, b, preferred_element_type="float32"), operands, {"x": 1}, None, None
    )
    (dot,) = (op for op in traced.graph.walk() if op.name == "dot_general")
    target = TARGETS[name]
    assert target.seconds(rule_for(dot).work) * target.flops_per_s == pytest.approx(share * 2 * 256**3)
