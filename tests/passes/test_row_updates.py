"""Tests that updating only the rows that were looked up changes no result."""

import jax
import numpy as np
import pytest

from meshcut.ir import While
from meshcut.passes import UpdateRows
from tests.fuzz.exactness.running import on_one_device
from tests.fuzz.exactness.tables import CLIPS, LEAVING_ROWS, LOOKUPS, MOVING_ROWS, ODD, Table, judge_table
from tests.passes.support import as_written


@pytest.mark.parametrize("optimizer", LEAVING_ROWS)
def test_an_optimizer_that_leaves_idle_rows_is_rewritten(optimizer):
    assert judge_table(Table(optimizer=optimizer), on_a_mesh=True)


@pytest.mark.parametrize("optimizer", MOVING_ROWS)
def test_an_optimizer_that_moves_idle_rows_is_not(optimizer):
    assert not judge_table(Table(optimizer=optimizer))


@pytest.mark.parametrize("clip", CLIPS)
def test_clipping(clip):
    assert judge_table(Table(clip=clip, ids="distinct"), on_a_mesh=True)


@pytest.mark.parametrize("lookup", LOOKUPS)
@pytest.mark.parametrize("ids", ["equal", "outside"])
def test_repeated_indices_and_those_outside_the_table(lookup, ids):
    assert judge_table(Table(lookup=lookup, ids=ids), on_a_mesh=True)


@pytest.mark.parametrize("odd", ODD)
@pytest.mark.parametrize("place", ["in_table", "in_state", "in_gradient", "rate"])
def test_odd_values_reach_the_idle_rows_as_written(place, odd):
    assert judge_table(Table(optimizer="adagrad with no floor", clip="by norm", **{place: odd}))


def test_idle_rows_keep_their_bits_and_touched_ones_get_those_of_the_code():
    program = Table(optimizer="sign", in_table="-0")
    arguments = program.arguments()
    variant = as_written(program, *arguments).then(UpdateRows(least_bytes=0))
    got = on_one_device(variant, arguments)[1][0]
    assert np.asarray(got).tobytes() == np.asarray(jax.jit(program)(*arguments)[0]).tobytes()
    assert not any(isinstance(op, While) for op in variant.graph.ops)
    assert [op.name for op in variant.graph.ops if op.results[0].shape[:1] == (program.rows,)] == ["scatter"]


def test_a_small_or_busy_table_is_left():
    assert not UpdateRows().applies_to(as_written(Table(), *Table().arguments()).graph)
    assert not judge_table(Table(rows=90))


@pytest.mark.parametrize("first", range(0, 60, 15))
def test_drawn_programs(first):
    assert sum(judge_table(Table.drawn(seed)) for seed in range(first, first + 15)) >= 4


def test_a_moment_in_float8_is_left():
    def step(table, moment, ids):
        moment = 0.9 * moment.astype(np.float32) + jax.grad(lambda table: (table[ids] ** 2).sum())(table)
        return table - moment, moment.astype(jax.numpy.float8_e4m3fn)

    table = np.ones((8192, 64), np.float32)
    arguments = table, table.astype(jax.numpy.float8_e4m3fn), np.arange(8)
    assert not UpdateRows(least_bytes=0).applies_to(as_written(step, *arguments).graph)
