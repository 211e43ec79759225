"""Converts the numbers that a caller gives to the types that their annotations name.

Messages and a run's record are decoded strictly, so `1e3` or `np.int64(8)` must become an int before it goes anywhere.
"""

import dataclasses
from numbers import Integral, Real
from types import UnionType
from typing import Any, Literal, Union, get_args, get_origin

from meshcut.errors import BadInput


def as_annotated(name: str, value: Any, annotation: Any) -> Any:
    """Returns a value as the bool, int or float that its annotation allows. Other annotations are not checked."""
    allowed = get_args(annotation) if get_origin(annotation) in (Union, UnionType) else (annotation,)
    literals = [each for kind in allowed if get_origin(kind) is Literal for each in get_args(kind)]
    if type(value) in allowed or (isinstance(value, str) and value in literals):
        return value
    number = value.item() if getattr(value, "shape", None) == () else value
    is_number = isinstance(number, Real) and not isinstance(number, bool)
    if bool in allowed:
        if isinstance(value, str):
            raise BadInput(f"`{name}` is {value!r}. Give True or False.")
        return bool(value)
    if float in allowed:
        if not is_number:
            raise BadInput(f"`{name}` is {value!r}. Give a number.")
        return float(number)
    if int in allowed:
        if not (is_number and (isinstance(number, Integral) or float(number).is_integer())):
            raise BadInput(f"`{name}` is {value!r}. Give a whole number.")
        return int(number)
    return value


def convert_fields(given: Any) -> None:
    """Applies `as_annotated` to every field of a frozen dataclass."""
    for field in dataclasses.fields(given):
        object.__setattr__(given, field.name, as_annotated(field.name, getattr(given, field.name), field.type))
