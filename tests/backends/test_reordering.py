"""Our order of a compiled computation, on modules that are small enough to order on paper."""

import random
import re

import msgspec
import pytest

from meshcut.backends.accelerator import hlo_text
from meshcut.backends.accelerator.dependences import Dependences
from meshcut.backends.accelerator.list_scheduling import Graph, Scheduler
from meshcut.backends.accelerator.reordering import orders_for
from meshcut.backends.accelerator.schedule import replay
from tests.backends.test_schedule import TARGET

SQUARE, TALL = "bf16[1000,1000]{1,0}", "bf16[2000,1000]{1,0}"
PAIR = f"({SQUARE}, /*index=1*/{TALL})"
HEADER = f'HloModule step, meshcut_target="{msgspec.msgpack.encode((TARGET, 16, "")).hex()}"\n'


def matmul(name, left, right="x", shape=SQUARE):
    config = 'backend_config={"lhs_contracting_dimensions":["1"]}'
    return f'%{name} = {shape} custom-call(%{left}, %{right}), custom_call_target="__cublas$lt$matmul", {config}'


def gather(name, block="x"):
    start = f"%{name}.start = {PAIR} all-gather-start(%{block}), replica_groups={{{{0,8}}}}"
    return [start, f"%{name} = {TALL} all-gather-done(%{name}.start)"]


def entry(*lines):
    return "\n  ".join(["ENTRY %main (x: bf16[]) -> bf16[] {", f"%x = {SQUARE} parameter(0)", *lines]) + "\n}\n"


def must_follow(lines, is_loop=False):
    found = Dependences(hlo_text.parse(entry(*lines))["ENTRY"], is_loop)
    names = [each.name for each in found.steps]
    return {name: {names[each] for each in before} for name, before in zip(names, found.before, strict=True)}


def test_collectives_queue_behind_each_other_beside_the_kernels():
    lines = [
        matmul("a", "x"),
        matmul("b", "a"),
        *gather("g"),
        *gather("h"),
        "ROOT %all = (f32[], f32[], f32[]) tuple(%b, %g, %h)",
    ]
    order = orders_for(HEADER + entry(*lines))["main"]
    assert order[:4] == ["x", "g.start", "h.start", "a"]
    by_name = {re.search(r"%(\S+)", line)[1]: line for line in lines}
    before, after = (sum(replay(entry(*each), TARGET, 16).values()) for each in (lines, map(by_name.get, order[1:])))
    assert (before, after) == pytest.approx((8, 4), rel=0.01)


def test_an_order_that_does_not_wait_is_left_alone():
    start, done = gather("g")
    assert orders_for(HEADER + entry(start, matmul("a", "x"), done, "ROOT %all = (f32[], f32[]) tuple(%a, %g)")) == {}


def test_a_blank_array_is_allocated_just_before_its_first_user():
    blank = f'%blank = {SQUARE} custom-call(), custom_call_target="AllocateBuffer"'
    lines = [blank, f"%view = {SQUARE} bitcast(%blank)", matmul("a", "x"), "ROOT " + matmul("b", "a", "view")]
    assert orders_for(HEADER + entry(*lines)) == {"main": ["x", "a", "blank", "view", "b"]}


def test_what_may_overwrite_its_operand_follows_the_collective_that_reads_it():
    lines = [matmul("a", "x"), *gather("g", "a"), matmul("small", "a", shape="bf16[10]{0}"), matmul("same", "a")]
    found = must_follow([*lines, "ROOT %all = (f32[]) tuple(%small)"])
    assert found["small"] == {"a"}
    assert found["same"] == {"a", "g", "small"}


def test_the_next_carry_is_written_only_once_the_last_has_been_read():
    lines = [f"%carry = ({TALL}) parameter(0)", f"%old = {TALL} get-tuple-element(%carry), index=0"]
    lines += [f"%block = {SQUARE} constant(0)", matmul("use", "old", "old"), *gather("new", "block")]
    body = hlo_text.parse("\n  ".join(["%body (x: f32[]) -> f32[] {", *lines, f"ROOT %next = ({TALL}) tuple(%new)"]))
    found = Dependences(body["body"], is_loop=True)
    assert [each.name for each in found.steps] == ["use", "new.start", "new"]
    assert found.before[1] == {0}


def test_an_array_that_a_loop_passes_through_is_still_the_same_array():
    lines = [matmul("a", "x"), f"%given = ({SQUARE}) tuple(%a)", f"%loop = ({SQUARE}) while(%given), body=%body"]
    lines += [
        f"%again = {SQUARE} get-tuple-element(%loop), index=0",
        *gather("g", "a"),
        matmul("over", "again", "again"),
    ]
    assert "g" in must_follow([*lines, "ROOT %all = (f32[]) tuple(%g)"])["over"]


def test_side_effects_and_control_predecessors_keep_their_order():
    effect = 'u32[] custom-call(), custom_call_target="meshcut_report", custom_call_has_side_effect=true'
    found = must_follow(
        [f"%one = {effect}", f"%two = {effect}", "ROOT %last = f32[] rng(), control-predecessors={%one}"]
    )
    assert (found["two"], found["last"]) == ({"one"}, {"one"})


@pytest.mark.parametrize("seed", range(20))
def test_any_graph_gets_a_valid_order_that_is_no_slower(seed):
    draw, before, dones, flying = random.Random(seed), [], {}, []
    while len(before) < 60 or flying:
        step, usable = len(before), [each for each in range(len(before)) if each not in dones]
        before.append(set(draw.sample(usable, min(len(usable), draw.randrange(3)))))
        if flying and draw.random() < 0.4:
            before[step].add(start := flying.pop(draw.randrange(len(flying))))
            dones[start] = step
        elif step < 60 and draw.random() < 0.3:
            flying.append(step)
            dones[step] = None
    seconds = [0 if step in dones.values() else draw.random() for step in range(len(before))]
    readers = [{later for later, each in enumerate(before) if step in each} for step in range(len(before))]
    buffers = [(draw.randrange(100), step, each) for step, each in enumerate(readers) if each]
    scheduler = Scheduler(Graph(before, seconds, dones, set(), buffers))
    best = scheduler.best(byte_s=draw.choice([0, 0.01]), most_trials=100)
    assert sorted(best.steps) == list(range(len(before))) and best.seconds <= scheduler.given.seconds
    assert all(best.steps.index(source) < best.steps.index(step) for step in best.steps for source in before[step])
