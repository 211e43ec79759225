"""Runs a job on one device with plain JAX, and records how far some exports are from it."""

import json
import runpy
import sys
import time
from pathlib import Path

import jax
import numpy as np

from checker.record import Log
from checker.recorder import describe_export


def compare(job_file: Path, mesh: str, settings: dict[str, str], exports: list[Path], log: Log, seed: int = 0) -> None:
    sys.path.insert(0, str(job_file.parent))
    axes = {name: int(size) for name, size in (axis.split("=") for axis in mesh.split(","))}
    job = runpy.run_path(str(job_file))["build"](mesh=axes, **settings)
    advance = jax.jit(job.step)
    state, reached = jax.jit(job.init)(jax.random.key(seed)), 0
    for step, export in sorted((describe_export(path)["step"], path) for path in exports):
        for number in range(reached, step):
            state, _ = advance(state, job.batch(number))
        reached = step
        for path, leaf in jax.tree_util.tree_leaves_with_path(state):
            name = jax.tree_util.keystr(path, simple=True, separator="/")
            is_key = jax.dtypes.issubdtype(leaf.dtype, jax.dtypes.prng_key)
            want = np.asarray(jax.random.key_data(leaf) if is_key else leaf)
            exact = not jax.dtypes.issubdtype(want.dtype, np.inexact)
            line = {"saw": "comparison", "time": time.time(), "step": step, "leaf": name, "exact": exact}
            log.write({**line, "rtol": job.rtol, "error": _error(_read_leaf(export, name, want.dtype), want, exact)})


def _read_leaf(export: Path, name: str, dtype: np.dtype) -> np.ndarray:
    with export.open("rb") as file:
        leaf = json.loads(file.read(int.from_bytes(file.read(8), "little")))[name]
        start, end = leaf["data_offsets"]
        file.seek(start, 1)
        return np.frombuffer(file.read(end - start), dtype).reshape(leaf["shape"])


def _error(got: np.ndarray, want: np.ndarray, exact: bool) -> float:
    """The share of elements that differ if `exact`, and otherwise the relative error in the 2-norm."""
    if got.shape != want.shape:
        return float("inf")
    if exact:
        return float(np.mean(got != want)) if want.size else 0.0
    got, want = (array.astype(np.complex128).ravel() for array in (got, want))
    return float(np.linalg.norm(got - want) / max(np.linalg.norm(want), np.finfo(np.float64).tiny))
