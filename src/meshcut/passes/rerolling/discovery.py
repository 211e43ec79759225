"""Searches a region for a table of repeated operations, and divides its columns among scans."""

from collections.abc import Hashable, Iterator, Mapping
from dataclasses import dataclass

from meshcut.ir import Op, Region, Value
from meshcut.passes.rerolling.alignment import first_rows
from meshcut.passes.rerolling.columns import LEAST_REPEATS, IndexedRegion, Matching, Run, find_runs
from meshcut.passes.rerolling.reroll import RerolledLoop
from meshcut.passes.rerolling.trips import Route, Trips, operand_series

Column = list[int]
"""The positions of corresponding operations, with one for each row."""

MOST_RUNS = 6
"""How many runs are followed before giving up."""
PERIOD_MULTIPLES = (1, 2, 3, 4, 6)
"""Layers with the same operations may still alternate in what they read, such as a local and a global mask."""


@dataclass
class _Stage:
    """Columns that would make one scan."""

    columns: list[Column]
    reverse: bool = False
    has_carries: bool = False


def find_tables(
    region: Region, annotations: Mapping[Value, Hashable], least_repeats: int = LEAST_REPEATS
) -> Iterator[tuple[RerolledLoop, ...]]:
    """Yields alternative ways to reroll one family of layers in a region, the most promising first.

    There are two for each group of identical layers: reroll everything, or leave the optimizer unrolled.
    Two of the region's parameters or results are stacked together only if their `annotations` are equal.
    """
    indexed = IndexedRegion(region, annotations)
    covered: set[int] = set()
    least_rows = max(least_repeats - 1, 2)  # A first or last layer that differs is left outside the scans.
    for run in find_runs(region.ops, indexed.labels, least_repeats)[:MOST_RUNS]:
        if (run.start + run.stop) // 2 in covered:
            continue
        longer = (run._replace(period=run.period * multiple) for multiple in PERIOD_MULTIPLES)
        attempts = (
            _stages(indexed, _table(indexed, each, least_rows)) for each in longer if each.repeats >= least_rows
        )
        if stages := next(filter(None, attempts), None):
            covered.update(position for stage in stages for column in stage.columns for position in column)
            yield _loops(stages)
            layers = max((number + 1 for number, stage in enumerate(stages) if stage.has_carries), default=0)
            if 0 < layers < len(stages):
                yield _loops(stages[:layers])


def _table(region: IndexedRegion, run: Run, least_rows: int) -> list[Column]:
    """Returns the columns that follow from a run, aligned and trimmed to the rows that they all have."""
    matching = Matching(region, run)
    columns = [column for column in matching.ops if len(column) >= max(run.repeats - 2, 2)]
    first_repeat = range(run.start, run.start + run.period)
    anchors = [number for number, column in enumerate(columns) if any(each in first_repeat for each in column)]
    if not anchors:
        return []
    starts = first_rows(region.ops, columns, matching.values, anchors)
    spans = [range(start, start + len(column)) for start, column in zip(starts, columns, strict=True)]
    rows = _overlap([spans[number] for number in anchors])
    # A column may lack its first or last row, as the sum of a shared weight's gradients does. Leaving it out would
    # stack all its operands, so unless they are scalars it is cheaper to leave that row out.
    nearly_whole = [
        span
        for span, column in zip(spans, columns, strict=True)
        if span.start <= rows.start + 1 and span.stop >= rows.stop - 1 and region.ops[column[0]].results[0].rank
    ]
    rows = _overlap([rows, *nearly_whole])
    return [
        column[rows.start - span.start : rows.stop - span.start]
        for span, column in zip(spans, columns, strict=True)
        if len(rows) >= least_rows and span.start <= rows.start and rows.stop <= span.stop
    ]


def _overlap(spans: list[range]) -> range:
    return range(max(span.start for span in spans), min(span.stop for span in spans))


def _stages(region: IndexedRegion, table: list[Column]) -> list[_Stage]:
    """Groups the columns into scans, or returns nothing if some group cannot be one.

    Columns whose operations are interleaved in the program belong together. A group without carries also joins the
    group after it if it can, so that an optimizer's many passes over the weights become one loop.
    """
    groups: list[list[Column]] = []
    end = -1
    for column in sorted(table, key=min):
        if min(column) > end:
            groups.append([])
        groups[-1].append(column)
        end = max(end, *column)
    stages: list[_Stage] = []
    first_merged = 0
    for number, (group, awaited) in enumerate(zip(groups, _awaited_groups(region, groups), strict=True)):
        stage = _as_stage(region, group) if awaited < number else None
        if stage is None:
            return []
        if stages and not stages[-1].has_carries and awaited < first_merged and _lines_up(region, stages[-1], stage):
            stage.columns[:0] = stages.pop().columns
        else:
            first_merged = number
        stages.append(stage)
    return stages


def _awaited_groups(region: IndexedRegion, groups: list[list[Column]]) -> list[int]:
    """Returns, for each group, the last group that it depends on through operations outside the table, or -1."""
    group_of = {position: number for number, group in enumerate(groups) for column in group for position in column}
    awaited = [-1] * len(groups)
    latest: dict[Value, int] = {}
    for position, op in enumerate(region.ops):
        number = group_of.get(position)
        if number is None:
            number = max((latest.get(operand, -1) for operand in op.operands), default=-1)
        else:
            for operand in op.operands:
                if region.producers.get(operand) not in group_of:
                    awaited[number] = max(awaited[number], latest.get(operand, -1))
        latest.update(dict.fromkeys(op.results, number))
    return awaited


def _as_stage(region: IndexedRegion, columns: list[Column]) -> _Stage | None:
    for reverse in (False, True):
        in_order = _operations(region, columns, reverse)
        trips = Trips(in_order)
        routes = {trips.route(series) for column in in_order for series in operand_series(column)}
        if None not in routes:
            return _Stage(columns, reverse, Route.CARRIED in routes)
    return None


def _lines_up(region: IndexedRegion, earlier: _Stage, later: _Stage) -> bool:
    """Returns whether each row of the later stage reads only the same row of the earlier one."""
    trips = Trips(_operations(region, earlier.columns))
    return all(
        trips.series_of.keys().isdisjoint(series) or trips.route(series) is Route.LOCAL
        for column in _operations(region, later.columns)
        for series in operand_series(column)
    )


def _operations(region: IndexedRegion, columns: list[Column], reverse: bool = False) -> list[list[Op]]:
    return [[region.ops[position] for position in (column[::-1] if reverse else column)] for column in columns]


def _loops(stages: list[_Stage]) -> tuple[RerolledLoop, ...]:
    """Numbers the rows so that the first scan with carries runs forwards, as a scan written by hand would."""
    is_flipped = next((stage.reverse for stage in stages if stage.has_carries), False)
    return tuple(
        RerolledLoop(
            tuple(sorted(tuple(column[::-1] if is_flipped else column) for column in stage.columns)),
            reverse=stage.has_carries and stage.reverse != is_flipped,
        )
        for stage in stages
    )
