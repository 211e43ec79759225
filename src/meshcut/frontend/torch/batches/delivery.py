"""Carries a PyTorch job's batches to its step, which gets what `deliver` returns.

The user's batch is any nest of dicts, tuples, dataclasses and `BatchEncoding`s. Its arrays and numbers travel as a flat
dict of NumPy arrays by leaf name. All else stays behind, and reaches only the step's Python (tape.py).
"""

import copy
import dataclasses
import enum
import operator
from collections.abc import Callable, Iterable, Mapping, MutableMapping
from functools import cached_property, partial
from typing import Any

import jax
import numpy as np
import torch

from meshcut.data import Rows, stacking
from meshcut.errors import BadInput, BrokenRule
from meshcut.frontend.torch.private import without_function_modes, without_modes
from meshcut.frontend.torch.state.changes import definition_of
from meshcut.frontend.torch.state.settings import keeping_settings
from meshcut.frontend.torch.symbolic import wide
from meshcut.frontend.torch.symbolic.dtypes import array_of, tensor_of
from meshcut.job.evaluation import NUMBER
from meshcut.job.user_code import user_code
from meshcut.support.objects import slots_of

ARRAYS = (np.ndarray, np.generic, torch.Tensor, jax.Array, Rows, bool, int, float)
_NUMBERS = (bool, int, float)

Shapes = tuple[tuple[int, ...], ...]
"""Those of a batch's arrays, in the order of the first batch's."""
Private = Callable[[str, Any], Any]
"""Takes the name and the value of a container's private attribute. Returns what the container's copy gets."""


def deliver(batch: Any) -> Any:
    """Returns a batch as the step gets it. A job means `step(model, optimizer, deliver(batch(n)))`.

    - Dicts, lists, tuples, dataclasses and `BatchEncoding`s are copied, with their attributes.
    - Each tensor becomes a contiguous clone on the CPU, so it shares no memory with the data or with another leaf.
    - NumPy's and JAX's arrays and scalars become tensors. Their int32 becomes int64, and their float64 float32.
    - Python's numbers stay numbers, but a float is rounded to float32.
    - Anything else, such as a text, stays as it is. The workers never see it, so the arithmetic must be the same for
      each value that it takes.

    Raises:
        BadInput: A leaf cannot travel, as a sparse tensor cannot.
    """

    def cloned(name: str, leaf: Any) -> Any:
        array = _carried(name, leaf, "The batch")
        if type(leaf) in _NUMBERS:
            return float(np.float32(leaf)) if type(leaf) is float else leaf
        is_exact = isinstance(leaf, torch.Tensor | WideRows)
        array = array_of(leaf) if isinstance(leaf, torch.Tensor) else np.asarray(leaf if is_exact else array)
        return with_gradient_of(leaf, tensor_of(array).to(dtype_in_step(leaf)).contiguous())

    return assemble(batch, cloned)


def assemble(batch: Any, convert: Callable[[str, Any], Any]) -> Any:
    """Returns a copy of a batch, with `convert(name, leaf)` for each leaf that travels."""

    def converted(name: str, leaf: Any) -> Any:
        result = convert(name, leaf) if is_array(leaf) else leaf
        if isinstance(leaf, torch.Tensor):  # Names that begin with `_` are left to PyTorch.
            vars(result).update({key: value for key, value in vars(leaf).items() if not key.startswith("_")})
        return result

    return map_leaves(converted, batch, private=lambda _, value: _copied(value))


def _copied(data: Any) -> Any:
    """Copies plain containers, so that a recording cannot change batch 0. Unlike `deepcopy`, it keeps a sentinel."""
    if type(data) is dict:
        return {key: _copied(each) for key, each in data.items()}
    return type(data)(map(_copied, data)) if type(data) in (tuple, list, set) else data


def _kept(_: str, value: Any) -> Any:
    return value


