"""Defines the two primitives of fused attention, which never hold the scores of all queries against all keys.

    out, shift, total = attention(q, k, v, *extras, form=form)
    dq, dk, dv = attention_backward(q, k, v, out, shift, total, dout, *extras, form=form, out_dtype=dtype)

With any number of batch dimensions B, S queries, T keys, and H heads of keys that each serve G heads of queries:

    q  [*B, S, H, G, D]      k  [*B, T, H, D]      v  [*B, T, H, E]      out  [*B, S, H, G, E]

The scores are [*B, H, G, S, T]. Each extra has their rank, with a size of 1 where it is broadcast. `Form` says what the
scores are. `shift` and `total` are float32 [*B, H, G, S], such that a weight is `exp(score - shift) / total`. Their
log-sum-exp alone would not do, because in a row of scores of -1e38 it rounds the total away.

With a sink, the backward primitive also returns `means`, which is like `total`: each row's weighted mean of the
gradients of its weights. It equals `out . dout`, but `out` has been rounded, and the sink's gradient follows from it.
"""

from collections.abc import Sequence
from typing import Any, Generic, NamedTuple, TypeVar

import numpy as np
from jax.core import ShapedArray
from jax.extend.core import Primitive

T = TypeVar("T")

DTYPES = ("float32", "bfloat16", "float16")
"""The types that `q`, `k` and `v` may have. All three have the same, and the scores are always float32."""
VANISHING = 104
"""A score that lies this far below the largest of its row has a weight of exactly zero in float32."""
HIDING_FILL = -9900
"""A fill as low as this gives a weight of zero beside any ordinary score. It allows for -1e4 in bfloat16."""
ABSORBING_FILL = -(2.0**29)
"""A fill as low as this also rounds an ordinary score away, if it is added to it in float32."""


class Range(NamedTuple, Generic[T]):
    """A mask that lets a query see the keys with `low <= position <= high`. All three are int32.

    The bounds do not vary with the key, nor the position with the query, so a kernel can tell which blocks to skip.
    A causal mask has `high = i` and `position = j`. Packed documents have their numbers for all three.
    """

    low: T
    high: T
    position: T


class Extras(NamedTuple, Generic[T]):
    """The operands that bias and mask the scores. A key is allowed if `mask` and all the ranges allow it."""

    bias: T | None
    mask: T | None
    ranges: list[Range[T]]
    sink: T | None = None
    """One more score in each row, in float32. It adds to the softmax's total, and has no value to mix."""

    def flat(self) -> list[T]:
        """Returns them in the order in which the primitives take them."""
        parts = (self.bias, self.mask, *(part for each in self.ranges for part in each), self.sink)
        return [each for each in parts if each is not None]


class Band(NamedTuple):
    """The mask that lets query `i` see key `j` if `lowest <= j - i <= highest`."""

    lowest: int
    highest: int


class Form(NamedTuple):
    """Says how the scores are computed. With `x = scale * q.k + bias`, the score of an allowed key is `x`."""

    scale: float = 1.0
    has_bias: bool = False
    has_mask: bool = False
    ranges: int = 0
    fill: float = -np.inf
    """The score of a key that is not allowed. No gradient passes through it."""
    adds_fill: bool = False
    """Whether that score is `x + fill` instead, which does pass a gradient."""
    biases_fill: bool = False
    """Whether the bias comes after the mask, so that the score is `fill + bias` or `(scale * q.k + fill) + bias`."""
    zeroes_empty_rows: bool = False
    """Whether a row whose scores are all minus infinity gives zeros. Otherwise it gives NaN."""
    rounds_weights: bool = False
    """Whether the weights and the scores' gradients are rounded to bfloat16 for matmuls with operands of that type."""
    precision: Any = None
    """The `precision` of the matmuls in float32, as for `lax.dot_general`."""

    # These three change no result. They state what is known about the extras, for splitting and pricing the work.
    band: Band | None = None
    """What the first range amounts to, if it is a band."""
    density: float = 1.0
    """The largest fraction of the scores that may be allowed."""
    may_have_empty_rows: bool = True
    """Whether some query may be allowed no key."""

    cap: float = 0.0
    """Unless it is zero, `cap * tanh(scale * q.k / cap)` takes the place of `scale * q.k`."""
    has_sink: bool = False
    is_coarse: bool = False
    """Whether the code itself runs a FlashAttention kernel on one GPU, so that cuDNN's may replace it."""

    def described(self) -> tuple[Any, ...]:
        """Returns the fields for a fingerprint. Stored plans have hashes from before the last three existed."""
        return tuple(self) if any(self[-3:]) else self[:-3]

    def extras(self, operands: Sequence[T]) -> Extras[T]:
        """Names the operands that follow the fixed ones."""
        rest = iter(operands)
        bias, mask = (next(rest) if is_present else None for is_present in (self.has_bias, self.has_mask))
        ranges = [Range(next(rest), next(rest), next(rest)) for _ in range(self.ranges)]
        return Extras(bias, mask, ranges, next(rest) if self.has_sink else None)


attention_p, attention_backward_p = Primitive("attention"), Primitive("attention_backward")
attention_p.multiple_results = attention_backward_p.multiple_results = True


def _forward_types(q: ShapedArray, k: ShapedArray, v: ShapedArray, *extras: Any, form: Form) -> list[ShapedArray]:
    *batch, queries, heads, group, _ = q.shape
    statistic = ShapedArray((*batch, heads, group, queries), np.float32)
    return [ShapedArray((*q.shape[:-1], v.shape[-1]), q.dtype), statistic, statistic]


def _backward_types(*operands: ShapedArray, form: Form, out_dtype: Any) -> list[ShapedArray]:
    means = [ShapedArray(operands[5].shape, np.float32)] * form.has_sink
    return [*(ShapedArray(each.shape, out_dtype) for each in operands[:3]), *means]


attention_p.def_abstract_eval(_forward_types)
attention_backward_p.def_abstract_eval(_backward_types)
