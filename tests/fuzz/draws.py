"""Draws a random program, one step at a time. A generator adds one step:

    @generator("rev")
    def reverse(d: Draws) -> None:
        x = d.array(rank=(1, 3), rounded_ok=True)
        dims = d.subset(range(x.rank))
        d.apply(lambda x: lax.rev(x, dims), x)

Splitting a sum changes how it rounds, and a comparison or a sort would turn that into a large difference. So floats
start as small whole numbers, which add up exactly in any order, and each value carries a bound on its size. A value
that may have been rounded goes only to generators that ask for it. Everything else must match exactly.

Some programs are drawn with special values: their float inputs also hold infinities, NaNs and runs of zeros. These
must come out in the same places as on one device. Such a program never computes on a rounded value, since the sign of
its rounding error would decide between the two infinities.
"""

import math
import random
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np


def _dtypes(names: str) -> tuple[Any, ...]:
    return tuple(map(jnp.dtype, names.split()))


# Common types are listed more than once, so that they are drawn more often and steps join into chains.
WIDE_FLOATS = _dtypes("float32 float32 float32 float64")
FLOATS = WIDE_FLOATS + _dtypes("float32 bfloat16 float16")
COMPLEX = _dtypes("complex64 complex64 complex128")
SIGNED = _dtypes("int32 int32 int32 int8 int16 int64")
INTEGERS = SIGNED + _dtypes("uint32 uint8 uint16 uint64")
BOOL = _dtypes("bool")
KEY = (jax.eval_shape(jax.random.key, 0).dtype,)
REALS = FLOATS * 2 + INTEGERS
NUMBERS = REALS + COMPLEX
ANY = NUMBERS + BOOL * 2
"""Every dtype but typed keys. Write ANY + KEY where those work too."""

SIZES = (4, 6, 3, 2, 1, 5, 7, 8, 9, 10, 12, 13, 16, 24)
MAX_ELEMENTS = 2048
MAX_RANK = 4
MAX_DEPTH = 2


@dataclass(frozen=True, eq=False)
class Var:
    """A variable of a drawn program: its type, and what is known about its values."""

    shape: tuple[int, ...]
    dtype: Any
    bound: float
    """A bound on the magnitude of its finite elements, if it is of floats."""
    epsilon: float = 0
    """The coarsest precision at which it, or what it was made from, may have been rounded. It is 0 if it is exact."""
    is_free: bool = False
    """Whether it is an input of floats whose generator would accept any other values too."""

    @property
    def rank(self) -> int:
        """The number of dimensions."""
        return len(self.shape)

    @property
    def size(self) -> int:
        """The number of elements."""
        return math.prod(self.shape)

    @property
    def abstract(self) -> jax.ShapeDtypeStruct:
        """Its shape and dtype, for tracing."""
        return jax.ShapeDtypeStruct(self.shape, self.dtype)

    @property
    def precision(self) -> float:
        """The machine epsilon of its dtype, or 0 if that is exact."""
        return _epsilon(self.dtype)

    def summed(self, terms: int) -> "Var":
        """Returns what is known about a sum of this many such values."""
        bound = terms * max(self.bound, 4)
        rounding = self.precision if bound * self.precision > 1 else 0
        return Var(self.shape, self.dtype, bound, max(self.epsilon, rounding))


@dataclass(frozen=True)
class Step:
    """One call of a JAX function in a drawn program."""

    function: Callable[..., Any]
    operands: tuple[Var, ...]
    results: tuple[Var, ...]


@dataclass(frozen=True)
class Generator:
    """A function that adds a random step to a program, and the programs in which it may be used."""

    primitives: tuple[str, ...]
    """The primitives that it is responsible for covering."""
    weight: float
    differentiable: bool
    nests: bool
    """Whether it draws a smaller program of its own, such as a loop's body."""
    finite_only: bool
    """Whether JAX leaves its results unspecified for infinities and NaNs (docs/tolerances.md)."""
    draw: Callable[["Draws"], Any]


GENERATORS: dict[str, Generator] = {}


def generator(
    *primitives: str,
    weight: float = 1,
    differentiable: bool = True,
    nests: bool = False,
    finite_only: bool = False,
    name: str = "",
) -> Callable[..., Any]:
    """Registers a generator, and the primitives that it covers. A test fails if it never draws one of them."""

    def register(draw: Callable[["Draws"], Any]) -> Callable[["Draws"], Any]:
        key = name or draw.__name__
        assert key not in GENERATORS, f"two generators are called {key}"
        GENERATORS[key] = Generator(primitives, weight, differentiable, nests, finite_only, draw)
        return draw

    return register


