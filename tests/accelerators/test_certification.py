"""Plans for accelerators with their own compilers. `make test-accelerators` installs those, and runs this folder."""

import json
import subprocess
import sys
from pathlib import Path

import jax
import jax.numpy as jnp
import pytest
from benchmarks.peer import hlo_traffic
from jax import lax
from jax.experimental import pallas as pl
from jax.experimental.pallas import tpu as pltpu
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.backends.accelerator import compiler
from meshcut.backends.xla_options import PINNED
from meshcut.compiler import Options, compile_function
from meshcut.errors import DoesNotFit, MeshcutError
from meshcut.hardware.catalogue import TARGETS
from meshcut.rules import products

pytest.importorskip("jax_cuda12_plugin")
pytest.importorskip("libtpu")

MESH = {"data": 4, "model": 4}
DECODER = ["examples/decoder.py", "--set", "size=small", "--mesh", "data=4,model=4"]
DECODER_IN_DTYPE = """
import dataclasses, sys
sys.path.insert(0, "{examples}")
import decoder, jax.numpy as jnp

def build(mesh):
    decoder.SIZES["tiny"] = dataclasses.replace(decoder.SIZES["tiny"], dtype=jnp.{dtype})
    return dataclasses.replace(decoder.build("tiny", mesh), rtol=None)  # Its own is meant for float32.
"""


def run(*arguments):
    return subprocess.run([sys.executable, "-m", "meshcut.cli", *map(str, arguments)], capture_output=True, text=True)


@pytest.mark.parametrize("name", ["h100", "tpu-v4"])
def test_the_exported_module_sends_and_needs_what_the_plan_says(tmp_path, name):
    done = run("plan", *DECODER, "--target", name, "--stablehlo", tmp_path / "step.mlir", "--json")
    figures, module = json.loads(done.stdout.splitlines()[-1]), (tmp_path / "step.mlir").read_text()
    assert figures["sent_bytes"] == pytest.approx(hlo_traffic.exported_bytes(module, 16), rel=0.02)
    needed_bytes = compiler.compile_module(module, TARGETS[name], 16).device_bytes
    assert needed_bytes < figures["peak_bytes"] < 1.1 * needed_bytes + 1e6


def test_a_step_that_does_not_fit_is_refused_with_no_device():
    job = ["examples/quickstart.py", "--mesh", "data=4,model=4"]
    done = run("plan", *job, "--target", "a100", "--memory", "1KB", "--as-written", "--json")
    assert done.returncode == 3 and json.loads(done.stdout.splitlines()[-1]) == {"fits": False}


def test_a_program_that_the_tpu_compiler_refuses_does_not_fit_even_without_a_cap():
    options = Options(memory=None, target=TARGETS["tpu-v4"], as_written=True)
    with pytest.raises(DoesNotFit, match="all that one tpu-v4 has"):
        compile_function(lambda x: jnp.outer(x, x), [jnp.zeros(1 << 17)], {"x": 1}, options=options)


def test_microbatches_compile_for_one_gpu():
    """XLA evaluates the starts of a loop's slices, and fails if they depend on its index through a barrier."""
    job = ["examples/decoder.py", "--set", "size=small", "--mesh", "data=1,model=1", "--microbatches", 32]
    done = run("plan", *job, "--target", "h100", "--memory", "8GB")
    assert done.returncode == 0, done.stderr


def test_a_compiler_that_dies_is_an_error_and_not_a_crash():
    with pytest.raises(MeshcutError, match="rejects the program"):
        compiler.compile_module("This is not StableHLO.", TARGETS["h100"], 1)
    with pytest.raises(MeshcutError, match=r"ended with status.*\nF.*no_such_flag"):
        compiler.compile_module("", TARGETS["h100"], 1, environment={"XLA_FLAGS": "--no_such_flag"})


@pytest.mark.parametrize(("name", "expected"), [("v100", "cosine"), ("tpu-v6e", "sine")])
def test_platform_dependent_code_takes_the_branch_of_the_target(name, expected):
    def function(x):
        return lax.platform_dependent(x, cuda=jnp.cos, tpu=jnp.sin, cpu=jnp.tanh)

    module = compile_function(function, [jnp.zeros(12)], {"x": 6}, options=Options(target=TARGETS[name])).stablehlo()
    assert f"stablehlo.{expected}" in module and "tanh" not in module


def test_a_stored_plan_brings_its_target_and_refuses_another(tmp_path):
    plan = meshcut.plan("examples/quickstart.py", MESH, target="h100")
    again = meshcut.plan("examples/quickstart.py", MESH, replay=plan.compiled.plan_file)
    assert (again.plan_hash, again.peak_bytes, again.stablehlo()) == (plan.plan_hash, plan.peak_bytes, plan.stablehlo())
    with pytest.raises(meshcut.BadInput, match="stored plan is for h100"):
        meshcut.plan("examples/quickstart.py", MESH, target="a100", replay=plan.compiled.plan_file)


@pytest.mark.processes
@pytest.mark.parametrize(
    "flags", [["--no-force-rewrites"], ["--virtual", "--no-force-rewrites"]], ids=["gloo", "virtual"]
)
@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_the_lowering_for_accelerators_matches_one_device(tmp_path, dtype, flags):
    (tmp_path / "job.py").write_text(DECODER_IN_DTYPE.format(examples=Path("examples").resolve(), dtype=dtype))
    done = run("check", tmp_path / "job.py", "--mesh", "data=3,model=2", "--target", "h100", *flags)
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_pallas_kernel_reaches_the_compiler_as_a_kernel():
    def kernel(block, result):
        result[...] = jnp.tanh(block[...])

    def function(x):
        blocks = pl.BlockSpec((128, 128), lambda i: (i, 0))
        return pl.pallas_call(kernel, x, grid=(8,), in_specs=[blocks], out_specs=blocks)(x)

    options = Options(target=TARGETS["tpu-v4"])
    compiled = compile_function(function, [jnp.zeros((1024, 128))], {"x": 4}, P("x"), P("x"), options)
    assert compiled.sent_bytes == 0 and "tpu_custom_call" in compiled.stablehlo()


