"""Chooses the smaller meshes that are worth planning for, in case a run loses machines."""

from collections.abc import Iterator, Sequence
from functools import cache

from meshcut.sharding.mesh import Mesh, ceil_div, divisors

MOST_MESHES = 12
"""Each takes as long to plan as the run's own."""
ALWAYS_KEPT = 2
"""This many of the largest are planned in any case, since they are the likeliest to be needed, and to fit."""


@cache
def smaller_meshes(mesh: Mesh, fewest: int, per_machine: int, batch_axis: str | None, rows: int) -> Sequence[Mesh]:
    """Returns meshes of whole machines with at least `fewest` devices, the largest first.

    `rows` of the batch are split along `batch_axis`, which shrinks by choice. A step takes as long as its device with
    the most rows, so where there are many meshes, only the smallest for each number of rows is kept. With 1,024 rows,
    data=64,model=8 gives data=63, 62, 61 (17 rows), 57 (18), 54 (19) and so on.
    """
    sizes = range((mesh.size - 1) // per_machine * per_machine, max(fewest, 1) - 1, -per_machine)
    meshes = [_nearest(mesh, size, batch_axis) for size in sizes]
    if len(meshes) <= MOST_MESHES:
        return meshes
    axis = batch_axis or max(mesh.sizes, key=mesh.sizes.__getitem__)
    if len(along := [each for each in meshes if each.sizes | {axis: 0} == mesh.sizes | {axis: 0}]) >= ALWAYS_KEPT:
        meshes = along
    largest, others = meshes[:ALWAYS_KEPT], meshes[ALWAYS_KEPT:]
    if batch_axis and len(meshes) > MOST_MESHES and meshes is along:
        others = list({ceil_div(rows, each.sizes[axis]): each for each in others}.values())
    return largest + _thinned(others, MOST_MESHES - ALWAYS_KEPT)


def _nearest(mesh: Mesh, size: int, batch_axis: str | None) -> Mesh:
    """Returns the mesh of this size that leaves the other axes most nearly as they are, and by choice grows none."""

    def change(sizes: Sequence[int]) -> tuple[float, ...]:
        pairs = [(name, old, new) for (name, old), new in zip(mesh.axes, sizes, strict=True) if old != new]
        others = [max(old / new, new / old) for name, old, new in pairs if name != batch_axis]
        grown = [name for name, old, new in pairs if new > old]
        return len(set(grown) - {batch_axis}), len(grown), len(others), sum(others)

    return Mesh.of(dict(zip(mesh.sizes, min(_factorings(size, len(mesh.axes)), key=change), strict=True)))


def _factorings(size: int, axes: int) -> Iterator[tuple[int, ...]]:
    if axes == 1:
        yield (size,)
    else:
        yield from ((first, *rest) for first in (1, *divisors(size)) for rest in _factorings(size // first, axes - 1))


def _thinned(meshes: list[Mesh], most: int) -> list[Mesh]:
    """Keeps the first and the last, and others at growing distances."""
    if (excess := len(meshes) - most) <= 0:
        return meshes
    return [meshes[place + round(excess * (place / (most - 1)) ** 3)] for place in range(most)]
