"""The reference: a Python loop over `jax.jit(step)` on one device, in a process that never imports Meshcut."""

import pickle
import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import jax
import numpy as np

from tests.fuzz.jobs.assemble import FuzzedJob, named_leaves
from tests.fuzz.jobs.case import Case

Arrays = dict[str, np.ndarray]
KEEP_NANS = {"xla_cpu_experimental_ynn_fusion_type": ""}
"""XLA hands large reductions to YNNPACK by default, whose maximum and minimum drop NaNs."""


@dataclass
class Reference:
    """What one device computes. Each dictionary is indexed by the step."""

    states: dict[int, Arrays] = field(default_factory=dict)
    metrics: dict[int, Arrays] = field(default_factory=dict)
    evaluations: dict[int, Arrays] = field(default_factory=dict)
    rounded_state: set[str] = field(default_factory=set)
    """The leaves of the state that may differ by rounding."""
    rounded_metrics: set[str] = field(default_factory=set)

    def leaves_with_nans(self, step: int) -> set[str]:
        return {name for name, array in self.states[step].items() if (array != array).any()}

    def first_nan_step(self) -> int | None:
        return next((step for step in self.states if self.leaves_with_nans(step)), None)


def run_plain_loop(case: Case) -> Reference:
    job = FuzzedJob(case, {}, data=int(case.flags.get("--set", "data=0").removeprefix("data=")))
    step, evaluate = (jax.jit(function, compiler_options=KEEP_NANS) for function in (job.step, job.evaluate))
    reference = Reference()
    state = jax.jit(job.init)(jax.random.key(case.flags.get("--seed", 0)))
    reference.states[0] = _to_numpy(state)
    for n in range(1, case.last_step + 1):
        state, metrics = step(state, _copied(job.batch(n - 1)))
        reference.states[n], reference.metrics[n] = _to_numpy(state), _to_numpy(metrics)
        if "--eval-every" in case.flags:
            reference.evaluations[n] = _to_numpy(evaluate(state, _copied(job.eval_batch(n))))

    def rounded(container: Any, tree: Any) -> set[str]:
        subtrees = zip(case.parts, container.unpack(tree), strict=True)
        return set(named_leaves(container.pack([each if part and part.rounds else None for part, each in subtrees])))

    reference.rounded_state, reference.rounded_metrics = rounded(job.states, state), rounded(job.metrics, metrics)
    return reference


def _copied(batch: Any) -> Any:
    """On a CPU, JAX may use a NumPy array's memory as its own, and the loader may overwrite that memory."""
    return jax.tree.map(lambda leaf: leaf.copy() if isinstance(leaf, np.ndarray) else leaf, batch)


def _to_numpy(tree: Any) -> Arrays:
    def convert(leaf: jax.Array) -> np.ndarray:
        is_key = jax.dtypes.issubdtype(leaf.dtype, jax.dtypes.prng_key)
        return np.asarray(jax.random.key_data(leaf) if is_key else leaf)

    return {name: convert(leaf) for name, leaf in named_leaves(tree).items()}


def main() -> None:
    """Reads a pickled case from the first argument's file, and pickles its reference into the second's."""
    case_path, reference_path = map(Path, sys.argv[1:])
    reference = run_plain_loop(pickle.loads(case_path.read_bytes()))
    assert "meshcut" not in sys.modules
    with reference_path.open("wb") as file:
        pickle.dump(reference, file)