def is_inexact(dtype: Any) -> bool:
    """Returns whether a dtype is of floats or complex numbers."""
    return jax.dtypes.issubdtype(dtype, jnp.inexact)


class Draws:
    """A program that is being drawn, with the source of its random choices."""

    def __init__(
        self,
        source: random.Random,
        axes: Sequence[str],
        depth: int = 0,
        differentiated: bool = False,
        special: bool = False,
    ):
        self.source, self.axes, self.depth, self.differentiated = source, tuple(axes), depth, differentiated
        self.special = special
        """Whether float inputs may hold special values."""
        self.inputs: dict[Var, np.ndarray] = {}
        self.steps: list[Step] = []
        self.pool: list[Var] = []
        """The variables that later steps may use."""

    def integer(self, low: int, high: int) -> int:
        """Draws an integer from `low` to `high`, both included."""
        return self.source.randint(low, high)

    def choice(self, options: Iterable[Any]) -> Any:
        """Draws one of the options."""
        options = list(options)
        return options[self.integer(0, len(options) - 1)]

    def flag(self) -> bool:
        """Draws true or false."""
        return bool(self.integer(0, 1))

    def subset(self, options: Iterable[Any]) -> tuple[Any, ...]:
        """Draws some of the options, and keeps their order."""
        return tuple(option for option in options if self.flag())

    def shuffled(self, options: Iterable[Any]) -> tuple[Any, ...]:
        """Draws an order of the options."""
        left = list(options)
        return tuple(left.pop(self.integer(0, len(left) - 1)) for _ in range(len(left)))

    def size(self, at_most: int = max(SIZES)) -> int:
        """Draws the size of one dimension."""
        return self.choice(size for size in SIZES if size <= max(at_most, 1))

    def shape(self, rank: int | tuple[int, int] = (0, 3), elements: int = MAX_ELEMENTS) -> tuple[int, ...]:
        """Draws a shape of this rank, or of one in this range, with at most this many elements."""
        sizes: list[int] = []
        for _ in range(rank if isinstance(rank, int) else max(self.integer(*rank), self.integer(*rank))):
            sizes.append(self.size(elements // math.prod(sizes)))
        return tuple(sizes)

    def numpy(self) -> np.random.Generator:
        """Returns a generator for bulk data, which Hypothesis need not try to shrink."""
        return np.random.default_rng(self.integer(0, 1 << 16))

    def array(
        self,
        dtypes: Any = ANY,
        shape: Sequence[int] | None = None,
        rank: int | tuple[int, int] = (0, 3),
        rounded_ok: bool = False,
    ) -> Var:
        """Returns an earlier variable if one fits (usually), and otherwise a new input. `dtypes` is one dtype or
        several.

        Pass `rounded_ok` if a small error in this operand makes only a small error in the results.
        """
        dtypes = dtypes if isinstance(dtypes, tuple | list) else (dtypes,)
        low, high = (rank, rank) if isinstance(rank, int) else rank
        fitting = [
            var
            for var in reversed(self.pool)
            if any(var.dtype == jax.dtypes.canonicalize_dtype(dtype, allow_extended_dtype=True) for dtype in dtypes)
            and (var.shape == tuple(shape) if shape is not None else var.size and low <= var.rank <= high)
            and (not var.epsilon or (rounded_ok and not self.differentiated and not self.special))
        ]
        if fitting and self.integer(0, 5) < 5:
            return fitting[0] if self.flag() else self.choice(fitting)
        self.pool.append(self.new(self.shape(rank) if shape is None else shape, self.choice(dtypes)))
        return self.pool[-1]

    def new(self, shape: Sequence[int], dtype: Any = np.int32, low: int = -4, high: int = 4) -> Var:
        """Adds an input of whole numbers from `low` to `high`, both included, such as indices."""
        rng = self.numpy()
        if jax.dtypes.issubdtype(dtype, jax.dtypes.prng_key):
            var = Var(tuple(shape), dtype, 0)
            self.inputs[var] = rng.integers(0, 1 << 32, (*shape, 2), np.uint32)
            return var
        dtype = jnp.dtype(dtype)
        low, high = (0, 1) if dtype == np.bool_ else (max(low, 0), high) if dtype.kind == "u" else (low, high)
        values = rng.integers(low, high + 1, shape)
        if dtype.kind == "c":
            values = values + 1j * rng.integers(low, high + 1, shape)
        var = self.given(np.asarray(values).astype(dtype), is_free=is_inexact(dtype) and low == -high)
        if self.special and var.is_free and var.size and dtype.kind != "c":
            _add_special_values(self.inputs[var], rng)
        return var

    def given(self, values: np.ndarray, is_free: bool = False) -> Var:
        """Adds an input with these contents, such as a permutation or a well-conditioned matrix."""
        values = np.asarray(values, jax.dtypes.canonicalize_dtype(np.asarray(values).dtype))
        wide = values.astype(np.complex128)
        epsilon = 0 if (wide == wide.round()).all() else _epsilon(values.dtype)
        var = Var(values.shape, values.dtype, float(np.abs(wide).max(initial=1)), epsilon, is_free)
        self.inputs[var] = values
        return var

    def apply(
        self,
        function: Callable[..., Any],
        *operands: Var,
        terms: int = 1,
        multiplies: bool = False,
        rounds: bool = False,
        bound: float | None = None,
    ) -> list[Var]:
        """Adds a step, and works out the bounds of its results. By default it is taken to only move or select elements.

        Otherwise say how many `terms` an element adds up, whether each term `multiplies` the operands together, or that
        it `rounds` whatever its inputs (a logarithm, an FFT). Finite operands must give finite results.
        """
        types = jax.eval_shape(function, *(var.abstract for var in operands))
        sizes = [var.bound for var in operands if is_inexact(var.dtype)]
        if bound is None:
            bound = max(terms, 1) * (math.prod(sizes) if multiplies else max(sizes, default=max(SIZES)))
        inherited = max((var.epsilon for var in operands), default=0)
        results = []
        for made in jax.tree.leaves(types):
            epsilon = _epsilon(made.dtype)
            rounded = epsilon and (rounds or inherited or bound * epsilon > 1)
            epsilon *= max(1, terms / 16) if epsilon > 1e-4 else 1  # XLA adds narrow floats in their own type.
            results.append(Var(made.shape, made.dtype, bound, max(epsilon, inherited) if rounded else 0))
        self.record(function, operands, results)
        return results

    def record(self, function: Callable[..., Any], operands: Sequence[Var], results: Sequence[Var]) -> None:
        """Adds a step whose results the caller has described."""
        self.steps.append(Step(function, tuple(operands), tuple(results)))
        # Complex arithmetic on infinities is unspecified, so nothing may build on it.
        self.pool += (var for var in results if _is_reusable(var) and not (self.special and var.dtype in COMPLEX))

    def add_step(self) -> None:
        """Adds a step from a generator that is drawn by weight."""
        usable = [each for each in GENERATORS.values() if each.differentiable or not self.differentiated]
        usable = [each for each in usable if not each.nests or self.depth < MAX_DEPTH]
        usable = [each for each in usable if not (each.finite_only and self.special)]
        self.choice(each for each in usable for _ in range(round(10 * each.weight))).draw(self)

    def run(self, values: dict[Var, Any]) -> dict[Var, Any]:
        """Returns the value of every variable, given those of the inputs."""
        values = dict(values)
        for step in self.steps:
            results = jax.tree.leaves(step.function(*(values[var] for var in step.operands)))
            values.update(zip(step.results, results, strict=True))
        return values

    def unused(self) -> list[Var]:
        """Returns the results that no step uses."""
        used = {var for step in self.steps for var in step.operands}
        return [var for step in self.steps for var in step.results if var not in used]


def _add_special_values(values: np.ndarray, rng: np.random.Generator) -> None:
    """Overwrites a few elements only, so that most results stay finite and can still show a fault."""
    if values.ndim and rng.random() < 0.3:
        values[rng.integers(len(values)) :] = 0  # As if masked out, so that some devices hold nothing but zeros.
    count = rng.integers(0, 3)
    values.flat[rng.integers(values.size, size=count)] = rng.choice([np.inf, -np.inf, np.inf, np.nan, -0.0], count)


def _epsilon(dtype: Any) -> float:
    return float(jnp.finfo(dtype).eps) if is_inexact(dtype) else 0


def _is_reusable(var: Var) -> bool:
    """Returns whether later steps may use a variable. This keeps programs small, and floats far from overflow."""
    in_range = not is_inexact(var.dtype) or var.bound <= (256 if var.dtype.itemsize < 4 else 1 << 20)
    return 0 < var.size <= MAX_ELEMENTS and var.rank <= MAX_RANK and in_range
