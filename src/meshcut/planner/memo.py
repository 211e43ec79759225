"""Lets the solver's results be remembered between compilations.

The solver is deterministic, and sees less of a program than the compiler does. A new learning rate changes a constant
in the graph, but no node, edge or cost. So a result that is looked up by the solver's own inputs is exactly the one
that a fresh search would find.
"""

from typing import Protocol

from meshcut.hardware.target import Target
from meshcut.ir.fingerprint import fingerprint
from meshcut.planner.problem import Node, Problem
from meshcut.rules import Rule
from meshcut.sharding import Mesh
from meshcut.sharding.mesh import divisors


class Memo(Protocol):
    """A store of results by key. It may forget any of them."""

    def get(self, key: str) -> bytes | None: ...

    def put(self, key: str, data: bytes) -> None: ...


def problem_digest(problem: Problem, target: Target) -> str:
    """Returns a hash of everything about a problem and its target that the solver's costs are derived from."""
    rules = {rule: _describe_rule(rule, problem.mesh) for rule in {node.rule for node in problem.nodes}}
    nodes = [(rules[node.rule], _describe_node(node)) for node in problem.nodes]
    structure = [(op.name, len(op.regions) and op.attributes) for op in problem.graph.walk()]
    described = (problem.mesh, target, problem.boundary.carried, nodes, problem.edges, structure)
    return fingerprint(described).digest


def _describe_rule(rule: Rule, mesh: Mesh) -> str:
    factors = [
        (
            factor.size,
            factor.is_overlapped,
            factor.comm_fraction and list(map(factor.comm_fraction, divisors(mesh.size))),
        )
        for factor in rule.factors
    ]
    touched = (sorted(rule.touched.items()), rule.scratch, rule.is_in_place, rule.travelling_operands)
    return fingerprint(factors, rule.ports, rule.compound_dims, rule.work, touched).digest


def _describe_node(node: Node) -> object:
    types = [(value.shape, value.dtype.itemsize, value.type.as_terms().dtype.itemsize) for value in node.values]
    return types, node.trips, node.source.is_backward, node.constraint and node.constraint.dims
