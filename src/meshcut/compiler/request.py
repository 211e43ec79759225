"""Defines what a search is asked to plan, and the variant from which it starts under each cap."""

from dataclasses import dataclass, replace

from meshcut.compiler import cache
from meshcut.compiler.mesh_search import with_inner_axis
from meshcut.compiler.named_boundary import with_named_boundary
from meshcut.compiler.options import Options
from meshcut.compiler.proposals import starting_point
from meshcut.compiler.variant import Variant
from meshcut.frontend.function import AnnotatedLeaf, TracedFunction
from meshcut.ir import Constrain, Spec
from meshcut.sharding import Mesh


@dataclass(frozen=True)
class Request:
    """A function, its mesh, and the flags that its plan must obey."""

    function: TracedFunction
    mesh: Mesh
    options: Options
    names_boundary: bool
    """Whether the arguments and results must have shardings that a `jax.Array` can have (named_boundary.py)."""
    host_state: tuple[int, ...] = ()
    """The leaves of the state that no device holds yet. They get shardings first, and are then planned as if held so.

    The results come back in those shardings. So the plan also serves the next call, and it is the very one that a
    process would make if that call were its first, as after a restart.
    """
    keeps_placement: bool = False
    """Whether the workers are running already, so that the target says for good which of them share machines."""

    def with_state_of(self, named: TracedFunction) -> "Request":
        """Returns the request of a caller whose devices hold the state as a function with a named boundary takes it."""
        inputs, outputs = list(self.function.inputs), list(self.function.outputs)
        for index in self.host_state:
            spec = named.inputs[index].spec
            inputs[index], outputs[index] = inputs[index]._replace(spec=spec), outputs[index]._replace(spec=spec)
        return replace(self, function=replace(self.function, inputs=inputs, outputs=outputs), host_state=())

    def with_state_for(self, cap_bytes: int | None) -> "Request":
        """Returns the request with the state's shardings that suit a cap. Raises DoesNotFit as `root` does."""
        if not self.host_state:
            return self
        return self.with_state_of(
            with_named_boundary(self.function, self.mesh, replace(self.options, memory=cap_bytes))
        )

    def has_state_of(self, other: "Request") -> bool:
        """Returns whether two requests for one function give its state the same shardings."""
        ours, theirs = (each.function.inputs[: self.function.carried] for each in (self, other))
        return [leaf.spec for leaf in ours] == [leaf.spec for leaf in theirs]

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

    def root(self, cap_bytes: int | None, may_roll: bool = True, may_fuse: bool = True) -> Variant:
        """Returns the function with only those rewrites that a search under a cap may not take back.

        The variant is new each time, since one that has been solved remembers the budgets that it was solved for.
        Raises DoesNotFit if naming the boundary has shown that the search would find nothing.
        """
        function, options = self.function, replace(self.options, memory=cap_bytes)
        if self.names_boundary:
            function = with_named_boundary(function, self.mesh, options)
        memo = cache.SOLUTIONS if options.cache else None
        as_written = Variant.as_written(function, self.mesh, options.target, memo=memo)
        root = starting_point(as_written, options, cap_bytes, may_roll, may_fuse)
        return root if self.keeps_placement else with_inner_axis(root)