def map_leaves(function: Callable[[str, Any], Any], tree: Any, name: str = "", private: Private = _kept) -> Any:
    """Returns a copy of a nest of containers, with `function(name, leaf)` for each thing that is not a container."""

    def inside(key: Any, child: Any) -> Any:
        return map_leaves(function, child, f"{name}/{key}" if name else str(key), private)

    rebuilt = partial(_rebuilt, tree, inside, private)

    if isinstance(tree, Mapping):
        if isinstance(tree, MutableMapping):
            return rebuilt(dict(tree.items()), operator.setitem)
        return {key: inside(key, child) for key, child in tree.items()}
    if isinstance(tree, tuple) and hasattr(tree, "_fields"):
        return rebuilt(dict(zip(tree._fields, tree, strict=True)), create=lambda new: type(tree)(*new))
    if isinstance(tree, tuple) and hasattr(tree, "__dict__"):
        return rebuilt(dict(enumerate(tree)), create=partial(tuple.__new__, type(tree)))
    if isinstance(tree, list) and (hasattr(tree, "__dict__") or slots_of(type(tree))):
        return rebuilt(dict(enumerate(tree)), list.__setitem__)
    if isinstance(tree, tuple | list):
        return (list if isinstance(tree, list) else tuple)(inside(*item) for item in enumerate(tree))
    if dataclasses.is_dataclass(tree) and not isinstance(tree, type):
        fields = {field.name: getattr(tree, field.name) for field in dataclasses.fields(tree)}
        return rebuilt(fields, object.__setattr__)
    return function(name, tree)


def _rebuilt(
    container: Any,
    inside: Callable[[Any, Any], Any],
    private: Private,
    old: dict[Any, Any],
    put: Callable[..., None] | None = None,
    create: Callable[[Iterable[Any]], Any] | None = None,
) -> Any:
    """Maps a container whose items are `old`. Each attribute is mapped too or is `private`, so none stays batch 0's.

    The new items are `put` into a copy, or else given to `create`.
    """
    new = {key: inside(key, child) for key, child in old.items()}
    result = create(new.values()) if create else copy.copy(container)
    if (attributes := getattr(container, "__dict__", {})) is container:
        object.__setattr__(result, "__dict__", result)
        attributes = {}
    kind: Any = type(container)
    slots = {name: getattr(container, name) for name in slots_of(kind) if hasattr(container, name)}

    def assign(key: str, value: Any) -> None:
        if key in slots:
            object.__setattr__(result, key, value)
        else:
            vars(result)[key] = value

    mapped, is_keyed = {}, not isinstance(container, list | tuple)
    for key, value in (attributes | slots).items():
        if key in old and value is old[key]:
            mapped[key] = new[key]
        elif isinstance(value, dict) and value.keys() == old.keys() and all(value[x] is old[x] for x in old):
            assign(key, items := copy.copy(value))  # It keeps its items there.
            items.update(new)
        elif is_keyed and isinstance(value, list) and [*map(id, value)] == [*map(id, old)]:
            assign(key, value)
        elif value is None:
            assign(key, None)
        elif not key.startswith("_") or isinstance(value, np.ndarray | torch.Tensor | Rows):
            mapped[key] = inside(f".{key}" if key in old else key, value)
        else:
            mapped[key] = private(key, value)  # A `BatchEncoding` has each row's words in such an attribute.
    if put:
        for key, child in new.items():
            put(result, key, child)
    for key, value in mapped.items():
        assign(key, value)
    return result


def is_array(leaf: Any) -> bool:
    """Tells whether a leaf of a batch travels. A member of an `IntEnum` does not, and nor does an array of texts."""
    if isinstance(leaf, np.ndarray | np.generic):
        return isinstance(getattr(torch, leaf.dtype.name, None), torch.dtype)
    return isinstance(leaf, ARRAYS) and not isinstance(leaf, enum.Enum)


def leaves_of(tree: Any) -> dict[str, Any]:
    """Returns the leaves of a nest of containers by name."""
    leaves: dict[str, Any] = {}

    def add(name: str, leaf: Any) -> Any:
        if name in leaves:
            raise BadInput(f'Two leaves have the path "{name}", so they cannot be told apart. Rename one.')
        leaves[name] = leaf
        return leaf

    map_leaves(add, tree)
    return leaves


def dtype_in_step(leaf: Any) -> torch.dtype:
    """Returns the dtype that a leaf of a batch has in the step.

    A tensor keeps its own. NumPy's int32 becomes int64, which PyTorch needs for labels, and its float64 float32.
    """
    if isinstance(leaf, torch.Tensor):
        return leaf.dtype
    if isinstance(leaf, WideRows):
        return torch.float64
    name = np.dtype(leaf.dtype if hasattr(leaf, "dtype") else type(leaf)).name
    dtype: torch.dtype = getattr(torch, {"int32": "int64", "float64": "float32"}.get(name, name))
    return dtype


