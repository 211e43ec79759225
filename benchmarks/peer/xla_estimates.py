"""Reads estimates out of a program that XLA has compiled for an accelerator. None of these is a measurement."""

import math
import re
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import hlo_traffic
from hlo_traffic import Instruction

from meshcut.backends.accelerator.schedule import Replay, fusion_bytes
from meshcut.hardware.catalogue import TARGETS

SCHEDULER_LOG = {"TF_CPP_MIN_LOG_LEVEL": "0", "TF_CPP_VMODULE": "latency_hiding_scheduler=1"}
"""The environment in which the GPU compiler logs its own model of the time that each computation takes."""
MATMUL_FLOPS_PER_S, ATTENTION_FLOPS_PER_S, MEMORY_BYTES_PER_S = 750e12, 500e12, 3e12
"""About the best that an H100 sustains in cuBLAS, in fused attention and from its memory. None is fitted to XLA."""
LIBRARIES = {"matmuls_s": "__cublas|meshcut_grouped", "attention_s": r"__cudnn\$fmha|meshcut_attention", "other_s": ""}
MACHINE_DEVICES = 8
SORTED_IN_ONE_PASS = 4096


def _total(hlo: str, own: Callable[[str, list[Instruction]], float], is_causal: bool = False) -> float:
    """Adds up a figure over all computations, with loop trips counted. A conditional counts as its costliest branch.

    If the caller knows that all attention is causal, a loop over its blocks counts the branch that each block takes.
    """
    computations = hlo_traffic.parse(hlo)

    def conditional(branches: list[str], trips: int) -> float:
        costs = list(map(visit, branches))
        if not (is_causal and len(costs) == 2):
            return max(costs)
        return (min(costs) * (trips - 1) + max(costs) * (trips + 1)) / (2 * trips)  # The mean of trips x trips blocks.

    def visit(name: str, trips: int = 1) -> float:
        total = own(name, computations[name])
        for each in computations[name]:
            if each.opcode == "while":
                is_for_overflow = 'planned_trips="0"' in each.attributes  # An even load of experts has none.
                count = hlo_traffic.trip_count(each, computations) or int(not is_for_overflow)
                total += count * visit(each.callees("body")[0], max(count, 1))
            elif each.opcode == "conditional":
                kinds = "branch_computations", "true_computation", "false_computation"
                total += conditional([branch for kind in kinds for branch in each.callees(kind)], trips)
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
    """Returns a floor for an H100's step that owes nothing to XLA's model. Communication is taken to be free."""
    return sum(roofline_parts(hlo).values())


def roofline_parts(hlo: str, is_causal: bool = False) -> dict[str, float]:
    """Returns the floor's seconds in matmuls, in fused attention and in all other kernels.

    Each kernel takes as long as its flops or its memory traffic would at the peak rate, whichever is longer.
    """
    computations = hlo_traffic.parse(hlo)
    fusions = {each.callees("calls")[0] for body in computations.values() for each in body if each.opcode == "fusion"}
    # XLA may wrap a library's call in a fusion with the slices around it. The call then counts as it would outside.
    fused = {name for name in fusions if all(each.opcode != "custom-call" for each in computations[name])}

    def seconds(kernel: Instruction) -> float:
        if kernel.opcode == "fusion":
            (name,) = kernel.callees("calls")
            return fusion_bytes(computations[name]) / MEMORY_BYTES_PER_S if name in fused else 0
        if kernel.opcode == "sort" or "RadixSort" in kernel.attributes:
            # The best case is a radix sort, which moves all the operands once for each byte of the keys.
            (elements, key_bytes), *_ = kernel.operands[0].arrays()
            passes = key_bytes / elements if max(_dims(kernel), default=0) > SORTED_IN_ONE_PASS else 1
            return passes * 2 * sum(each.bytes() for each in kernel.operands) / MEMORY_BYTES_PER_S
        if kernel.opcode not in ("custom-call", "copy") or re.search(
            "meshcut_report|AllocateBuffer", kernel.attributes
        ):
            return 0
        without_workspace = replace(kernel, shape=re.sub(r"[us]8\[\d+\]", "", kernel.shape))
        moved_bytes = sum(each.bytes() for each in (without_workspace, *kernel.operands))
        return max(_arithmetic_seconds(kernel), moved_bytes / MEMORY_BYTES_PER_S)

    def part_of(kernel: Instruction) -> str:
        return next(part for part, library in LIBRARIES.items() if re.search(library, kernel.attributes))

    def own(part: str, name: str, body: list[Instruction]) -> float:
        return 0 if name in fused else sum(seconds(each) for each in body if part_of(each) == part)

    return {part: _total(hlo, partial(own, part), is_causal) for part in LIBRARIES}


