"""Finds a step's right results with plain `jax.jit`, and how far from them rounding alone could lead.

No fixed tolerance suits a step that takes decisions: near a tie, one last bit moves a gradient by its whole size. So
the reference is run again with every input float nudged by several roundings, in opposite pairs so that one of each
pair crosses any boundary that is near. Inputs for which a result then jumps are discarded. For the rest, a leaf's
tolerance is a small multiple of how far it moved. All of this is settled before Meshcut is asked for anything.

Nudges miss the few samples whose results depend on how an intermediate value is rounded. So a mismatch is also held
against a costlier measurement, which likewise reads nothing from Meshcut: the reference under random rounding errors.
"""

import math
from typing import Any, NamedTuple

import jax
import numpy as np

from meshcut.job.definition import named_leaves
from tests.fuzz.models.model import Model
from tests.fuzz.models.rounding import with_random_rounding
from tests.support.partitioned import QUICK_COMPILE

SAMPLES = 2
MOST_DRAWS = 6
MOVEMENTS_ALLOWED = 4
RANDOM_ROUNDINGS = 64
UNFUSED = QUICK_COMPILE | {"xla_disable_hlo_passes": "fusion"}
"""Makes XLA compute each value once. With fusion, plain `jax.jit` loses the gradients of some of these maxima too."""
UNFUSED.pop(
    "xla_cpu_use_fusion_emitters", None
)  # Without fusion, the older emitters get an embedding's gradient wrong.


class Precision(NamedTuple):
    """How a type of activations is judged. The figures are fractions of an input, or of a leaf's largest element."""

    nudge: float
    pairs: int
    least_tolerance: float
    most_movement: float


PRECISIONS = {
    "float64": Precision(nudge=1e-12, pairs=1, least_tolerance=1e-11, most_movement=1e-7),
    "float32": Precision(nudge=8e-6, pairs=5, least_tolerance=3e-5, most_movement=1e-3),
    "bfloat16": Precision(nudge=8e-3, pairs=2, least_tolerance=4e-2, most_movement=1e-1),
}


class Sample(NamedTuple):
    """A step's arguments, with the right value of each leaf of its results and the error allowed in any element."""

    arguments: tuple[Any, Any]
    wanted: dict[str, np.ndarray]
    tolerances: dict[str, float]

    def mismatches(self, leaves: list[Any], spreads: dict[str, float] | None = None) -> list[str]:
        """Returns a line for each leaf of the results that is wrong, even allowing for any `spreads` that are given."""
        lines, tolerances = [], self.tolerances
        if spreads:  # An infinite spread would excuse any result, even a NaN.
            finite = {name: spread if np.isfinite(spread) else 0 for name, spread in spreads.items()}
            tolerances = {name: max(tolerances[name], MOVEMENTS_ALLOWED * finite[name]) for name in tolerances}
        for (name, wanted), got in zip(self.wanted.items(), map(np.asarray, leaves), strict=True):
            if (got.shape, got.dtype) != (wanted.shape, wanted.dtype):
                lines.append(f"{name} is {got.dtype}{list(got.shape)}, and not {wanted.dtype}{list(wanted.shape)}")
            elif not (error := _distance(got, wanted)) <= (allowed := tolerances[name]):
                lines.append(f"{name} is off by {error:.2g} in {_distance(wanted, 0):.2g}; {allowed:.2g} is allowed")
        return lines


def draw_samples(model: Model, seed: int) -> list[Sample]:
    """Returns a few samples that are clear of near-ties. There are none if the model amplifies rounding too much."""
    rng, samples = np.random.default_rng(seed), []
    step = jax.jit(model.step, compiler_options=UNFUSED)
    for _ in range(MOST_DRAWS):
        if len(samples) < SAMPLES and (sample := _sample(step, model.draw_inputs(rng), PRECISIONS[model.dtype], rng)):
            samples.append(sample)
    return samples


def rounding_spreads(model: Model, samples: list[Sample]) -> list[dict[str, float]]:
    """Returns how far random rounding errors move each leaf of each sample's reference."""
    # Without fusion, this code gave bfloat16 gradients that were far off. Those models are smooth, so fusion is safe.
    options = QUICK_COMPILE if model.dtype == "bfloat16" else UNFUSED
    step = jax.jit(with_random_rounding(model.step), compiler_options=options)
    spreads = [dict.fromkeys(sample.wanted, 0.0) for sample in samples]
    for sample, spread in zip(samples, spreads, strict=True):
        for seed in np.arange(RANDOM_ROUNDINGS, dtype=np.uint32):
            for (name, wanted), leaf in zip(sample.wanted.items(), step(seed, *sample.arguments), strict=True):
                spread[name] = max(spread[name], _distance(np.asarray(leaf), wanted))
    return spreads


def _sample(step: Any, arguments: tuple[Any, Any], precision: Precision, rng: np.random.Generator) -> Sample | None:
    def run(arguments: Any) -> dict[str, np.ndarray]:
        return {name: np.asarray(leaf) for name, leaf in named_leaves(step(*arguments)).items()}

    def nudged(direction: Any, amount: float) -> Any:
        def nudge(leaf: np.ndarray, factors: np.ndarray) -> np.ndarray:
            return (leaf * (1 + amount * factors)).astype(leaf.dtype) if leaf.dtype.kind == "f" else leaf

        return jax.tree.map(nudge, arguments, direction)

    wanted = run(arguments)
    sizes = {name: _distance(leaf, 0) * (leaf.dtype.kind == "f") for name, leaf in wanted.items()}
    tolerances = {name: precision.least_tolerance * size for name, size in sizes.items()}
    for _ in range(precision.pairs):
        direction = jax.tree.map(lambda leaf: rng.uniform(-1, 1, leaf.shape), arguments)
        for amount in (precision.nudge, -precision.nudge):
            for name, leaf in run(nudged(direction, amount)).items():
                if not (movement := _distance(leaf, wanted[name])) <= precision.most_movement * sizes[name] < math.inf:
                    return None
                tolerances[name] = max(tolerances[name], MOVEMENTS_ALLOWED * movement)
    return Sample(arguments, wanted, tolerances)


def _distance(one: np.ndarray, other: Any) -> float:
    """Returns the largest difference between two elements, which is infinite if either is a NaN."""
    distance = float(np.abs(one.astype(np.float64) - other).max())
    return math.inf if math.isnan(distance) else distance