def requires_grad(leaf: Any) -> bool:
    """Tells whether a leaf of a batch requires a gradient in the step."""
    return isinstance(leaf, torch.Tensor | Rows) and getattr(leaf, "requires_grad", False)


def with_gradient_of(leaf: Any, tensor: torch.Tensor) -> torch.Tensor:
    """Returns the tensor for a leaf of a batch, with that leaf's place in autograd."""
    if not requires_grad(leaf):
        return tensor
    return tensor.requires_grad_() if getattr(leaf, "is_leaf", False) else tensor.requires_grad_().clone()


class DerivedRows(Rows):
    """Rows that are loaded from others, by a function of a slice."""

    def __init__(self, rows: Rows, load: Callable[[slice], Any]) -> None:
        super().__init__(rows.shape, rows.dtype, lambda row: load(slice(row, row + 1))[0], rows.same_everywhere)
        self._load_span = load

    def _load(self, numbers: range) -> np.ndarray:
        return np.asarray(self._load_span(_as_slice(numbers)))


class WideRows(Rows):
    """The rows of a dataset's float64 tensors. They are kept as pairs of integers, and load as tensors."""

    def __init__(self, bits: Rows) -> None:
        super().__init__(bits.shape[:-1], np.float64, lambda row: self[row : row + 1][0], bits.same_everywhere)
        self.bits = bits

    def _load(self, numbers: range) -> Any:
        return torch.from_numpy(self.bits[_as_slice(numbers)].view(np.float64)[..., 0])


def _wide_rows(leaf: Any, column: Callable[..., Rows]) -> Rows | None:
    """Returns the rows of a feed's float64 tensors."""
    if not (isinstance(leaf, torch.Tensor) and leaf.dtype == torch.float64):
        return None
    return WideRows(column((*leaf.shape, 2), np.uint32, lambda row: wide.bits_of(np.asarray(row, np.float64))))


def _as_slice(numbers: range) -> slice:
    return slice(numbers.start, None if numbers.stop < 0 else numbers.stop, numbers.step)


class Batches:
    """One of a job's batch functions, as one that returns a flat dict of arrays."""

    def __init__(self, function: Callable[[int], Any], name: str, number: int = 0, is_numbered: bool = False) -> None:
        """The step is recorded for the batch of this `number`. If it `is_numbered`, a batch has its own as a leaf."""
        self.function, self.name, self.number, self.is_numbered = function, name, number, is_numbered

    def raw(self, number: int) -> Any:
        """Returns a batch as the user's function does."""
        remedy = "It must take a step's number and return arrays."
        with user_code(f"calling {self.name}({number})", remedy), keeping_settings(self.name, self.function):
            return self.call(number)

    def call(self, number: int) -> Any:
        """Calls the user's function."""
        token = stacking.exact_columns.set(_wide_rows)
        try:
            return self.function(number)
        finally:
            stacking.exact_columns.reset(token)

    @cached_property
    def first(self) -> Any:
        """The batch whose shapes the step is recorded for."""
        return self.raw(self.number)

    @cached_property
    def arrays(self) -> dict[str, Any]:
        """The leaves of batch 0 that are arrays or numbers."""
        return {name: leaf for name, leaf in leaves_of(self.first).items() if is_array(leaf)}

    @cached_property
    def _form(self) -> dict[str, Any]:
        return _form_of(leaves_of(self.first))

    def other_shapes(self, leaves: Mapping[str, Any]) -> Shapes | None:
        """Returns the shapes of a batch's arrays, given its leaves by name, if they are not those of the first."""
        own, given = ([getattr(each.get(name), "shape", ()) for name in self.arrays] for each in (self.arrays, leaves))
        if own == given or list(map(len, own)) != list(map(len, given)):
            return None
        return tuple(tuple(map(int, shape)) for shape in given)

    def reshaped(self, shapes: Shapes) -> "Batches":
        """Returns batches that are all the first one, with each array cut or filled up with zeros to another shape."""
        by_name = dict(zip(self.arrays, shapes, strict=True))
        with without_modes(), without_function_modes():
            batch = assemble(self.first, lambda name, leaf: _resized(leaf, by_name[name]))
        other = Batches(lambda _: batch, self.name, self.number, self.is_numbered)
        other.first = batch
        return other

    def prepare(self) -> None:
        """Makes batch 0 now, since its tensors must be real ones."""
        _ = self._form

    def make(self, number: int) -> tuple[Any, dict[str, Any]]:
        """Returns a batch as the user's function does, and its arrays."""
        self.prepare()  # This comes first, because the user's function may reuse its buffers.
        batch = self.call(number)
        arrays = self.flatten(batch, f"{self.name}({number})")
        return batch, arrays | {NUMBER: np.int32(number)} if self.is_numbered else arrays

    def __call__(self, number: int) -> dict[str, Any]:
        return self.make(number)[1]

    def flatten(self, batch: Any, label: str) -> dict[str, Any]:
        """Returns the arrays of a batch, after comparing their types with the first's. Errors call it `label`."""
        form, leaves = self._form, leaves_of(batch)
        if (found := _form_of(leaves)) != form:
            name = next(name for name in form | found if form.get(name) != found.get(name))
            new, old = (each.get(name, "no array") for each in (found, form))
            reason = f'{label} has {new} at "{name}", and {self.name}({self.number}) has {old}.'
            remedy = "Batches may differ in their sizes, but need the same arrays and numbers, with the same types."
            raise BrokenRule("\n".join([reason, *definition_of(self.function), remedy]))
        arrays = {name: _carried(name, leaves[name], label) for name in self.arrays}
        for name in self.arrays:
            if form[name] in (torch.float64, torch.complex128) and arrays[name].dtype.itemsize < form[name].itemsize:
                leaf = leaves[name]
                if isinstance(leaf, WideRows | torch.Tensor):
                    arrays[wide.EXACT + name] = (
                        leaf.bits if isinstance(leaf, WideRows) else wide.bits_of(array_of(leaf))
                    )
        return arrays