def replayed_seconds(hlo: str, devices: int) -> float:
    """Returns the step's time with its waits for collectives, in the compiled order and at the floor's rates."""

    class AtTheFloorsRates(Replay):
        def computing(self, each: Instruction) -> dict[str, float]:
            library_s = _arithmetic_seconds(each) if each.opcode == "custom-call" else 0
            return {"libraries": library_s} if library_s else super().computing(each)

    target = replace(TARGETS["h100"], memory_bytes_per_s=MEMORY_BYTES_PER_S)
    return AtTheFloorsRates(hlo, target, devices).run("ENTRY").total()


def gpu_collectives(hlo: str, devices: int) -> dict[str, float]:
    """Counts collectives, their groups, and what a device sends to other machines if each ring crosses once."""

    def collectives(body: list[Instruction]) -> list[Instruction]:
        return [each for each in body if _kind(each) in hlo_traffic.COLLECTIVES and not each.callees("calls")]

    def leaving_bytes(collective: Instruction) -> float:
        given = sum(each.bytes() for each in collective.operands)
        if _kind(collective) == "collective-permute":
            pairs = hlo_traffic.pairs_of(collective)
            return given * sum(a // MACHINE_DEVICES != b // MACHINE_DEVICES for a, b in pairs) / devices
        groups.add(group := hlo_traffic.first_group(collective, devices))
        size, machines = len(group), len({device // MACHINE_DEVICES for device in group})
        if machines == 1 or _kind(collective) == "all-to-all":
            return given * (1 - 1 / machines)
        return given * {"all-gather": size, "all-reduce": 2}.get(_kind(collective), 1) * (size - 1) * machines / size**2

    groups: set[frozenset[int]] = set()
    return {
        "between_gb": _total(hlo, lambda _, body: sum(map(leaving_bytes, collectives(body)))) / 1e9,
        "collectives": _total(hlo, lambda _, body: len(collectives(body))),
        "groups": len(groups),
    }


def _kind(instruction: Instruction) -> str:
    return instruction.opcode.removesuffix("-start")


def _arithmetic_seconds(call: Instruction) -> float:
    if "__cublas" in call.attributes:
        summed = re.findall(r"\d+", re.search(r'"lhs_contracting_dimensions":\[(.*?)\]', call.attributes)[1])
        terms = math.prod(_dims(call.operands[0])[int(dim)] for dim in summed)
        return 2 * terms * math.prod(_dims(call)) / MATMUL_FLOPS_PER_S
    if "meshcut_grouped" in call.attributes:  # This counts the empty tiles too, which the kernel skips.
        return 2 * math.prod(_dims(call.operands[0])) * _dims(call)[-1] / MATMUL_FLOPS_PER_S
    if found := re.search("meshcut_attention_(forward|queries|keys)", call.attributes):  # A causal mask is assumed.
        q, k, matmuls = {"forward": (1, 2, 2), "queries": (1, 3, 5), "keys": (3, 1, 4)}[found[1]]
        return matmuls * math.prod(_dims(call.operands[q])) * _dims(call.operands[k])[1] / ATTENTION_FLOPS_PER_S
    if "__cudnn$fmha" in call.attributes:
        # A causal mask halves each matmul. The forward pass has two, and the backward pass five.
        queries, keys = math.prod(_dims(call.operands[0])), _dims(call.operands[1])[1]
        matmuls = (5 if "Backward" in call.attributes else 2) * (1 if "CAUSAL" in call.attributes else 2)
        return matmuls * queries * keys / ATTENTION_FLOPS_PER_S
    return 0


def _dims(instruction: Instruction) -> list[int]:
    return [int(size) for size in hlo_traffic.ARRAY.search(instruction.shape)[3].split(",") if size]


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
        kind = _kind(each)
        if kind not in hlo_traffic.COLLECTIVES:
            return 0
        result = each.users[0] if kind != each.opcode else each  # A start's own shape includes its operands.
        whole = Instruction(each.name, result.shape, kind, each.arguments, each.attributes)
        # On TPUs, a fusion of this name is a reduce-scatter that is spelled as an all-reduce and a slice.
        share = 0.5 if computation.startswith("all-reduce-scatter") else 1
        return share * sum(hlo_traffic.bytes_sent(whole, devices).values())

    return _total(hlo, lambda name, body: sum(sent(name, each) for each in body))
