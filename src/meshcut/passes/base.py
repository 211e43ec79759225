"""Defines what a pass is, and runs a list of them."""

import logging
import math
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, ClassVar, TypeVar

import msgspec

from meshcut.errors import BadInput
from meshcut.ir import Region
from meshcut.ir.verify import verify_graph
from meshcut.passes.floats.conflicts import verifying_decisions
from meshcut.passes.floats.decisions import mark_originals
from meshcut.support.contexts import setting

logger = logging.getLogger(__name__)

T = TypeVar("T")


class PassDoesNotApply(BadInput):
    """A pass was given choices that make no sense for this graph. The message says why."""


class Pass(msgspec.Struct, frozen=True, tag=True, tag_field="pass"):
    """A transformation of a graph, together with all its choices.

    The choices are the fields of a subclass. They are plain data, so a plan file can store the pass, and a resumed
    run can repeat it exactly. `apply` must therefore depend on nothing but those fields and the graph. A class that
    is renamed keeps its old name as its `tag`, so that stored plans still load.
    """

    activity: ClassVar[str] = "rewriting the program"
    """What the pass does to any graph, in plain words, for lines of progress."""

    def apply(self, graph: Region) -> None:
        """Rewrites `graph` in place. Its parameters and results must keep their order, types and values."""
        raise NotImplementedError

    def describe(self, graph: Region) -> str:
        """Says in one phrase, for the user, what the pass would do to `graph`."""
        return self.name

    @property
    def name(self) -> str:
        return type(self).__name__


def chosen_from(found: Sequence[T], positions: Sequence[int], what: str) -> list[T]:
    """Returns the items at the positions that a pass stores, or refuses positions that were meant for another graph."""
    if len(set(positions) & set(range(len(found)))) < len(positions):
        raise PassDoesNotApply(f"The program does not have {what}.")
    return [found[position] for position in positions]


_tables = ContextVar[dict[str, dict[Any, Any]] | None]("tables", default=None)


@contextmanager
def sharing_work() -> Iterator[None]:
    """Lets everything inside reuse the results of passes, and each operation's rule and tiled code.

    The searches of one compilation make hundreds of like variants. Nothing is kept afterwards, since rules may change.
    """
    tables = _tables.get()
    with setting(_tables, {} if tables is None else tables):
        yield


def shared_table(name: str) -> dict[Any, Any]:
    """Returns a table that lasts as long as `sharing_work`, or outside that a new one."""
    tables = _tables.get()
    return {} if tables is None else tables.setdefault(name, {})


_most_operations = ContextVar[float]("most_operations", default=math.inf)


@contextmanager
def within_operations(most: int) -> Iterator[None]:
    """Makes each pass inside give up if its graph grows beyond a size, before anything analyses that graph."""
    with setting(_most_operations, most):
        yield


def refuse_if_overgrown(graph: Region) -> None:
    if (most := _most_operations.get()) < math.inf and (operations := sum(1 for _ in graph.walk())) > most:
        raise PassDoesNotApply(f"it would make a program of {operations:,} operations")


def run_passes(graph: Region, passes: Sequence[Pass]) -> Region:
    """Returns the graph that results from applying `passes` in order. The original is left as it is."""
    graph = graph.copy()
    for each in passes:
        run_pass(graph, each)
    return graph


def run_pass(graph: Region, each: Pass) -> None:
    """Applies a pass in place, and checks the graph that it leaves."""
    started_s = time.perf_counter()
    mark_originals(graph)
    with verifying_decisions(graph, f"the pass {each.name}"):
        each.apply(graph)
        refuse_if_overgrown(graph)
        verify_graph(graph, f"the pass {each.name}")
    logger.debug("%s took %.2f s", each.name, time.perf_counter() - started_s)


def graph_after_each(graph: Region, passes: Sequence[Pass]) -> Iterator[tuple[Pass, Region]]:
    """Yields each pass with the graph that it leaves, for dumps and reports."""
    for each in passes:
        graph = run_passes(graph, [each])
        yield each, graph
