"""Carries a PyTorch job's batches to its step.

The user's batch is any nest of dicts, tuples, dataclasses and `BatchEncoding`s. It travels as a flat dict of NumPy
arrays by leaf name, and is put together again, with tensors, for the step.
"""

import copy
import dataclasses
import enum
import operator
from collections.abc import Callable, Container, Iterable, Mapping, MutableMapping
from functools import cached_property, partial
from typing import Any

import jax
import numpy as np
import torch

from meshcut.data import Rows
from meshcut.errors import BadInput, BrokenRule
from meshcut.frontend.torch import wide
from meshcut.frontend.torch.changes import definition_of
from meshcut.frontend.torch.dtypes import array_of
from meshcut.frontend.torch.private_attributes import PrivateAttributes, Unsent, frozen, kept
from meshcut.frontend.torch.refusals import Crossing
from meshcut.frontend.torch.settings import keeping_settings
from meshcut.frontend.torch.strides import Strides
from meshcut.job.evaluation import NUMBER
from meshcut.job.user_code import user_code
from meshcut.objects import slots_of

ARRAYS = (np.ndarray, np.generic, torch.Tensor, jax.Array, Rows, bool, int, float)


Private = Callable[[Any, str, str, Any], Any]
"""Takes a container, its path, and the name and value of a private attribute. Returns what its copy gets."""


def map_leaves(function: Callable[[str, Any], Any], tree: Any, name: str = "", private: Private = kept) -> Any:
    """Returns a copy of a nest of containers, with `function(name, leaf)` for each thing that is not a container."""

    def inside(key: Any, child: Any) -> Any:
        return map_leaves(function, child, f"{name}/{key}" if name else str(key), private)

    rebuilt = partial(_rebuilt, tree, inside, partial(private, tree, name))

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
    private: Callable[[str, Any], Any],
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
            assign(key, private(key, None) if key.startswith("_") else None)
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


def private_data_of(tree: Any, names: Container[str] | None = None) -> dict[str, Any]:
    """Returns the private attributes of a nest of containers as they are compared, by path. `names` selects some."""
    found = {}

    def add(_: Any, path: str, name: str, value: Any) -> Any:
        if names is None or name in names:
            found[f"{path}.{name}"] = frozen(value)
        return value

    def add_of_tensor(path: str, leaf: Any) -> Any:
        for name in _attributes_of_tensor(leaf):
            add(leaf, path, name, True)  # Any use is refused, so only its presence counts.
        return leaf

    map_leaves(add_of_tensor, tree, private=add)
    return found


def is_array(leaf: Any) -> bool:
    """Tells whether a leaf of a batch travels to the step. A member of an `IntEnum` does not, as of any other enum."""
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


def _as_slice(numbers: range) -> slice:
    return slice(numbers.start, None if numbers.stop < 0 else numbers.stop, numbers.step)


