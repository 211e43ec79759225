"""The options for an accelerator's compiler, with a fake in its place. tests/accelerators has the real one."""

import itertools
import signal
from types import SimpleNamespace

import jax
import jax.numpy as jnp
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.backends import xla_options
from meshcut.backends.accelerator import compiler, loaded, machine_code
from meshcut.backends.child_compiler import Compiler, CompilerDied, Reply
from meshcut.cli.options import parse_xla_options
from meshcut.compiler import Options, compile_function
from meshcut.hardware.catalogue import TARGETS
from meshcut.hardware.target import GROUP_BYTES
from meshcut.support.units import parse_cap


@pytest.fixture
def compile_with(monkeypatch):
    """Returns a function that compiles with a fake, which calls `on_overlap` if it is asked to pipeline."""

    def compile_with(on_overlap, **own):
        def compile(code, options, **request):
            failure = xla_options.overlapping().keys() <= options.keys() and on_overlap()
            return Reply(failure or {"device_bytes": 1}, b"", "")

        monkeypatch.setattr(Compiler, "acquire", lambda *_: SimpleNamespace(compile=compile))
        return compiler.compile_module("", TARGETS["h100"], 2, numerics=xla_options.as_numerics(own))

    return compile_with


def dying_of(number):
    def die():
        raise CompilerDied(-number, "")

    return die


@pytest.mark.parametrize("failure", [lambda: {"error": "RET_CHECK failure"}, dying_of(signal.SIGABRT)])
def test_a_program_that_cannot_be_pipelined_is_certified_without(compile_with, failure):
    report = compile_with(failure, xla_own=1)
    assert not report.overlaps and report.options == xla_options.PINNED | {"xla_own": 1}


def test_a_compiler_that_is_killed_does_not_change_the_options(compile_with):
    assert compile_with(lambda: None).overlaps
    with pytest.raises(CompilerDied):
        compile_with(dying_of(signal.SIGKILL))


def test_a_step_is_not_refused_for_the_memory_that_pipelining_takes(compile_with, monkeypatch):
    monkeypatch.setattr(compiler, "compiler_version", lambda target: "a fake")
    compile_with(lambda: {"device_bytes": 10**9})
    for memory, overlaps in ("2GB", True), ("1MB", False):
        options = Options(memory=parse_cap(memory), target=TARGETS["h100"], cache=False)
        bundle = compile_function(jnp.sin, [jnp.zeros(8)], {"x": 2}, options=options).bundle
        assert bundle.functions["call"].overlaps == ("pipelined" in bundle.numerics) == overlaps


def test_a_worker_compiles_each_function_as_it_was_certified(monkeypatch):
    stored, seen = {}, []
    monkeypatch.setattr(machine_code, "MACHINE_CODE", SimpleNamespace(get=stored.get, put=stored.__setitem__))
    monkeypatch.setattr(machine_code, "compile_options", lambda devices, options: (devices, options))
    monkeypatch.setattr(machine_code, "_kind_of_machine", lambda client: "a GPU")
    monkeypatch.setattr(loaded, "device_bytes", lambda executable: 0)
    client = SimpleNamespace(
        devices=list,
        compile_and_load=lambda module, devices, options: seen.append(options),
        serialize_executable=lambda executable: b"code",
        deserialize_executable=lambda code, devices, options: code,
    )

    def load(**certified):
        functions = {
            name: SimpleNamespace(code=b"module {}", xla_options=x, donated=0) for name, x in certified.items()
        }
        bundle = SimpleNamespace(functions=functions, peak_bytes=1, trials=())
        loaded.AcceleratorFunctions(bundle, SimpleNamespace(pjrt=client), "cuda")

    load(step={"a": 1}, evaluate={"b": 2})
    load(step={"a": 3}, evaluate={"b": 2})  # Stored code serves only the options that made it.
    assert seen == [{"a": 1}, {"b": 2}, {"a": 3}]


def test_this_release_of_xla_knows_every_option():
    """A name that has changed would otherwise only make every program fall back. A CPU's compiler checks the names."""
    assert jax.jit(abs, compiler_options=xla_options.PINNED | xla_options.overlapping())(-1.0) == 1


def test_options_keep_their_types_from_the_flag_to_the_compiler():
    given = parse_xla_options(["--a=True", "b=12", "c=MODE_ON", "d", "e=0.5", "f="])
    wanted = {"a": True, "b": 12, "c": "MODE_ON", "d": True, "e": 0.5, "f": ""}
    assert repr(xla_options.among(xla_options.as_numerics(given) | {"device": "h100"})) == repr(wanted)


def test_options_that_would_break_a_promise_are_refused():
    with pytest.raises(meshcut.BadInput, match="other bits"):
        xla_options.as_numerics({"xla_gpu_exclude_nondeterministic_ops": False})
    with pytest.raises(meshcut.BadInput, match="cannot be set for CPU workers"):
        meshcut.jit(jnp.sin, {"x": 2}, compiler_options={"xla_cpu_enable_fast_math": True}).plan(jnp.zeros(8))


def test_gpus_are_always_compiled_without_nondeterministic_operations():
    assert xla_options.PINNED["xla_gpu_exclude_nondeterministic_ops"] is True


def test_a_cap_at_the_devices_limit_makes_room_for_each_group_beyond_the_reserve(monkeypatch, compile_with):
    def sums(x):
        return [x.sum(dims) for count in (1, 2) for dims in itertools.combinations(range(3), count)]

    monkeypatch.setattr(compiler, "compiler_version", lambda target: "a fake")
    compile_with(lambda: {"device_bytes": 10**9})
    x, outputs = jax.ShapeDtypeStruct((512,) * 3, jnp.float32), [P(*axes) for axes in ("bc", "ac", "ab", *"cba")]
    roomy, full = (
        compile_function(sums, [x], dict.fromkeys("abc", 2), (P(*"abc"),), outputs, options).bundle
        for options in (Options(memory=parse_cap(cap), target=TARGETS["h100"], cache=False) for cap in ("32GB", "99GB"))
    )
    assert len(full.functions["call"].groups) == 7 and roomy.crowded_bytes == 0
    assert full.peak_bytes - roomy.peak_bytes == full.crowded_bytes == 3 * GROUP_BYTES