def test_a_kernel_whose_narrow_sum_is_split_compiles_with_a_float32_output():
    def kernel(block, result, total):
        pl.when(pl.program_id(0) == 0)(lambda: total.__setitem__(..., jnp.zeros_like(total)))
        total[...] += block[...].astype(jnp.float32)
        pl.when(pl.program_id(0) == 7)(lambda: result.__setitem__(..., total[...].astype(result.dtype)))

    def function(x):
        rows, whole = pl.BlockSpec((128, 128), lambda i: (i, 0)), pl.BlockSpec((128, 128), lambda i: (0, 0))
        result, scratch = jax.ShapeDtypeStruct((128, 128), x.dtype), [pltpu.VMEM((128, 128), jnp.float32)]
        return pl.pallas_call(kernel, result, grid=(8,), in_specs=[rows], out_specs=whole, scratch_shapes=scratch)(x)

    options, x = Options(target=TARGETS["tpu-v4"]), jnp.zeros((1024, 128), jnp.bfloat16)
    compiled = compile_function(function, [x], {"x": 2}, P("x"), P("x"), options)
    assert compiled.sent_bytes == 64 * 128 * 4 and "tpu_custom_call" in compiled.stablehlo()


def test_a_kernel_that_reads_its_program_id_gets_no_table_on_gpus():
    def kernel(block, result):
        result[...] = 2 * block[...] + pl.program_id(0)

    def function(x):
        blocks = pl.BlockSpec((16, 64), lambda i: (i, 0))
        return pl.pallas_call(kernel, x, grid=(4,), in_specs=[blocks], out_specs=blocks)(x)

    options = Options(target=TARGETS["h100"], cache=False)
    module = compile_function(function, [jnp.zeros((64, 64))], {"x": 2}, P("x"), P("x"), options).stablehlo()
    # Lowering the kernel has set this variable here. A worker, or a compiler that started earlier, does not inherit it.
    assert compiler.compile_module(module, TARGETS["h100"], 2, environment={"MOSAIC_GPU_RUNTIME_LIB_PATH": ""})


def test_the_users_options_reach_the_compiler_and_the_cache():
    def plan(**options):
        return meshcut.jit(jnp.sin, {"x": 2}, target="h100", compiler_options=options).plan(jnp.zeros(8))

    plain, tuned = (each.compiled.bundle for each in (plan(), plan(xla_gpu_all_gather_combine_threshold_bytes=7)))
    assert plain.functions["call"].overlaps and plain.functions["call"].xla_options.items() > PINNED.items()
    assert tuned.functions["call"].xla_options["xla_gpu_all_gather_combine_threshold_bytes"] == 7
    assert tuned.numerics != plain.numerics
    for mistake in ({"xla_no_such_option": 1}, {"xla_gpu_enable_triton_gemm": "perhaps"}):
        with pytest.raises(meshcut.BadInput, match="XLA refuses an option"):
            plan(**mistake)


@pytest.mark.processes
def test_a_resume_compares_the_users_options(tmp_path):
    train = ["train", "examples/quickstart.py", "--mesh", "data=1,model=1", "--target", "h100", "--stand-in"]
    train += ["--run-dir", tmp_path / "run", "--steps"]
    assert run(*train, 1, "--xla-option", "xla_gpu_enable_triton_gemm=true").returncode == 0
    done = run(*train, 2)
    assert done.returncode == 2 and "xla_gpu_enable_triton_gemm was true" in done.stderr, done.stderr


@pytest.mark.processes
def test_complex_constants_are_certified_and_stand_ins_can_call_lapack():
    def step(w, x):
        turned = (x * jnp.exp(1j * jnp.arange(8.0)) * jnp.array([1j, 2] * 4)).real
        return w + jnp.linalg.cholesky(turned.T @ turned + jnp.eye(8)), {}

    batch = lambda n: jnp.sin(jnp.arange(128.0)).reshape(16, 8)  # noqa: E731
    job = meshcut.Job({"data": 2}, lambda key: jnp.eye(8), batch, step, batch_rules={"": P("data")})
    assert meshcut.check(job, target="h100", force_rewrites=False)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_rounding_every_product_adds_no_kernel_and_no_memory_on_gpus(dtype, monkeypatch):
    def normalised(x, scale):
        centred = x * scale - jnp.roll(x, 1, 0) * scale
        return centred * lax.rsqrt((centred**2).mean(-1, keepdims=True)) / 3 + x

    def kernels_and_bytes():
        arguments, options = [jnp.zeros((512, 256), dtype)] * 2, Options(target=TARGETS["h100"], cache=False)
        module = compile_function(normalised, arguments, {"x": 1}, options=options).stablehlo()
        report = compiler.compile_module(module, TARGETS["h100"], 1, with_hlo=True)
        return module.count("stablehlo.select"), report.hlo.count(" fusion("), report.device_bytes

    selects, kernels, needed_bytes = kernels_and_bytes()
    monkeypatch.setattr(products, "rounded", lambda product: product)
    plain_selects, plain_kernels, plain_bytes = kernels_and_bytes()
    assert selects > plain_selects and kernels == plain_kernels and needed_bytes <= plain_bytes
