"""Sharding annotations as the user writes them: parsed `PartitionSpec`s, and the `constrain` primitive."""

from dataclasses import dataclass
from typing import Any

import jax
from jax.extend.core import Primitive
from jax.interpreters import ad, batching, mlir
from jax.sharding import NamedSharding, PartitionSpec

from meshcut.errors import BadInput
from meshcut.sharding import Mesh, SubAxes


@dataclass(frozen=True)
class Spec:
    """A `PartitionSpec` that has been checked, and padded to the rank of its array."""

    dims: tuple[tuple[str, ...] | None, ...]
    """For each dimension, the mesh axes that split it, or None where the compiler may choose."""

    @staticmethod
    def parse(spec: Any, rank: int, place: str) -> "Spec":
        """Reads a `PartitionSpec` or `NamedSharding`. Error messages name the leaf or line as `place`."""
        spec = spec.spec if isinstance(spec, NamedSharding) else spec
        if not isinstance(spec, PartitionSpec):
            raise BadInput(f"The sharding of {place} is {spec!r}. Write it as a jax.sharding.PartitionSpec.")
        entries = tuple(spec)
        if len(entries) > rank:
            raise BadInput(
                f"The sharding {spec} of {place} has {len(entries)} entries, but the array has {rank} dimensions.\n"
                "Give at most one entry for each dimension, or narrow the rule so that it skips this array."
            )
        dims = tuple(_parse_entry(entry) for entry in entries) + ((),) * (rank - len(entries))
        names = [name for dim in dims for name in dim or ()]
        if repeated := next((name for name in names if names.count(name) > 1), None):
            raise BadInput(f'The sharding {spec} of {place} uses axis "{repeated}" twice. Use each axis at most once.')
        return Spec(dims)

    @staticmethod
    def open(rank: int) -> "Spec":
        """Returns the spec that leaves every dimension to the compiler."""
        return Spec((None,) * rank)

    @staticmethod
    def replicated(rank: int) -> "Spec":
        """Returns the spec that splits no dimension."""
        return Spec(((),) * rank)

    @property
    def axes(self) -> list[str]:
        """The mesh axes that the spec names."""
        return [name for dim in self.dims for name in dim or ()]

    def resolve(self, mesh: Mesh, place: str) -> tuple[SubAxes | None, ...]:
        """Replaces each axis name by that axis's sub-axes in `mesh`."""
        if unknown := next((name for name in self.axes if name not in mesh.sizes), None):
            raise BadInput(
                f'The sharding {self} of {place} names axis "{unknown}", but the mesh is {mesh}.\n'
                f'Add "{unknown}" to the mesh (size 1 will do), or correct the name.'
            )
        return tuple(
            None if dim is None else tuple(sub_axis for name in dim for sub_axis in mesh.sub_axes_of(name))
            for dim in self.dims
        )

    def __str__(self) -> str:
        def entry(dim: tuple[str, ...] | None) -> str:
            if dim is None:
                return "UNCONSTRAINED"
            return repr(dim[0] if len(dim) == 1 else dim or None)

        return f"P({', '.join(map(entry, self.dims))})"


def _parse_entry(entry: Any) -> tuple[str, ...] | None:
    if entry is PartitionSpec.UNCONSTRAINED:
        return None
    if entry is None:
        return ()
    return tuple(entry) if isinstance(entry, tuple | list) else (entry,)


def constrain(x: Any, sharding: PartitionSpec) -> Any:
    """Requires `x` (an array or a pytree) and its gradient to have this sharding. On one device it does nothing."""
    return jax.tree.map(lambda leaf: constrain_p.bind(leaf, sharding=sharding), x)


def _batch(operands: Any, batch_dims: Any, *, sharding: PartitionSpec) -> tuple[Any, int]:
    (x,), (dim,) = operands, batch_dims
    entries = [*sharding, *[None] * (dim - len(sharding))]
    entries.insert(dim, PartitionSpec.UNCONSTRAINED)
    return constrain_p.bind(x, sharding=PartitionSpec(*entries)), dim


constrain_p = Primitive("constrain")
constrain_p.def_impl(lambda x, *, sharding: x)
constrain_p.def_abstract_eval(lambda x, *, sharding: x)
mlir.register_lowering(constrain_p, lambda context, x, *, sharding: [x])
ad.deflinear2(constrain_p, lambda cotangent, x, *, sharding: [constrain_p.bind(cotangent, sharding=sharding)])
batching.primitive_batchers[constrain_p] = _batch
