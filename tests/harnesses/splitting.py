"""Runs one of JAX's primitive test harnesses with each operand split on each dimension.

A harness is a function and its arguments, which JAX's authors wrote to cover every parameter and dtype of a primitive.
We pin one dimension of one operand to a mesh axis and let sharding propagation decide everything else. No cost model
is asked, since it would replicate arrays as small as these. All splits of a harness are compiled as one program,
which makes the sweep several times cheaper.
"""

import functools
import warnings
import zlib
from collections.abc import Sequence
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec

from meshcut.hardware.target import Target
from meshcut.ir.keys import to_stored
from meshcut.spmd import Program
from tests.harnesses import comparison
from tests.support import native, partitioned

MESH = {"x": 2, "y": 3}
"""Every dimension is split over each axis in turn, so most are split both evenly and with padding."""
SPECIAL_VALUES = (0.0, -0.0, np.inf, -np.inf, np.nan)


class Split(NamedTuple):
    """One dimension of one array, and the mesh axis that splits it. Results are numbered after the operands."""

    array: int
    dim: int
    axis: str

    def spec(self, array: int, rank: int) -> PartitionSpec | None:
        """Returns this split's sharding for an array, or None if propagation is to choose it."""
        if array != self.array:
            return None
        return PartitionSpec(*(self.axis if dim == self.dim else None for dim in range(rank)))


@functools.cache
def all_harnesses() -> dict[str, Any]:
    """Returns, by name, the harnesses that JAX itself can run on a CPU. There are more with 64-bit types enabled."""
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        from jax._src.internal_test_util import test_harnesses  # The import computes, so devices must be set up.

    found: dict[str, Any] = {}
    for harness in test_harnesses.all_harnesses:
        if harness.filter("cpu"):
            name = harness.fullname
            while name in found:
                name += "_again"
            found[name] = harness
    return found


def check(name: str, engine: str = "virtual", special: bool = False) -> int:
    """Asserts that every split of a harness gives the answer of one device, and returns the number of splits.

    With `special`, some float inputs are replaced by zeros, infinities and NaNs.
    """
    harness = all_harnesses()[name]
    rng = np.random.RandomState(zlib.crc32(name.encode()))
    arguments = [jnp.asarray(argument) for argument in harness.dyn_args_maker(rng)]
    for index in comparison.operands_that_may_be_special(harness, len(arguments)) if special else ():
        arguments[index] = _with_special_values(arguments[index], rng)

    def function(*operands: Any) -> list[Any]:
        return jax.tree.leaves(harness.dyn_fun(*operands))

    wanted = partitioned.run_on_one_device(function, arguments)
    result_types = jax.eval_shape(function, *arguments)
    splits = _splits(arguments, result_types)
    program, copies = _program(function, arguments, result_types, splits)
    if engine == "native":
        got = native.run_on_workers(program, copies, Target(), native.shared_workers(engine))
    else:
        got = partitioned.run_poisoned(program, copies)
    for index, split in enumerate(splits):
        results = got[index * len(wanted) : (index + 1) * len(wanted)]
        comparison.assert_agree(harness, arguments, results, wanted, f"{name}, {split}")
    return len(splits)


def unevenly_split(name: str) -> tuple[Program, list[Any]]:
    """Returns a program that runs a harness once for each dimension of an operand that can have padding.

    The program's arguments come with it, as they are stored.
    """
    harness = all_harnesses()[name]
    arguments = list(map(jnp.asarray, harness.dyn_args_maker(np.random.RandomState(0))))

    def function(*operands: Any) -> list[Any]:
        return jax.tree.leaves(harness.dyn_fun(*operands))

    splits = [
        Split(index, dim, axis)
        for index, array in enumerate(arguments)
        for dim, size in enumerate(array.shape)
        for axis in [axis for axis, shards in MESH.items() if size % shards][:1]
    ]
    program, copies = _program(function, arguments, jax.eval_shape(function, *arguments), splits or [Split(-1, 0, "x")])
    return program, list(map(to_stored, copies))


def _with_special_values(array: jax.Array, rng: np.random.RandomState) -> jax.Array:
    """Replaces a few elements only, so that most results stay finite and can still show a fault."""
    if not jnp.issubdtype(array.dtype, jnp.floating) or array.size == 0:
        return array
    values = np.array(array).ravel()
    places = rng.randint(array.size, size=rng.randint(1, 5))
    values[places] = rng.choice(SPECIAL_VALUES, places.size)
    return jnp.asarray(values.reshape(array.shape))


def _splits(operands: Sequence[Any], results: Sequence[Any]) -> list[Split]:
    """Also splits results that are larger than every operand, such as an iota, or they would never be split."""
    largest = max((operand.size for operand in operands), default=0)
    splits = [
        Split(index, dim, axis)
        for index, array in enumerate([*operands, *results])
        if index < len(operands) or array.size > largest
        for dim in range(array.ndim)
        for axis in MESH
    ]
    return splits or [Split(-1, 0, "x")]  # Scalars are only replicated.


def _program(
    function: Any, arguments: Sequence[Any], results: Sequence[Any], splits: Sequence[Split]
) -> tuple[Program, list[Any]]:
    """Returns a program that calls the function once for each split, and a copy of the arguments for each call."""
    count, once = len(arguments), jax.jit(function)

    def repeated(*copies: Any) -> list[Any]:
        return [result for index in range(len(splits)) for result in once(*copies[index * count : (index + 1) * count])]

    specs = [split.spec(index, array.ndim) for split in splits for index, array in enumerate(arguments)]
    out_specs = [split.spec(index, array.ndim) for split in splits for index, array in enumerate(results, count)]
    copies = list(arguments) * len(splits)
    program = partitioned.propagated_program(partitioned.problem_of(repeated, copies, MESH, specs, out_specs))
    return program, copies
