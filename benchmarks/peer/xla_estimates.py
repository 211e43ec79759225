"""Reads estimates out of a program that XLA has compiled for an accelerator. None of these is a measurement."""

import math
import re
from collections.abc import Callable
from dataclasses import replace

import hlo_traffic
from hlo_traffic import Instruction

SCHEDULER_LOG = {"TF_CPP_MIN_LOG_LEVEL": "0", "TF_CPP_VMODULE": "latency_hiding_scheduler=1"}
"""The environment in which the GPU compiler logs its own model of the time that each computation takes."""
MATMUL_FLOPS_PER_S, ATTENTION_FLOPS_PER_S, MEMORY_BYTES_PER_S = 750e12, 500e12, 3e12
"""About the best that an H100 sustains in cuBLAS, in fused attention and from its memory. None is fitted to XLA."""


def _total(hlo: str, own: Callable[[str, list[Instruction]], float]) -> float:
    """Adds up a figure over all computations, with loop trips counted. A conditional counts as its costliest branch."""
    computations = hlo_traffic.parse(hlo)

    def visit(name: str) -> float:
        total = own(name, computations[name])
        for each in computations[name]:
            if each.opcode == "while":
                total += (hlo_traffic.trip_count(each, computations) or 1) * visit(each.callees("body")[0])
            elif each.opcode == "conditional":
                total += max(map(visit, each.callees("branch_computations")))
            elif each.opcode in ("call", "fusion", "async-start"):
                total += visit((each.callees("to_apply") + each.callees("calls"))[0])
        return total

    return visit("ENTRY")


def gpu_seconds(hlo: str, log: str) -> float:
    """Returns the step's time by the model of XLA's latency-hiding scheduler, whose cycles are microseconds."""
    cycles = dict(re.findall(r"after scheduling:\n.*?For computation: (\S+),.*?Total cycles: ([\d.e+]+)", log, re.S))
    entry = re.search(r"^ENTRY %(\S+)", hlo, re.M)[1]
    return _total(hlo, lambda name, _: float(cycles.get(entry if name == "ENTRY" else name, 0))) / 1e6


def roofline_seconds(hlo: str) -> float:
    """Returns a floor for an H100's step that owes nothing to XLA's model. Communication is taken to be free.

    Each kernel takes as long as its flops or its memory traffic would at the peak rate, whichever is longer.
    """
    computations = hlo_traffic.parse(hlo)
    fused = {each.callees("calls")[0] for body in computations.values() for each in body if each.opcode == "fusion"}

    def seconds(kernel: Instruction) -> float:
        if kernel.opcode == "fusion":
            return _fusion_bytes(computations[kernel.callees("calls")[0]]) / MEMORY_BYTES_PER_S
        if kernel.opcode not in ("custom-call", "copy") or "meshcut_report" in kernel.attributes:
            return 0
        without_workspace = replace(kernel, shape=re.sub(r"[us]8\[\d+\]", "", kernel.shape))
        moved_bytes = sum(each.bytes() for each in (without_workspace, *kernel.operands))
        return max(_arithmetic_seconds(kernel), moved_bytes / MEMORY_BYTES_PER_S)

    return _total(hlo, lambda name, body: 0 if name in fused else sum(map(seconds, body)))


def _arithmetic_seconds(call: Instruction) -> float:
    if "__cublas" in call.attributes:
        summed = re.findall(r"\d+", re.search(r'"lhs_contracting_dimensions":\[(.*?)\]', call.attributes)[1])
        terms = math.prod(_dims(call.operands[0])[int(dim)] for dim in summed)
        return 2 * terms * math.prod(_dims(call)) / MATMUL_FLOPS_PER_S
    if "__cudnn$fmha" in call.attributes:
        # The causal mask halves each matmul. The forward pass has two, and the backward pass five.
        batch, length, heads, features = _dims(call.operands[0])
        matmuls = 5 if "Backward" in call.attributes else 2
        return matmuls * batch * heads * length**2 * features / ATTENTION_FLOPS_PER_S
    return 0


def _dims(instruction: Instruction) -> list[int]:
    return [int(size) for size in hlo_traffic.ARRAY.search(instruction.shape)[3].split(",") if size]


def _fusion_bytes(body: list[Instruction]) -> int:
    """Returns what a fusion reads and writes. A slice, or an update in place, touches only its own part of an array."""

    def read(array: Instruction) -> int:
        return min(array.bytes(), sum(read_by(user, array) for user in array.users))

    def read_by(user: Instruction, array: Instruction) -> int:
        if user.opcode == "bitcast":
            return read(user) if user.users else user.bytes()
        if user.opcode == "dynamic-update-slice" and user.operands[0] is array:
            return 0
        return user.bytes() if user.opcode in ("slice", "dynamic-slice") else array.bytes()

    def written(result: Instruction) -> int:
        if result.opcode in ("tuple", "bitcast"):
            return sum(map(written, result.operands))
        return (result.operands[1] if result.opcode == "dynamic-update-slice" else result).bytes()

    return sum(read(each) for each in body if each.opcode == "parameter") + written(body[-1])


def tpu_cycles(hlo: str) -> float:
    """Returns the cycles of the step's arithmetic. The compiler gives collectives none."""

    def own(name: str, body: list[Instruction]) -> float:
        if "fused_computation" in name:
            return 0
        return sum(
            int(found[1]) for each in body if (found := re.search(r'"estimated_cycles":"(\d+)"', each.attributes))
        )

    return _total(hlo, own)


def sent_bytes(hlo: str, devices: int) -> float:
    """Returns what one device sends in the compiled program, whose collectives the compiler may have changed."""

    def sent(computation: str, each: Instruction) -> float:
        kind = each.opcode.removesuffix("-start")
        if kind not in hlo_traffic.COLLECTIVES:
            return 0
        result = each.users[0] if kind != each.opcode else each  # A start's own shape includes its operands.
        whole = Instruction(each.name, result.shape, kind, each.arguments, each.attributes)
        # On TPUs, a fusion of this name is a reduce-scatter that is spelled as an all-reduce and a slice.
        share = 0.5 if computation.startswith("all-reduce-scatter") else 1
        return share * sum(hlo_traffic.bytes_sent(whole, devices).values())

    return _total(hlo, lambda name, body: sum(sent(name, each) for each in body))
