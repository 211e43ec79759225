"""Compares what Meshcut exported, reported and held in memory with what it should have."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import safetensors

from tests.fuzz.jobs.commands import Outcome
from tests.fuzz.jobs.plain_loop import Arrays
from tests.fuzz.jobs.values import PACKED

RTOL = 1e-3
"""For the leaves that are not exact, in the 2-norm, after up to ten steps in float32."""
MOST_REPORTED_NUMBERS = 1 << 14
"""If a step's metrics have more numbers than this, arrays among them may be reported by their type alone."""
IDLE_BYTES = {"native": 160_000_000, "jax": 230_000_000}
"""What docs/planning.md allows a worker that has loaded a small program and holds no arrays."""
IDLE_BYTES_PER_LEAF = 200_000
"""The code for one leaf, in `init`, `step` and `evaluate`."""
SAFETENSORS_DTYPES = {"BOOL": "bool", "BF16": "bfloat16", "F8_E4M3": "float8_e4m3fn", "F8_E5M2": "float8_e5m2"}
SAFETENSORS_KINDS = {"I": "int", "U": "uint", "F": "float", "C": "complex"}


class Finding(AssertionError):
    """A broken promise. `kind` names the class of fault, so that a campaign can count them."""

    def __init__(self, kind: str, detail: str) -> None:
        super().__init__(f"{kind}: {detail}")
        self.kind = kind


def require(condition: object, kind: str, detail: str) -> None:
    if not condition:
        raise Finding(kind, detail)


def expect(outcome: Outcome, exit_code: int | None, kind: str) -> None:
    """Requires this exit code, that no message is a traceback, and that a refusal has changed nothing."""
    detail = f"exit code {outcome.exit_code}\n{outcome.output[-600:]}{outcome.errors[-1500:]}"
    require(outcome.exit_code == exit_code and "Traceback" not in outcome.errors, kind, detail)
    require(exit_code not in (2, 3) or not outcome.changed, "a refusal changed the run", f"{outcome.changed}\n{detail}")


def judge_export(path: Path, wanted: Arrays, rounded: set[str], step: int) -> None:
    """Reads an export with the safetensors library, and requires the reference's names, types and bits."""
    try:
        tensors = dict(safetensors.deserialize(path.read_bytes()))
    except safetensors.SafetensorError as error:
        raise Finding("unreadable export", str(error)) from None
    require(tensors.keys() == wanted.keys(), "wrong leaves", f"step {step} differs in {tensors.keys() ^ wanted.keys()}")
    for name, want in wanted.items():
        got = _decode(tensors[name], want.dtype)
        where = f'"{name}" ({want.dtype}{list(want.shape)}) at step {step}'
        require((got.dtype, got.shape) == (want.dtype, want.shape), "wrong type", f"{where} is {got.dtype}{got.shape}")
        if name not in rounded and got.tobytes() == want.tobytes():
            continue
        _judge_values(got, want, name in rounded, "wrong state", where)
        if name not in rounded and want.dtype.kind not in "biu":
            is_zero = _comparable(want) == 0
            signs = [np.signbit(_comparable(each).real[is_zero]) for each in (got, want)]
            require(np.array_equal(*signs), "wrong sign of zero", where)


def _decode(tensor: dict[str, Any], wanted: np.dtype) -> np.ndarray:
    code, shape = tensor["dtype"], tensor["shape"]
    if code == "U8" and wanted != np.uint8:  # A dtype that the format lacks is written as bytes, along a last axis.
        return np.frombuffer(tensor["data"], wanted).reshape(shape[:-1])
    dtype = SAFETENSORS_DTYPES.get(code) or SAFETENSORS_KINDS[code[0]] + code[1:]
    return np.frombuffer(tensor["data"], dtype).reshape(shape)


def judge_metrics(event: dict[str, Any], wanted: Arrays, rounded: set[str]) -> None:
    """Requires that a `step` or `eval` event has the reference's metrics."""
    reported, where = event["metrics"], f"{event['event']} {event['step']}"
    names = {name or "value" for name in wanted}
    require(reported.keys() == names, "wrong metrics", f"{where} differs in {reported.keys() ^ names}")
    may_omit = sum(want.size for want in wanted.values()) > MOST_REPORTED_NUMBERS
    for name, want in wanted.items():
        value = reported[name or "value"]
        if isinstance(value, str) and want.ndim:
            require(may_omit and want.size > 16, "wrong metrics", f'"{name}" at {where} is "{value}"')
            continue
        got = np.array(_parsed(value), _comparable(want).dtype)
        shape = want.shape[: want.shape.index(0) + 1] if 0 in want.shape else want.shape  # As far as lists show it.
        require(got.shape == shape, "wrong metrics", f'"{name}" at {where} is {json.dumps(value)[:200]}')
        _judge_values(got.reshape(want.shape), want, name in rounded, "wrong metrics", f'"{name}" at {where}')


def _parsed(value: Any) -> Any:
    """JSON has no infinities, NaNs or complex numbers, so events spell them as Python does."""
    if isinstance(value, list):
        return [_parsed(item) for item in value]
    if isinstance(value, str):
        return complex(value) if "j" in value else float(value)
    return value


def _comparable(array: np.ndarray) -> np.ndarray:
    """Converts to one of NumPy's own types that has all the array's values."""
    if "float" in array.dtype.name:
        return array.astype(np.float64)
    return array.astype(np.int8) if array.dtype.name in PACKED else array


def _judge_values(got: np.ndarray, want: np.ndarray, rounds: bool, kind: str, where: str) -> None:
    got, want = _comparable(got), _comparable(want)
    if rounds and want.dtype.kind == "f":
        error, size = np.linalg.norm((got - want).ravel()), np.linalg.norm(want.ravel())
        require(error <= RTOL * size, kind, f"{where} is off by {error:.3g} in {size:.3g}")
        return
    differs = (got != want) & ~((got != got) & (want != want))
    if differs.any():
        index = tuple(map(int, np.argwhere(differs)[0]))
        raise Finding(kind, f"{where} has {got[index]} at {index}, not {want[index]}; {differs.sum()} elements differ")


def judge_memory(outcome: Outcome, engine: str, leaves: int, cap: int | None) -> None:
    """Holds the kernel's figure for the workers' resident memory to both bounds, and `peak_bytes` to the cap."""
    summary = outcome.summary
    peak, bound = summary["peak_bytes"], summary["process_bytes"]
    held = max(outcome.worker_peak_bytes, summary["measured_process_bytes"])
    require(held <= bound, "over process_bytes", f"a worker held {held:,} bytes, and the bound is {bound:,}")
    idle = IDLE_BYTES[engine] + IDLE_BYTES_PER_LEAF * leaves
    require(held - idle <= peak, "over peak_bytes", f"a worker held {held:,} bytes, against {peak:,} and {idle:,} idle")
    require(cap is None or peak <= cap, "over the cap", f"peak_bytes is {peak:,}, and the cap is {cap}")
