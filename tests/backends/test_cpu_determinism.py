import os
import subprocess
import sys

import jax
import jax.numpy as jnp
import pytest

from meshcut.backends.executable import Executable
from meshcut.backends.native import determinism
from meshcut.compiler import Options, compile_function
from meshcut.errors import BadInput
from tests.support import one_device
from tests.support.measured_worker import measure

ARGUMENTS = [jax.ShapeDtypeStruct((700, 900), jnp.float32)]


def arithmetic(x):
    y = jax.nn.softmax(x / 50) + jnp.sin(x) * jax.lax.rsqrt(x + 1)
    return [y.sum(), y.sum(0), y.T @ y, jnp.linalg.qr(y)[1], jnp.fft.rfft(y)]


def test_this_machine_matches_itself():
    assert determinism.differences(determinism.detect()) == []


@pytest.mark.parametrize("key", determinism.detect())
def test_a_machine_that_differs_is_refused(key):
    bundle = one_device.bundle_of(call=Executable(b"", (), (), 0, (), 0))
    bundle.numerics[key] = "something-else"
    with pytest.raises(BadInput, match=r"cannot reproduce .*something-else"):
        one_device.BACKEND.platform.check_machine(bundle)


def test_a_device_refuses_before_it_loads_code():
    bundle = one_device.bundle_of(call=one_device.compile_local(lambda x: [x + 1], ARGUMENTS))
    bundle.numerics["isa"] = "avx1024"
    with pytest.raises(BadInput, match="needs avx1024"):
        one_device.device_for(bundle)


@pytest.mark.skipif("gfni" not in determinism.processor_flags(), reason="needs an extension that XLA's cap leaves on")
def test_a_machine_is_refused_only_for_an_extension_that_the_code_uses(monkeypatch):
    octets = [jax.ShapeDtypeStruct((4096,), jnp.int8)]
    shifts = one_device.bundle_of(call=one_device.compile_local(lambda x: [(x >> 3) + (x << 2)], octets))
    sums = one_device.bundle_of(call=one_device.compile_local(lambda x: [x + 1], octets))
    older = determinism.processor_flags() - {"gfni"}
    monkeypatch.setattr(determinism, "processor_flags", lambda: older)
    one_device.device_for(sums)
    with pytest.raises(BadInput, match="uses gfni, which this processor lacks"):
        one_device.device_for(shifts)


@pytest.mark.skipif("avx512_fp16" not in determinism.processor_flags(), reason="needs f16 arithmetic in the processor")
def test_f16_code_that_other_processors_would_round_differently_is_recorded(monkeypatch):
    """Every product is rounded, so no known program is fused. The record is for one that escapes that rule."""

    def recorded(dtype, pinned):
        arguments = [jax.ShapeDtypeStruct((4096,), dtype)] * 2
        options = Options(cache=False, numerics=pinned)
        return compile_function(lambda x, y: x * y + x, arguments, {"x": 1}, options=options).bundle.numerics

    assert recorded(jnp.float16, determinism.detect()) == determinism.detect()
    monkeypatch.setattr("meshcut.rules.products.rounded", lambda product: product)
    assert recorded(jnp.bfloat16, determinism.detect()) == determinism.detect()
    fused = recorded(jnp.float16, determinism.detect())
    assert fused == determinism.detect() | {"f16": "fused"}
    assert "f16" not in recorded(jnp.float16, fused | {"isa": "avx2"})


def test_bits_depend_neither_on_cores_nor_on_the_users_flags(monkeypatch):
    first = one_device.bundle_of(call=one_device.compile_local(arithmetic, ARGUMENTS))
    expected = measure(first, cores=1)["call"]["digest"]
    monkeypatch.setenv("XLA_FLAGS", "--xla_cpu_enable_fast_math=true --xla_cpu_max_isa=SSE4_2")
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "4")
    monkeypatch.setattr("meshcut.backends.child_compiler.Compiler._idle", [])
    second = one_device.bundle_of(call=one_device.compile_local(arithmetic, ARGUMENTS))
    assert measure(second, cores=4)["call"]["digest"] == expected


@pytest.mark.needs("objdump")
@pytest.mark.skipif(determinism.detect()["isa"] != "avx512", reason="needs AVX-512")
def test_code_is_held_to_the_pinned_instruction_set(tmp_path):
    """XLA accepts this option with a program and ignores it, so look at the instructions themselves."""

    def uses_avx512(isa: str) -> bool:
        pinned = determinism.detect() | {"isa": isa}
        code = one_device.compile_local(lambda x: [jnp.where(x > 3, jnp.exp(x), 0)], ARGUMENTS, pinned=pinned).code
        (tmp_path / "kernel.o").write_bytes(code[code.index(b"\x7fELF") :])
        listing = subprocess.run(["objdump", "-d", tmp_path / "kernel.o"], capture_output=True, text=True, check=True)
        return "%k1" in listing.stdout

    assert uses_avx512("avx512")
    assert not uses_avx512("avx2")


def test_the_environment_is_known_without_importing_jax():
    script = (
        "import sys, meshcut.backends.native.determinism as n; n.worker_environment(); sys.exit('jax' in sys.modules)"
    )
    subprocess.run([sys.executable, "-c", script], env=os.environ, check=True)


def test_a_new_run_can_be_held_to_an_older_instruction_set(monkeypatch):
    monkeypatch.setattr(determinism, "_instruction_sets", lambda: ["avx512", "avx2"])
    monkeypatch.setenv("MESHCUT_MAX_ISA", "avx2")
    assert determinism.detect()["isa"] == "avx2"
    monkeypatch.setattr(determinism, "_instruction_sets", lambda: ["avx2"])
    monkeypatch.setenv("MESHCUT_MAX_ISA", "avx512")
    assert determinism.detect()["isa"] == "avx2"
    monkeypatch.setenv("MESHCUT_MAX_ISA", "sse")
    with pytest.raises(BadInput, match="avx512 or avx2"):
        determinism.detect()
