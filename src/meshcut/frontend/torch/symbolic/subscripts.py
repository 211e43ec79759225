"""Rewrites the subscripts for which PyTorch would look at a tensor's elements, so that it does not have to."""

from collections.abc import Callable
from typing import Any

import torch

from meshcut.frontend.torch.symbolic import tensors
from meshcut.frontend.torch.symbolic.numbers import Number


def subscript(function: Callable[..., Any], x: torch.Tensor, index: Any, *value: Any) -> Any:
    """Does `x[index]`, or with a value `x[index] = value`. `function` is PyTorch's own method for that."""
    items = index if isinstance(index, tuple) else (index,)
    items = tuple(each.tensor if isinstance(each, Number) else each for each in items)
    if value and isinstance(value[0], Number):
        value = (value[0].tensor.to(x.dtype),)
    others = [each for each in items if not _is_basic(each)]
    if others and all(map(_is_unknown_integer, others)):
        return _at_integers(x, items, *value)
    if value and len(others) == 1 and isinstance(value[0], torch.Tensor) and _is_mask(others[0]):
        view, (dim,) = _view_for(x, items, others[0].ndim)
        after = view.ndim - dim - others[0].ndim
        if value[0].ndim <= after or value[0].shape[-after - 1] == 1:
            return _set_under_mask(view, others[0], after, value[0])
    return function(x, items if isinstance(index, tuple) else items[0], *value)


def _is_basic(item: Any) -> bool:
    return item is None or item is ... or type(item) in (int, slice)


def _is_mask(item: Any) -> bool:
    return isinstance(item, torch.Tensor) and item.dtype == torch.bool and item.ndim > 0


def _is_unknown_integer(item: Any) -> bool:
    return tensors.is_unknown_scalar(item) and item.dtype in (torch.int32, torch.int64)


def _view_for(x: torch.Tensor, items: tuple[Any, ...], width: int) -> tuple[torch.Tensor, list[int]]:
    """Applies the basic items. Returns the view, and where in it each other item's `width` dimensions begin."""
    view = x[tuple(part for each in items for part in ([each] if _is_basic(each) else [slice(None)] * width))]
    widths = [width if not _is_basic(each) else int(each is None or type(each) is slice) for each in items]
    widths = [view.ndim - sum(widths) if each is ... else own for each, own in zip(items, widths, strict=True)]
    return view, [sum(widths[:at]) for at, each in enumerate(items) if not _is_basic(each)]


def _at_integers(x: torch.Tensor, items: tuple[Any, ...], *value: Any) -> torch.Tensor | None:
    """Gathers or scatters where eager PyTorch would make a view. The copy notices if the difference ever matters."""
    view, dims = _view_for(x, items, 1)
    view, places = view.movedim(dims, list(range(len(dims)))), tuple(x[None] for x in items if not _is_basic(x))
    if value:
        view[places] = value[0]
        return None
    result = view[places][0]
    if (copy := tensors.contents_of(result)) and (original := tensors.contents_of(x)):
        copy.stands_for = x, original
    return result


def _set_under_mask(x: torch.Tensor, mask: torch.Tensor, after: int, value: torch.Tensor) -> None:
    """Selects one value for all chosen places. Autograd's own gradient of it has a shape that depends on the mask."""
    if value.ndim > after:
        value = value.reshape(*value.shape[: -after - 1], *[1] * mask.ndim, *value.shape[value.ndim - after :])
    x.copy_(torch.where(mask.reshape(*mask.shape, *[1] * after), value.to(x.dtype), x))
