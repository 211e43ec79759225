"""Defines one case of the program fuzzer (a program, its inputs, a mesh and some shardings) and its right answer."""

import contextlib
import math
import random
import warnings
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

import jax
import numpy as np
from jax.extend.core import jaxprs_in_params
from jax.sharding import PartitionSpec

import tests.fuzz.generators  # noqa: F401  (registers them)
from meshcut.ir import ArrayType
from meshcut.ir.keys import from_stored
from meshcut.passes import Pass
from tests.fuzz.draws import Draws, Generator, Var
from tests.fuzz.generators.dense import draw_spec
from tests.support.partitioned import without_complex_infinities

MAX_DEVICES = 16
AXIS_SIZES = (2, 3, 4, 2, 5, 6, 7, 8, 1, 9, 12)
MAX_STEPS = 5


@dataclass(frozen=True)
class Case:
    """A drawn program with its inputs, and the mesh and shardings on which to run it."""

    mesh: dict[str, int]
    has_64_bits: bool
    draws: Draws
    outputs: list[Var]
    shardings: list[PartitionSpec | None]
    out_shardings: list[PartitionSpec | None]
    seed: int
    """The seed for whatever else a check draws, such as strategies."""
    rewritings: list[list[Pass]] = field(default_factory=list)
    """The rewrites behind each version of the program that the latest check ran."""

    def arguments(self) -> list[Any]:
        """Returns the program's inputs as JAX takes them."""
        return [from_stored(data, ArrayType(var.shape, var.dtype)) for var, data in self.draws.inputs.items()]

    def values(self, *arguments: Any) -> dict[Var, Any]:
        """Runs the program, and returns the value of each of its variables."""
        return self.draws.run(dict(zip(self.draws.inputs, arguments, strict=True)))

    def function(self, *arguments: Any) -> list[Any]:
        """Runs the program, and returns its outputs. This is the function that Meshcut compiles."""
        values = self.values(*arguments)
        return [values[var] for var in self.outputs]

    def every_value(self, *arguments: Any) -> list[Any]:
        """Runs the program, and returns its inputs and the results of all its steps, in order."""
        return list(self.values(*arguments).values())

    def primitives(self) -> list[str]:
        """Returns the name of the primitive of each operation in the program."""
        return list(_primitives(jax.make_jaxpr(self.function)(*self.arguments()).jaxpr))

    def assert_right(self, got: Sequence[np.ndarray], every_value: Sequence[np.ndarray], details: str) -> None:
        """Asserts that the outputs match `every_value` as one device computed it.

        They must be equal, unless a value may have been rounded. Its tolerance is then relative to the largest number
        that went into it.
        """
        variables = [*self.draws.inputs, *(var for step in self.draws.steps for var in step.results)]
        wanted = {var: _widened(array) for var, array in zip(variables, every_value, strict=True)}
        scales = {var: _largest(wanted[var]) for var in self.draws.inputs}
        for step in self.draws.steps:
            scale = max(
                [*(scales[var] for var in step.operands), *(_largest(wanted[var]) for var in step.results)], default=1
            )
            scales.update(dict.fromkeys(step.results, scale))
        for index, (var, array) in enumerate(zip(self.outputs, got, strict=True)):
            message = f"result {index} ({var}) of\n{details}"
            assert array.shape == wanted[var].shape, message
            if var.epsilon:
                tolerance = _tolerance(var.epsilon) * scales[var]
                np.testing.assert_allclose(_widened(array), wanted[var], 0, tolerance, err_msg=message)
            else:
                np.testing.assert_array_equal(_widened(array), wanted[var], message)

    def __repr__(self) -> str:
        with precision(self.has_64_bits):
            jaxpr = jax.make_jaxpr(self.function)(*self.arguments())
        return f"{self.mesh} {self.shardings} -> {self.out_shardings}\n{jaxpr}"


def draw_case(source: random.Random, featuring: Generator | None = None) -> Case:
    """Draws a mesh, a program and shardings. With `featuring`, the program is short and starts with that generator."""
    sizes: list[int] = []
    for _ in range(source.randint(1, 3)):
        sizes.append(source.choice([size for size in AXIS_SIZES if size * math.prod(sizes) <= MAX_DEVICES]))
    mesh, has_64_bits = dict(zip("xyz", sizes, strict=False)), bool(source.randint(0, 1))
    special = source.randint(0, 2) == 2 and not (featuring and featuring.finite_only)
    d = Draws(source, list(mesh), special=special)
    with precision(has_64_bits):
        if featuring:
            featuring.draw(d)
        for _ in range(d.integer(0, 1) if featuring else d.integer(1, MAX_STEPS)):
            d.add_step()
    unused = d.unused()
    outputs = unused + [var for step in d.steps for var in step.results if var not in unused and d.integer(0, 5) == 5]

    def shardings(variables: Sequence[Var]) -> list[PartitionSpec | None]:
        return [draw_spec(d, var.rank) if d.flag() else None for var in variables]

    return Case(mesh, has_64_bits, d, outputs, shardings(list(d.inputs)), shardings(outputs), d.integer(0, 1 << 16))


@contextlib.contextmanager
def precision(has_64_bits: bool) -> Iterator[None]:
    """Turns 64-bit types on or off. When they are off, generators that ask for them silently get 32 bits."""
    with jax.enable_x64(has_64_bits), warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Explicitly requested dtype")
        yield


def _primitives(jaxpr: Any) -> Iterator[str]:
    for equation in jaxpr.eqns:
        yield equation.primitive.name
        for inner in jaxprs_in_params(equation.params):
            yield from _primitives(inner)


def _tolerance(epsilon: float) -> float:
    """Returns an error that is well above rounding, and well below what one missing or repeated term would add."""
    return 8 * epsilon if epsilon > 1e-4 else 512 * epsilon


def _widened(array: np.ndarray) -> np.ndarray:
    return without_complex_infinities(array) if array.dtype.kind in "biuc" else array.astype(np.float64)


def _largest(array: np.ndarray) -> float:
    return float(np.abs(array[np.isfinite(array)]).max(initial=1)) if array.dtype.kind in "fc" else 1