def _resized(leaf: Any, shape: tuple[int, ...]) -> Any:
    if tuple(getattr(leaf, "shape", ())) == shape:
        return leaf
    tensor = torch.zeros(shape, dtype=dtype_in_step(leaf))
    if not isinstance(leaf, Rows):
        common = tuple(slice(min(sizes)) for sizes in zip(shape, leaf.shape, strict=True))
        tensor[common] = (leaf.detach() if isinstance(leaf, torch.Tensor) else tensor_of(np.asarray(leaf)))[common]
    with torch.enable_grad():
        return with_gradient_of(leaf, tensor)


def _carried(name: str, leaf: Any, label: str) -> Any:
    """Returns the array that the workers get for a leaf."""
    if isinstance(leaf, WideRows):
        return DerivedRows(leaf, lambda span: np.asarray(leaf[span]).astype(leaf.dtype))
    if isinstance(leaf, Rows):
        return leaf
    if isinstance(leaf, torch.Tensor) and (leaf.layout != torch.strided or leaf.is_nested or leaf.is_quantized):
        raise BadInput(f'{label} has a sparse, nested or quantized tensor at "{name}". Give a dense, padded one.')
    if isinstance(leaf, np.ma.MaskedArray):
        raise BadInput(f'{label} has a masked array at "{name}". Give its data and its mask as two arrays.')
    array = array_of(leaf) if isinstance(leaf, torch.Tensor) else np.asarray(leaf)
    narrow = array.astype(jax.dtypes.canonicalize_dtype(array.dtype), copy=False)
    if narrow.dtype != array.dtype and array.dtype.kind in "iu" and (lost := array[narrow != array]).size:
        raise BadInput(
            f'{label} has the value {lost[0]} at "{name}", but batches hold integers of 32 bits. '
            'Split it in two, or call jax.config.update("jax_enable_x64", True) in the job\'s file.'
        )
    return narrow


Evaluations = Mapping[str, tuple[Callable[[Any, Any], Any], Batches]]
"""The user's function and the batches of each evaluation, by the name under which it is compiled."""


def _form_of(leaves: Mapping[str, Any]) -> dict[str, Any]:
    """Returns each array's dtype, and its need of a gradient."""
    form: dict[str, Any] = {name: dtype_in_step(leaf) for name, leaf in leaves.items() if is_array(leaf)}
    return form | {f"{name}.requires_grad": True for name, leaf in leaves.items() if requires_grad(leaf)}
