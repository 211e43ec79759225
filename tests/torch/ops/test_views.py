"""Tests that any chain of views can be read and written, and becomes reshapes, slices and transposes."""

import random

import jax.numpy as jnp
import numpy as np
import pytest
import torch

from meshcut.frontend.torch.symbolic import views
from meshcut.frontend.torch.symbolic.views import Geometry
from tests.torch.ops.support import assert_same, draw, primitives


def random_view(x, generator):
    for _ in range(generator.randint(1, 5)):
        x = x if x.ndim else x[None]
        dim, other = generator.randrange(x.ndim), generator.randrange(x.ndim)
        start = generator.randrange(x.shape[dim])
        divisor = generator.choice([each for each in range(1, x.shape[dim] + 1) if x.shape[dim] % each == 0])
        part = slice(start, generator.randint(start + 1, x.shape[dim]), generator.randint(1, 3))
        choices = [x.transpose(dim, other), x.select(dim, start), x[(slice(None),) * dim + (part,)], x.unsqueeze(dim)]
        choices += (
            [x.unflatten(dim, (divisor, -1)), *[x.view(-1)[start:]] * x.is_contiguous()] if x.is_contiguous() else []
        )
        choices += [x.unflatten(dim, (divisor, -1)), *([x.diagonal(0, dim, other)] if dim != other else [])]
        x = generator.choice(choices)
    return x


@pytest.mark.parametrize("seed", range(4))
def test_random_views_are_read_and_written_without_a_gather(seed, monkeypatch):
    generator = random.Random(seed)
    monkeypatch.delattr(views, "_Gather")
    for _ in range(40):
        shape = [generator.choice([1, 2, 3, 4, 6]) for _ in range(generator.randint(1, 4))]
        base = torch.arange(float(np.prod(shape))).view(shape).permute(generator.sample(range(len(shape)), len(shape)))
        view, before = random_view(base, generator), jnp.asarray(base.numpy().copy())
        geometries = Geometry.of(base), Geometry.of(view)
        np.testing.assert_array_equal(views.read(*geometries, before), view.numpy(), str(geometries))
        view.neg_().sub_(1)
        np.testing.assert_array_equal(views.write(*geometries, before, jnp.asarray(view.numpy())), base.numpy())


GRAPHS = {
    "a round trip": (lambda x: x.transpose(0, 2).unsqueeze(1).squeeze(1).permute(2, 1, 0), []),
    "flatten": (lambda x: x.flatten(0, 1), ["reshape"]),
    "one of three projections": (
        lambda x: x.chunk(3, -1)[1].view(2, 5, 2, 2).transpose(1, 2),
        ["slice", "reshape", "transpose"],
    ),
    "half of each head": (lambda x: x.view(2, 5, 3, 4)[..., 2:], ["reshape", "slice"]),
    "a slice between transposes": (lambda x: x.mT[:, 1:3].mT, ["slice"]),
    "expand": (lambda x: x[:, :, None].expand(2, 5, 3, 12), ["broadcast_in_dim"]),
}


@pytest.mark.parametrize("name", GRAPHS)
def test_a_view_costs_only_what_its_result_needs(name):
    function, expected = GRAPHS[name]
    assert primitives(function, draw(2, 5, 12)) == expected
    assert_same(function, draw(2, 5, 12))


def test_views_of_other_dtypes_overlapping_views_and_resized_storages():
    def function(x):
        bits = x.clone().view(torch.int32)
        bits[0] &= -65536
        halves = x.clone()
        halves.view(torch.int16)[:, ::2] = 0
        grown = x.clone().resize_(30)
        grown[24:] = 7
        gaps = torch.empty_strided((2, 2), (5, 2)).copy_(x[:2, :2])
        return bits.view(torch.float32), halves, x.view(torch.int64), x.unfold(1, 3, 2), grown, gaps

    assert_same(function, draw(4, 6), rtol=0, atol=0)
