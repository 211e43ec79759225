"""The graph verifier catches each way in which a pass can break a graph, and names the pass."""

import jax
import jax.numpy as jnp
import pytest

from meshcut.ir import Region, Scan, Value
from meshcut.ir.verify import InvalidGraph
from meshcut.passes import Pass, run_passes
from tests.passes.support import as_written, draw


def function(x, weights):
    x, sums = jax.lax.scan(lambda x, w: (jnp.tanh(x @ w), x.sum()), jnp.sin(x), weights)
    return jax.lax.cond(sums[0] > 0, jnp.cos, jnp.exp, x)


def scan_in(graph: Region) -> Scan:
    return next(op for op in graph.ops if isinstance(op, Scan))


def capture_an_outer_value(graph):
    scan_in(graph).body.ops[0].operands[0] = graph.params[0]


def change_a_branchs_result(graph):
    graph.ops[-1].regions[0].results[0] = Value(graph.params[1].type, constant=draw(3, 4, 4))


FAULTS = {
    "used before its definition": lambda graph: graph.ops.reverse(),
    "outside its region": capture_an_outer_value,
    "defined twice": lambda graph: graph.ops.append(graph.ops[0]),
    "stacked rows": lambda graph: setattr(scan_in(graph), "length", 2),
    "carries have types": lambda graph: scan_in(graph).body.results.reverse(),
    "a branch's": change_a_branchs_result,
    "applies no primitive": lambda graph: setattr(graph.ops[0], "primitive", None),
}


class Faulty(Pass, frozen=True):
    fault: str

    def apply(self, graph: Region) -> None:
        FAULTS[self.fault](graph)


@pytest.mark.parametrize("fault", FAULTS)
def test_a_broken_graph_is_caught_and_the_original_is_unharmed(fault):
    variant = as_written(function, draw(2, 4), draw(3, 4, 4))
    with pytest.raises(InvalidGraph, match=f"After the pass Faulty, .*{fault}"):
        run_passes(variant.graph, [Faulty(fault)])
    assert variant.problem.nodes  # Building it runs the verifier on the original.
