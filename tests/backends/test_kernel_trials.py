"""The trials that GPU kernels must pass, with a CPU for the GPU and the loop, sound or spoilt, for the kernel."""

import os
from dataclasses import replace
from types import SimpleNamespace

import jax
import jax.numpy as jnp
import pytest
from msgspec import structs

from meshcut.backends.accelerator import cuda
from meshcut.backends.accelerator.kernels import chosen, trials
from meshcut.backends.accelerator.loaded import AcceleratorFunctions
from meshcut.backends.executable import Trial
from meshcut.compiler import Options, compile_function, kernel_trials
from meshcut.compiler.plan_file import PlanFile
from meshcut.errors import BadInput
from meshcut.hardware.catalogue import TARGETS
from meshcut.jax_compat import xla_client
from meshcut.rules.attention import blockwise
from meshcut.rules.attention.operation import Form

TYPES = tuple(jax.ShapeDtypeStruct(shape, jnp.bfloat16) for shape in [(2, 900, 1, 2, 16), *[(2, 900, 1, 16)] * 2])
FORM = Form(0.25, ranges=2, rounds_weights=True, has_sink=True)
GPU = TARGETS["h100"].accelerator.gpu


def trial(spoil=lambda dk: dk):
    class Kernel:
        forward = blockwise.forward

        def backward(*operands, **params):
            dq, dk, *others = blockwise.backward(*operands, **params)
            return dq, spoil(dk), *others

    return trials.trial_of(trials.Use("exact", chosen._attention_both_ways, TYPES, (Kernel, FORM, jnp.bfloat16)), "cpu")


def fault_in(each, device=None):
    client = jax.devices()[0].client
    executable = trials.compile_and_load(client, each.code.decode(), client.local_devices()[:1], {})
    return trials.fault_in(each, executable, device or trials.LocalDevice(client))


@pytest.mark.parametrize(
    "spoil",
    [lambda dk: dk * 1.05, lambda dk: dk.at[1, 100].multiply(0.2), lambda dk: dk.at[0, 0, 0, 0].set(jnp.nan)],
    ids=["all a little", "one row", "one NaN"],
)
def test_a_wrong_kernel_fails(spoil):
    assert "differs from plain operations" in fault_in(trial(spoil))


def test_a_kernel_whose_bits_change_fails():
    results = iter([[[1], [0, 0]], [[2], [0, 0]]])
    device = SimpleNamespace(execute=lambda *_: next(results), read=lambda each: each)
    assert "other bits" in fault_in(trial(), device)


def test_a_workspace_beyond_the_certified_one_fails():
    hlo = '%c = (bf16[8]{0}, u8[90000000]{0}) custom-call(%q), custom_call_target="__cudnn$fmhaSoftmaxBackward"'
    executable = SimpleNamespace(hlo_modules=lambda: [SimpleNamespace(to_string=lambda: hlo)])
    assert "workspace of 90" in trials.fault_in(Trial("cudnn", "", b"", 1000), executable, None)


@pytest.mark.processes
def test_the_child_passes_a_sound_kernel_and_survives_one_that_cannot_run_or_hangs(monkeypatch):
    assert trials.fault_in_child([trial()], "cpu") == ""
    missing = jax.jit(jax.ffi.ffi_call("missing", jax.ShapeDtypeStruct((), "int32"))).lower().as_text()
    assert "could not run" in trials.fault_in_child([Trial("exact", "", missing.encode(), 0)], "cpu")
    monkeypatch.setattr(trials, "TIME_LIMIT_S", 0.01)
    assert "did not end" in trials.fault_in_child([trial()], "cpu")


def test_each_kernel_is_tried_until_it_has_passed_on_a_free_gpu_of_the_kind(monkeypatch, tmp_path):
    monkeypatch.setitem(os.environ, "XDG_CACHE_HOME", str(tmp_path))
    both, tried, free = [Trial(name, "", name.encode(), 0) for name in ("cudnn", "exact")], [], [0]
    monkeypatch.setattr(cuda, "visible_gpus", lambda: [cuda.VisibleGpu("H100", (9, 0), 80 << 30)])
    monkeypatch.setattr(cuda, "driver_version", lambda: 13000)
    monkeypatch.setattr(cuda, "unused_bytes", lambda _: free[0])
    monkeypatch.setattr(
        trials, "fault_in_child", lambda due, _: tried.append(due[0].kernel) or "bad" * (due == both[:1])
    )
    assert trials.faults_on_own_gpu(both, GPU) is None
    free[0] = 70 << 30
    assert trials.faults_on_own_gpu(both, replace(GPU, compute_capability=(8, 0))) is None
    assert [trials.faults_on_own_gpu(both, GPU) for _ in range(2)] == [{"cudnn": "bad"}] * 2
    assert tried == ["cudnn", "exact", "cudnn"]


@pytest.mark.parametrize("replays", [False, True])
def test_the_plan_is_made_again_without_each_kernel_that_fails(replays, monkeypatch, caplog):
    blank = compile_function(lambda x: x + 1, [jnp.ones(4)], {"x": 1})

    def compile_with(options):
        failed = (PlanFile.decode(options.replay) if replays else options).target.failed_kernels
        left = tuple(Trial(name, "", b"", 0) for name in ("cudnn", "exact") if name not in failed)[:1]
        call = structs.replace(blank.bundle.functions["call"], trials=left)
        return replace(blank, bundle=structs.replace(blank.bundle, functions={"call": call}, rewrites=failed))

    faults = {"cudnn": {"cudnn": "It is wrong."}, "exact": {}}
    monkeypatch.setattr(kernel_trials, "kernel_faults", lambda bundle: faults[bundle.trials[0].kernel])
    options = Options(replay=blank.plan_file if replays else None)
    bundle = kernel_trials.with_tried_kernels(compile_with, options).bundle
    assert bundle.rewrites == ("cudnn",) and not bundle.trials
    assert "It is wrong. Meshcut plans without that kernel" in caplog.text
    with pytest.raises(BadInput, match="failed_kernels"):
        kernel_trials.with_tried_kernels(compile_with, options, may_replan=False)


def test_a_worker_refuses_a_kernel_that_fails_a_trial_which_the_command_could_not_make():
    def load(each):
        call = structs.replace(blank.functions["call"], code=each.code, trials=(each,))
        bundle = structs.replace(blank, functions={"call": call})
        AcceleratorFunctions(bundle, trials.LocalDevice(xla_client.make_cpu_client(num_devices=1)), "cpu")

    blank = compile_function(lambda x: x + 1, [jnp.ones(4)], {"x": 1}).bundle
    load(trial())
    with pytest.raises(BadInput, match="differs from plain operations"):
        load(trial(lambda dk: -dk))
