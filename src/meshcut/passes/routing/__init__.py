"""Finds mixtures of experts that sort their tokens, and replaces their grouped matmuls by routed ones (rules/routing).

A sort over the whole batch ties every token to every other, which blocks microbatches and sends each row across the
mesh. But the sort only serves `ragged_dot`. If all the rest treats each sorted row alike, and ends by undoing the sort
or by summing over the rows, then any other order would give the same results. So the rows can stay where they are.

    orders.py     follows a sort's permutation through the graph, and proves that no result depends on it
    counts.py     proves that the groups' sizes are the counts of the sort's keys
    unsort.py     the pass
    biases.py     a second pass, which makes the experts' biases routed matmuls too
    blocks.py     joins the routed matmuls into blocks, once all other rewrites are done
"""

from meshcut.passes.routing.biases import RouteBiases
from meshcut.passes.routing.unsort import RouteExperts, still_sorted
