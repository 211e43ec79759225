"""Draws strategies for a planner's problem, so that tests can check that even the worst gives the right answer."""

from meshcut.planner.strategies import is_valid


def random_strategies(problem, rng):
    return [_random_strategy(node.rule, node.required, problem.mesh, rng) for node in problem.nodes]


def _random_strategy(rule, required, mesh, rng):
    """Keeps the `required` sub-axes of each slot that has them. Some sub-axes are left unused, to cover replication."""
    strategy = tuple(sub_axes or () for sub_axes in required)
    free_slots = [slot for slot, sub_axes in enumerate(required) if sub_axes is None]
    for sub_axis in rng.sample(mesh.sub_axes, len(mesh.sub_axes)):
        if free_slots and rng.random() < 0.85:
            slot = rng.choice(free_slots)
            extended = (*strategy[:slot], (*strategy[slot], sub_axis), *strategy[slot + 1 :])
            strategy = extended if is_valid(rule, extended) else strategy
    return strategy


def relaxed_edge_seconds(solver, choice):
    """Returns what the relaxation charges for each edge of a choice. It is a bound only if these are never high."""
    return solver._native.least_edge_seconds(choice)