class Batches:
    """One of a job's batch functions, as one that returns a flat dict of arrays."""

    def __init__(
        self, function: Callable[[int], Any], name: str, number: int | Callable[[], int] = 0, is_numbered: bool = False
    ) -> None:
        """A function gives the `number` if that takes reading. If it `is_numbered`, a batch has its own as a leaf."""
        self.function, self.name, self._number, self.is_numbered = function, name, number, is_numbered
        self.strides: dict[str, Strides] = {}
        """Those of the tensors that the recorded code writes to, or whose reshapes it may write to."""
        self.fixed_strides: set[str] = set()
        """The tensors among those that it has reshaped before. Every batch must give them the same strides."""
        self.private = PrivateAttributes()

    @property
    def number(self) -> int:
        """That of the batch which the step is recorded for."""
        return self._number() if callable(self._number) else self._number

    def raw(self, number: int) -> Any:
        """Returns a batch as the user's function does."""
        remedy = "It must take a step's number and return arrays."
        with user_code(f"calling {self.name}({number})", remedy), keeping_settings(self.name, self.function):
            return self.function(number)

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

    @cached_property
    def _private_data(self) -> dict[str, Any]:
        return private_data_of(self.first)

    @cached_property
    def shapes(self) -> dict[str, tuple[int, ...]]:
        """Those of the arrays that the step is recorded for."""
        return shapes_of(self.flatten(self.first, self.name))

    def note_writes(self, names: Iterable[str]) -> bool:
        """Adds to `strides`, and tells whether the code has to be recorded again with them."""
        new = {name: Strides.of(self.arrays[name]) for name in names if name not in self.strides}
        self.strides |= new
        return not all(each.is_contiguous for each in new.values())

    def prepare(self) -> None:
        """Makes batch 0 now, since its tensors must be real ones."""
        _ = self._form, self._private_data

    def __call__(self, step: int) -> dict[str, Any]:
        self.prepare()  # This comes first, because the user's function may reuse its buffers.
        arrays = self.flatten(self.function(step), f"{self.name}({step})")
        return arrays | {NUMBER: np.int32(step)} if self.is_numbered else arrays

    def flatten(self, batch: Any, label: str) -> dict[str, Any]:
        """Returns the arrays of a batch, after comparing it with the first. Errors call it `label`."""
        form, leaves = self._form, leaves_of(batch)
        if (found := _form_of(leaves)) != form:
            name = next(name for name in form | found if form.get(name, Rows) != found.get(name, Rows))
            reason = f'{label} has {found.get(name)!r:.60} at "{name}", and {self.name}(0) has {form.get(name)!r:.60}.'
            remedy = "The step is compiled once, so only the values of arrays may differ. Make a choice a number."
            raise BrokenRule("\n".join([reason, *definition_of(self.function), remedy]))
        if list(found) != list(form):
            raise BadInput(f"{label} has the leaves of {self.name}(0) in another order. Keep one order.")
        self._require_same_private_data(batch, label)
        for name in sorted(self.fixed_strides):
            is_alike = isinstance(leaf := leaves[name], torch.Tensor) and leaf.shape == self.arrays[name].shape
            if is_alike and Strides.of(leaf) != self.strides[name]:
                raise BadInput(
                    f'The step reshapes "{name}" and then writes to it, but it has other strides in {label} than in '
                    f"{self.name}(0). Make it contiguous() in every batch."
                )
        arrays = {name: self._array(name, leaves[name], label) for name in self.arrays}
        for name in self.arrays:
            if form[name] in (torch.float64, torch.complex128) and arrays[name].dtype.itemsize < form[name].itemsize:
                leaf = leaves[name]
                if isinstance(leaf, WideRows | torch.Tensor):
                    arrays[wide.EXACT + name] = (
                        leaf.bits if isinstance(leaf, WideRows) else wide.bits_of(array_of(leaf))
                    )
        return arrays

    def _require_same_private_data(self, batch: Any, label: str) -> None:
        now = private_data_of(batch, names := self.private.named)
        for path in now | self._private_data:
            if path.rpartition(".")[2] in names and now.get(path) != self._private_data.get(path):
                reason = f'The step names the attribute "{path}", which differs in {label} and {self.name}(0).'
                remedy = "If the step needs it, make it an item of the batch. Otherwise leave it out, or rename it."
                raise Crossing("\n".join([reason, *definition_of(self.function), remedy]))

    def _array(self, name: str, leaf: Any, label: str) -> Any:
        if isinstance(leaf, WideRows):
            return DerivedRows(leaf, lambda span: np.asarray(leaf[span]).astype(leaf.dtype))
        if isinstance(leaf, Rows):
            return leaf
        array = array_of(leaf) if isinstance(leaf, torch.Tensor) else np.asarray(leaf)
        narrow = array.astype(jax.dtypes.canonicalize_dtype(array.dtype), copy=False)
        if narrow.dtype != array.dtype and array.dtype.kind in "iu" and (lost := array[narrow != array]).size:
            raise BadInput(
                f'{label} has the value {lost[0]} at "{name}", but batches hold integers of 32 bits. '
                'Split it in two, or call jax.config.update("jax_enable_x64", True) in the job\'s file.'
            )
        return narrow

    def assemble(self, convert: Callable[[str, Any], Any]) -> Any:
        """Returns a batch of the user's form, with `convert(name, leaf of batch 0)` for each array."""

        def converted(name: str, leaf: Any) -> Any:
            result = convert(name, leaf) if name in self.arrays else leaf
            for key, value in _attributes_of_tensor(leaf).items():
                vars(result)[key] = Unsent(f"{name}.{key}", value)
            return result

        return map_leaves(converted, self.first, private=self.private.in_step)


Evaluations = Mapping[str, tuple[Callable[[Any, Any], Any], Batches]]
"""The user's function and the batches of each evaluation, by the name under which it is compiled."""


def shapes_of(arrays: Mapping[str, Any]) -> dict[str, tuple[int, ...]]:
    """Returns the shapes of the user's arrays in a flat batch."""
    return {name: tuple(getattr(array, "shape", ())) for name, array in arrays.items() if name != NUMBER}


def _attributes_of_tensor(leaf: Any) -> dict[str, Any]:
    """Returns what the user has set on a tensor. Names that begin with `_` are left to PyTorch."""
    attributes = vars(leaf) if isinstance(leaf, torch.Tensor) else {}
    return {key: value for key, value in attributes.items() if not key.startswith("_") and value is not None}


def _form_of(leaves: Mapping[str, Any]) -> dict[str, Any]:
    """Returns what the program depends on: each array's dtype and need of a gradient, and all else as it is."""
    form = {name: dtype_in_step(leaf) if is_array(leaf) else leaf for name, leaf in leaves.items()}
    form |= {name: Unsent for name, leaf in leaves.items() if isinstance(leaf, Unsent)}
    return form | {f"{name}.requires_grad": True for name, leaf in leaves.items() if requires_grad(leaf)}
