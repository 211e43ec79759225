"""Compares each example's graph and plan with a recorded text, so that no change to the compiler goes unnoticed.

A difference is not always a fault. Read it, and if it is what you meant, record it:

    pytest tests/golden --update-golden
"""

import importlib
import re
import sys
from collections import Counter
from pathlib import Path

import pytest

import meshcut
from meshcut.ir.printer import print_region
from meshcut.job import JobSpec, load_job
from tests.support.examples import EXAMPLES, SIZED
from tests.support.jax_versions import IS_OLDEST

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(EXAMPLES))

RECORDED_IN_FULL = ("quickstart", "decoder")
"""The other examples' graphs and programs are thousands of lines each, so only a summary of them is recorded."""


def plan_of(example: str) -> meshcut.Plan:
    """Builds the job in this process, so that its graphs can be read."""
    path = str(EXAMPLES / f"{example}.py")
    if example == "quickstart":
        return meshcut.plan(load_job(JobSpec(path), {"data": 3, "model": 2}))
    return meshcut.plan(load_job(JobSpec(path, {"size": "tiny"}), importlib.import_module(example).MESHES["tiny"][-1]))


def summary(plan: meshcut.Plan) -> str:
    """Lists the graph's operations, the sharding of each argument, and the collectives of each source line."""
    operations = Counter(op.name for op in plan.compiled.main.function.graph.walk())
    collectives = (
        f"{each.source}  {each.after} = {each.kind}({each.before})  {each.bytes_each_time} B x {each.trips}"
        for each in plan.transfers
    )
    sections = {
        f"mesh {plan.mesh}": [f"{plan.sent_bytes:,} bytes sent in {plan.collectives} collectives"],
        "operations": [f"{name} x {count}" for name, count in sorted(operations.items())],
        "arguments": [f"{param.value.name}: {param}" for param in plan.compiled.program.main.params],
        "collectives": sorted(collectives),
    }
    return "\n".join(line for title, lines in sections.items() for line in (title, *(f"  {each}" for each in lines)))


@pytest.mark.parametrize("example", ["quickstart", *SIZED])
def test_the_graph_and_the_plan_are_as_recorded(example, request):
    plan = plan_of(example)
    if not IS_OLDEST:
        # Other releases of JAX trace other graphs. Their plans may differ, but an operation that lost its rule shows.
        sent = re.search(r"([\d,]+) bytes sent", (HERE / f"{example}.plan.txt").read_text())[1]
        assert plan.sent_bytes <= 1.5 * int(sent.replace(",", "")) and not any("no rule" in w for w in plan.warnings)
        return
    texts = {"plan": summary(plan)}
    if example in RECORDED_IN_FULL:
        texts |= {"graph": print_region(plan.compiled.main.function.graph), "program": plan.text()}
    for kind, text in texts.items():
        recorded = HERE / f"{example}.{kind}.txt"
        if request.config.getoption("--update-golden"):
            recorded.write_text(text + "\n")
        assert text.splitlines() == recorded.read_text().splitlines()
