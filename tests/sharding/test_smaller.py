import pytest

from meshcut.sharding import Mesh
from meshcut.sharding.smaller import MOST_MESHES, smaller_meshes


def sizes(mesh: dict[str, int], fewest: int, per_machine: int, rows: int = 1024) -> list[tuple[int, ...]]:
    return [tuple(each.sizes.values()) for each in smaller_meshes(Mesh.of(mesh), fewest, per_machine, "data", rows)]


@pytest.mark.parametrize("per_machine", [1, 8])
def test_of_many_meshes_the_smallest_for_each_number_of_rows_is_kept(per_machine):
    assert sizes({"data": 64, "model": 8}, 49 * 8, per_machine) == [(data, 8) for data in (63, 62, 61, 57, 54, 52, 49)]


def test_another_axis_shrinks_only_if_the_batchs_cannot():
    assert sizes({"data": 2, "model": 4}, 2, 2) == [(2, 3), (1, 4), (1, 2)]
    assert sizes({"model": 2, "data": 2}, 2, 1) == [(1, 3), (2, 1)]


@pytest.mark.parametrize("mesh", [{"data": 4096}, {"data": 32, "expert": 16, "model": 8}, {"data": 1, "model": 512}])
def test_there_are_only_a_few_and_they_span_the_range(mesh):
    whole = Mesh.of(mesh)
    found = [each.size for each in smaller_meshes(whole, 8, 8, "data", 1 << 20)]
    assert len(found) <= MOST_MESHES and found == sorted(set(found), reverse=True)
    assert found[0] >= 0.95 * whole.size and found[-1] <= 0.05 * whole.size
