"""Reads estimates out of a program that XLA has compiled for an accelerator. None of these is a measurement."""

import re
from collections.abc import Callable

import hlo_traffic
from hlo_traffic import Instruction

SCHEDULER_LOG = {"TF_CPP_MIN_LOG_LEVEL": "0", "TF_CPP_VMODULE": "latency_hiding_scheduler=1"}
"""The environment in which the GPU compiler logs its own model of the time that each computation takes."""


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
