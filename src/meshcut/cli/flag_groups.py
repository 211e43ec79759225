"""Lets several commands share one definition of a group of flags, which Typer has no way to express."""

import functools
import inspect
from collections.abc import Callable
from typing import Any


def with_flag_group(group: Callable[..., Any]) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    """Returns a decorator that replaces a command's parameter of the type `group`, or its first, by the group's.

    Typer sees one flat list of flags. The command receives the result of calling `group` with its share of them:

        @with_flag_group(PlanFlags)
        def check(flags: PlanFlags, steps: int = 1): ...     # meshcut check JOB --mesh ... --steps 2
    """
    shared = inspect.signature(group).parameters

    def decorate(command: Callable[..., Any]) -> Callable[..., Any]:
        own = list(inspect.signature(command).parameters.values())
        own.remove(replaced := next((each for each in own if each.annotation is group), own[0]))

        @functools.wraps(command)
        def flattened(**given: Any) -> Any:
            values = {name: given.pop(name) for name in shared}
            return command(**{replaced.name: group(**values)}, **given)

        return set_parameters(flattened, [*shared.values(), *own])

    return decorate


def set_parameters(function: Callable[..., Any], parameters: list[inspect.Parameter]) -> Callable[..., Any]:
    """Declares the parameters that Typer will find on a function that takes `**keywords`, and returns the function."""
    by_keyword = [parameter.replace(kind=inspect.Parameter.KEYWORD_ONLY) for parameter in parameters]
    function.__signature__ = inspect.Signature(by_keyword)  # type: ignore[attr-defined]
    function.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return function
