"""Chooses the kernel for attention on a GPU. It must do what the code would do on one device."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from meshcut.hardware.target import Target, WorkKind
from meshcut.rules.attention.operation import HIDING_FILL, Form

KERNELS = {"exact": WorkKind.EXACT_ATTENTION, "cudnn": WorkKind.CUDNN_ATTENTION, "loop": WorkKind.ATTENTION}
"""The kernels in the order in which they are preferred, with their prices."""
_WIDE_HEADS_ON_HOPPER = ((192, 128), (256, 256))
"""The features of the keys and the values for which cuDNN has a gradient there, besides those up to 128."""


class Case(NamedTuple):
    """All that decides which kernels can compute one attention."""

    form: Form
    dtype: str
    queries: int
    keys: int
    features: tuple[int, int]
    """Those of a key, and those of a value."""
    is_empty: bool
    masks_vary_by_head: bool

    @staticmethod
    def of(qkv: Sequence[Any], extras: Sequence[Any], form: Form) -> "Case":
        """Describes the operands of either primitive, which may be arrays or values of a graph."""
        q, k, v = qkv
        by_head = any(part.shape[-4:-2] != (1, 1) for each in form.extras(extras).ranges for part in each)
        features = k.shape[-1], v.shape[-1]
        return Case(form, q.dtype.name, q.shape[-4], k.shape[-3], features, 0 in (*q.shape, *v.shape), by_head)

    @staticmethod
    def order_for(target: Target) -> list[str]:
        """Returns the names of `KERNELS`, with the one that was asked for in front."""
        return sorted(KERNELS, key=lambda name: name != target.attention)

    def kernel(self, target: Target) -> str:
        """Returns the name of the first kernel that may compute this."""
        return next(name for name in self.order_for(target) if name == "loop" or not self.obstacle(name, target))

    def kind_on(self, target: Target) -> WorkKind:
        return KERNELS[self.kernel(target)]

    def obstacle(self, kernel: str, target: Target) -> str:
        """Returns why a kernel does not compute this, as a clause that follows "because", or else "" if it does."""
        form = self.form
        obstacles = {
            "it failed its trial on this kind of GPU": kernel in target.failed_kernels,
            f"of --attention {target.attention}": target.attention in ("loop", "exact") and target.attention != kernel,
            "it does not run on this kind of device": not target.may_use(kernel),
            "an operand is empty": self.is_empty,
            "the range of keys differs between heads": self.masks_vary_by_head,
            "the scale or the cap is not above zero": form.scale <= 0 or form.cap < 0,
            "the code asks for a higher precision": form.precision is not None,
        }
        obstacles |= self._for_cudnn(target) if kernel == "cudnn" else self._for_ours()
        return next((reason for reason, applies in obstacles.items() if applies), "")

    def _for_ours(self) -> dict[str, bool]:
        return {
            f"the operands are {self.dtype}, and not bfloat16": self.dtype != "bfloat16",
            "the cap is over 1,000": self.form.cap > 1000,  # Its tanh is right only to about 1e-7.
            "a head has over 256 features": max(self.features) > 256,
        }

    def _for_cudnn(self, target: Target) -> dict[str, bool]:
        """Under a causal mask or a window, each query sees a key and each key is seen, so no NaN is wholly hidden."""
        form, (width, value_width) = self.form, self.features
        is_causal = form.ranges == 1 and form.band and form.band.lowest <= form.band.highest == 0
        is_covered = is_causal and self.queries == self.keys and form.fill <= HIDING_FILL
        is_narrow = width == value_width <= 128 and width % 8 == 0
        is_wide = target.is_hopper and self.features in _WIDE_HEADS_ON_HOPPER
        return {
            f"the operands are {self.dtype}": self.dtype == "float32",
            "the mask is not just causal or a window, or the queries are split": bool(form.ranges and not is_covered),
            "the mask is an array that is no range of keys": form.has_mask,
            "the scores have a bias, a cap or a sink": bool(form.has_bias or form.cap or form.has_sink),
            "it has no heads of this width": not (is_narrow or is_wide),
            "it is less exact than the code": not form.is_coarse and target.attention != "cudnn",
        }
