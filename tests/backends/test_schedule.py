"""The replay of a compiled schedule, on modules that are small enough to time on paper."""

from dataclasses import replace

import pytest

from meshcut.backends.accelerator.schedule import replay
from meshcut.hardware.catalogue import TARGETS
from meshcut.hardware.target import Link
from meshcut.report.plan_time import TimeSpent

TARGET = replace(TARGETS["h100"], flops_per_s=1e9, inside=Link(7e6, 0), between=Link(1e6, 0))
MATMUL = (
    '%product = bf16[1000,1000]{1,0} custom-call(%x, %x), custom_call_target="__cublas$lt$matmul", '
    'backend_config={"lhs_contracting_dimensions":["1"]}'
)
START = "%start = (bf16[1000,1000], bf16[2000,1000]) all-gather-start(%x), replica_groups={{0,8}}"
DONE = "%done = bf16[2000,1000]{1,0} all-gather-done(%start)"
WAIT = "waiting for all-gather between machines"


def computation(name, *lines):
    return "\n  ".join([f"{name} (x: bf16[]) -> bf16[] {{", "%x = bf16[1000,1000]{1,0} parameter(0)", *lines]) + "\n}\n"


def seconds(*lines, others=""):
    found = replay(others + computation("ENTRY %main", *lines), TARGET, 16)
    return {name: round(each, 3) for name, each in found.items() if each > 1e-3}


def test_only_what_lies_between_a_start_and_its_end_hides_a_collective():
    assert seconds(START, MATMUL, DONE) == {"matmuls": 2}
    assert seconds(START, DONE, MATMUL) == {"matmuls": 2, WAIT: 2}
    assert seconds(START + ', backend_config={"is_sync":true}', MATMUL, DONE) == {"matmuls": 2, WAIT: 2}


def test_collectives_run_one_at_a_time():
    second = [each.replace("%start", "%again").replace("%done", "%end") for each in (START, DONE)]
    assert seconds(START, second[0], MATMUL, DONE, second[1]) == {"matmuls": 2, WAIT: 2}


def test_an_element_of_a_tuple_that_a_dump_names_in_place_has_its_own_shape():
    nested = "%all = (s32[], (f32[9]{0}, /*index=1*/bf16[1000,1000]{1,0})) tuple(%x, %x)"
    assert seconds(nested, MATMUL.replace("%x", "%all#1#1")) == {"matmuls": 2}


def test_a_collective_that_a_dump_wraps_counts_too():
    wrapped = computation("%inner", "ROOT %sent = bf16[1000,1000] all-to-all(%x), replica_groups={{0,1,2,3,4,5,6,7}}")
    start = "%start = ((bf16[1000,1000]), bf16[1000,1000]) async-start(%x), calls=%inner"
    found = seconds(start, "%done = bf16[1000,1000] async-done(%start)", others=wrapped)
    assert found == {"waiting for all-to-all inside machines": 0.25}


@pytest.mark.parametrize(
    ("attributes", "expected"),
    [
        ('backend_config={"known_trip_count":{"n":"5"}}', {"matmuls": 10}),
        ('frontend_attributes={planned_trips="3"}', {"matmuls": 6}),
        ('frontend_attributes={planned_s="0.5"}', {"library kernels": 0.5}),
    ],
)
def test_a_loop_counts_by_its_trips_or_by_the_plan(attributes, expected):
    others = computation("%body", MATMUL) + computation("%test", "ROOT %go = pred[] constant(true)")
    assert seconds(f"%loop = bf16[] while(%x), condition=%test, body=%body, {attributes}", others=others) == expected


def test_a_report_takes_the_replay_only_if_that_is_longer():
    planned = TimeSpent(useful_s=4, repeated_s=1, memory_s=1, waiting_s=1, overhead_s=0)
    assert planned.as_compiled({"matmuls": 4, WAIT: 2}) == planned
    assert planned.as_compiled({"matmuls": 7, WAIT: 3}) == planned._replace(waiting_s=3, memory_s=2)
