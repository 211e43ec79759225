"""Chooses the next prices of memory to try, by a linear program over the solutions found so far.

The prices decide the plan, so they must have the same bits on every machine. That rules out a library's solver, whose
pivots change between releases, and BLAS, whose order of summation depends on the processor.
"""

from collections.abc import Sequence

import numpy as np

from meshcut.planner.solver import Solution

NEARLY_FULL = (0.8, 0.97)
"""A price is spread over the points above these fractions of a peak. On one point alone it only moves the peak."""
STEADYING = 0.25
"""The share of the price that stays on every point at which some solution has exceeded the budget. The linear program
alone jumps between extremes, and the solver answers each by moving its peak to where memory is free."""
_TOLERANCE = 1e-9


def rent(price: np.ndarray, memory: np.ndarray) -> float:
    """Returns the seconds that are charged for the bytes held at each program point."""
    return float(np.cumsum(price * memory)[-1])  # Unlike `sum`, this adds in an order that NumPy documents.


def least_cost(found: Sequence[Solution], price: np.ndarray, budget_bytes: float) -> float:
    """Returns the least that any of the solutions costs in seconds and rent, less the rent of the whole budget."""
    return min(each.seconds + rent(price, each.memory - budget_bytes) for each in found)


def hardest_price(found: Sequence[Solution], budget_bytes: float, most_rent_s: float) -> tuple[np.ndarray, float]:
    """Returns the prices under which the cheapest solution costs most, and that cost, less the budget's rent.

    The rent of the whole budget may be at most `most_rent_s`, since the prices would be infinite while nothing fits.
    """
    # Each unknown weighs one shape of prices over the program points. The last unknown is the cheapest cost.
    shapes = [np.maximum(each.memory - part * each.peak_bytes, 0) for each in found for part in NEARLY_FULL]
    shapes = list({each.tobytes(): each / each.sum() for each in shapes}.values())
    least_s = min(each.seconds for each in found)
    rows = [[*(1 - rent(shape, each.memory) / budget_bytes for shape in shapes), 1] for each in found]
    limits = [(each.seconds - least_s) / most_rent_s for each in found]
    *weights, _ = _maximise_last(np.array([*rows, [*[1] * len(shapes), 0]]), np.array([*limits, 1]))
    price = sum((weight * shape for weight, shape in zip(weights, shapes, strict=True)), np.zeros_like(shapes[0]))
    excesses = [np.maximum(each.memory - budget_bytes, 0) for each in found if each.peak_bytes > budget_bytes]
    if excesses:
        steady = sum(each / each.sum() for each in excesses) / len(excesses)
        price = (1 - STEADYING) * price + STEADYING * price.sum() * steady
    price *= most_rent_s / budget_bytes
    return price, least_cost(found, price, budget_bytes)


def _maximise_last(rows: np.ndarray, limits: np.ndarray) -> list[float]:
    """Returns the x >= 0 with `rows @ x <= limits` whose last element is largest. No limit may be negative.

    This is the simplex method with Bland's rule, which cannot cycle.
    """
    count, unknowns = rows.shape
    table = np.block([[rows, np.eye(count), limits[:, None]], [np.zeros((1, unknowns + count + 1))]])
    table[-1, unknowns - 1] = -1
    basis = list(range(unknowns, unknowns + count))
    for _ in range(table.size):  # Rounding could defeat Bland's rule, and every basis on the way is feasible.
        improving = np.flatnonzero(table[-1, :-1] < -_TOLERANCE)
        if not len(improving) or not len(blocking := np.flatnonzero(table[:-1, improving[0]] > _TOLERANCE)):
            break
        column = int(improving[0])
        _, _, row = min((table[row, -1] / table[row, column], basis[row], row) for row in blocking)
        pivot = table[row] / table[row, column]
        table -= table[:, column, None] * pivot
        table[row], basis[row] = pivot, column
    values = dict(zip(basis, table[:-1, -1].tolist(), strict=True))
    return [max(values.get(unknown, 0.0), 0.0) for unknown in range(unknowns)]
