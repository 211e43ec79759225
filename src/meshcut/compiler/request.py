"""Defines what a search is asked to plan, and the variant from which it starts under each cap."""

from dataclasses import dataclass, replace
from typing import Literal

from meshcut.compiler import cache
from meshcut.compiler.mesh_search import with_inner_axis
from meshcut.compiler.named_boundary import with_named_boundary
from meshcut.compiler.options import Options
from meshcut.compiler.proposals import starting_point
from meshcut.compiler.variant import Variant
from meshcut.frontend.annotations import AnnotatedLeaf
from meshcut.frontend.function import TracedFunction
from meshcut.ir import Constrain, Spec
from meshcut.sharding import Mesh

Part = Literal["first attempts", "last resorts", "all"]


@dataclass(frozen=True)
class Request:
    """A function, its mesh, and the flags that its plan must obey."""

    function: TracedFunction
    mesh: Mesh
    options: Options
    names_boundary: bool
    """Whether the arguments and results must have shardings that a `jax.Array` can have (named_boundary.py)."""
    part: Part = "all"
    """Which part of the search to run. The first attempts alone refuse quickly, but that proves nothing."""

    def without(self, annotation: str) -> "Request":
        """Returns the request that the user would make after deleting an annotation, which is named as in reports."""

        def freed(leaves: list[AnnotatedLeaf]) -> list[AnnotatedLeaf]:
            return [
                leaf._replace(spec=Spec.open(leaf.type.rank), origin="") if leaf.origin == annotation else leaf
                for leaf in leaves
            ]

        graph = self.function.graph.copy()
        for op in graph.walk():
            if isinstance(op, Constrain) and op.name_in_reports == annotation:
                op.spec = Spec.open(op.results[0].rank)
        inputs, outputs = freed(self.function.inputs), freed(self.function.outputs)
        return replace(self, function=replace(self.function, graph=graph, inputs=inputs, outputs=outputs))

    def root(self, cap_bytes: int | None, may_roll: bool = True) -> Variant:
        """Returns the function with only those rewrites that a search under a cap may not take back.

        The variant is new each time, since one that has been solved remembers the budgets that it was solved for.
        Raises DoesNotFit if naming the boundary has shown that the search would find nothing.
        """
        function, options = self.function, replace(self.options, memory=cap_bytes)
        if self.names_boundary:
            function = with_named_boundary(function, self.mesh, options)
        memo = cache.SOLUTIONS if options.cache else None
        as_written = Variant.as_written(function, self.mesh, options.target, memo=memo)
        return with_inner_axis(starting_point(as_written, options, cap_bytes, may_roll))
