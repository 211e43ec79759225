"""Gives a matmul back the dimensions that PyTorch has flattened for it.

A linear layer on [batch, length, width] becomes a reshape to [batch * length, width], a transpose of the weight, `mm`
and a reshape back. Those are all views, so the storages still show what they were made from. One contraction of the
arrays as they are stored is what JAX code would have, and is a third as many operations for the planner.
"""

import math
from typing import Any, NamedTuple

import torch

from meshcut.frontend.torch.symbolic import tensors
from meshcut.frontend.torch.symbolic.registry import LIBRARY
from meshcut.frontend.torch.symbolic.tensors import TracedTensor

MATMULS = (torch.ops.aten.mm.default, torch.ops.aten.addmm.default)


def _contraction_shape(x: torch.Tensor, y: torch.Tensor, of_x: list[int], of_y: list[int], bias: Any) -> torch.Tensor:
    kept = [size for each, summed in ((x, of_x), (y, of_y)) for dim, size in enumerate(each.shape) if dim not in summed]
    return x.new_empty(kept)


LIBRARY.define("contract(Tensor x, Tensor y, int[] of_x, int[] of_y, Tensor? bias) -> Tensor")
LIBRARY.impl("contract", _contraction_shape, "Meta")


class _Matrix(NamedTuple):
    """A matrix in the order of its storage, and the sizes that its outer dimension was flattened from."""

    tensor: torch.Tensor
    sums_outer: bool
    factors: tuple[int, ...]

    @staticmethod
    def of(x: torch.Tensor, summed: int) -> "_Matrix":
        is_transposed = x.stride(0) < x.stride(1)
        x = x.t() if is_transposed else x
        factors = [len(x)]
        if isinstance(x, TracedTensor) and (contents := tensors.contents_of(x)) and x.is_contiguous():
            base = contents.base
            outer = [base.shape[dim] for dim in base.memory_order() if base.strides[dim] >= x.shape[1]]
            factors = outer if outer and math.prod(outer) == len(x) else factors
        return _Matrix(x, summed == is_transposed, tuple(factors))

    def unflattened(self, keeps_summed: bool) -> tuple[torch.Tensor, list[int]]:
        """Returns the operand of the contraction, and its dimensions that are summed."""
        factors = self.factors if keeps_summed or not self.sums_outer else (len(self.tensor),)
        operand = self.tensor.view(*factors, self.tensor.shape[1]) if len(factors) > 1 else self.tensor
        return operand, list(range(len(factors))) if self.sums_outer else [len(factors)]


def applies(args: Any, kwargs: dict[str, Any]) -> bool:
    """Tells whether a call of `mm` or `addmm` is a valid one of the kind that linear layers make."""
    *bias, x, y = args
    is_valid = x.ndim == y.ndim == 2 and x.shape[1] == y.shape[0] and all(each.dtype == x.dtype for each in args)
    return is_valid and not kwargs and all(each.shape == y.shape[1:] for each in bias) and x.numel() * y.numel() > 0


def matmul(*args: torch.Tensor) -> torch.Tensor:
    """Returns the result of `mm` or `addmm`, as a view of an array that has the unflattened dimensions."""
    *bias, x, y = args
    left, right = _Matrix.of(x, summed=1), _Matrix.of(y, summed=0)
    right = right._replace(factors=(len(right.tensor),)) if bias else right
    sums_alike = left.sums_outer and right.sums_outer and left.factors == right.factors
    (first, of_first), (second, of_second) = left.unflattened(sums_alike), right.unflattened(sums_alike)
    product: torch.Tensor = torch.ops.meshcut.contract(first, second, of_first, of_second, bias[0] if bias else None)
    return product.view(len(x), y.shape[1])
