"""Draws mixtures of experts and near misses of them, and runs each under random rewrites and strategies.

python -m tests.fuzz.experts FIRST_SEED COUNT
"""

import random
import sys
from dataclasses import replace

import jax
import numpy as np

from meshcut.ir import Value
from meshcut.ir.evaluate import evaluate
from meshcut.passes import PassDoesNotApply, RouteBiases, RouteExperts, run_passes
from meshcut.passes.floats.bit_masks import is_packing
from meshcut.passes.routing import still_sorted
from tests.fuzz.rewrites import rewrite_at_random
from tests.passes import mixtures
from tests.passes.support import as_written
from tests.support import partitioned

MESHES = [{"x": 2}, {"x": 3}, {"x": 2, "y": 2}, {"x": 3, "y": 2}, {"x": 7}]


def draw_mixture(rng):
    def one_of(usual, others):
        return rng.choice(list(others if rng.random() < 0.1 else usual))

    return mixtures.Mixture(
        one_of(mixtures.SIZES, mixtures.OTHER_SIZES),
        rng.choice(list(mixtures.DISPATCHES)),
        one_of(mixtures.ACTIVATIONS, mixtures.WRONG_ACTIVATIONS),
        one_of(mixtures.COMBINES, mixtures.WRONG_COMBINES),
        rng.randint(1, 3),
        is_scanned=rng.random() < 0.5,
        is_checkpointed=rng.random() < 0.3,
    )


def mutate(graph, rng):
    """Makes one operation read another integer or boolean, which gives a near miss that nobody would think of."""
    places = [
        (region, position, port)
        for region in graph.walk_regions()
        for position, op in enumerate(region.ops)
        for port, operand in enumerate(op.operands)
        if not operand.type.is_key and operand.dtype.kind in "bi"
    ]
    region, position, port = rng.choice(places)
    op = region.ops[position]
    if (old := op.operands[port]).constant is not None:
        op.operands[port] = Value(old.type, constant=np.asarray(old.constant + rng.choice([1, 2]), old.dtype))
    else:
        earlier = [*region.params, *(result for each in region.ops[:position] for result in each.results)]
        op.operands[port] = rng.choice([each for each in earlier if each.type == old.type])
    # The program's promises about its indices may no longer hold.
    for each in (each for each in graph.walk() if "unique_indices" in each.params):
        each.params |= {"unique_indices": False, "indices_are_sorted": False}


def run_seed(seed):
    """Returns what happened, and raises AssertionError if a result changed."""
    rng = random.Random(seed)
    mixture, favour = draw_mixture(rng), rng.choice([mixtures.EVEN, mixtures.SKEWED, mixtures.ALL_TO_THE_LAST])
    # Seeds that tests cite keep their other draws.
    biases = ["", "", "indexed", "taken", "indexed", random.Random(-seed).choice(list(mixtures.OTHER_LOOKUPS))]
    mixture = replace(mixture, bias=biases[seed // 8 % len(biases)])
    given = mixtures.arguments(favour, rng.randint(2, 6), rng.choice([1, 3, 5, 12]), seed)
    written, leaves = as_written(mixture, *given).graph.copy(), jax.tree.leaves(given)
    if is_mutated := seed % 2:
        mutate(written, rng)
    try:
        graph = run_passes(written, [RouteExperts()])
    except PassDoesNotApply:
        is_near_miss = mixture.activation in mixtures.WRONG_ACTIVATIONS or mixture.combine in mixtures.WRONG_COMBINES
        has_packed_rows = any(map(is_packing, written.walk()))  # These experts are too narrow to pack their columns.
        assert is_mutated or is_near_miss or has_packed_rows, f"{mixture}: {list(still_sorted(written).values())}"
        return "left alone"
    if RouteBiases.applies_to(graph):
        graph = run_passes(graph, [RouteBiases()])

    def on_one_device(code):
        return partitioned.run_on_one_device(lambda *leaves: evaluate(code, *leaves), leaves)

    if is_mutated:
        got, wanted = on_one_device(graph), on_one_device(written)
    else:
        problem = partitioned.problem_for(rewrite_at_random(graph, rng)[0], rng.choice(MESHES), None, None)
        program = mixtures.with_split_blocks(problem, rng)
        with mixtures.running_by(rng.choice(mixtures.GROUPINGS), rng.choice(mixtures.LENDINGS)):
            got = partitioned.run_poisoned(program, leaves)
        wanted = partitioned.run_on_one_device(mixture, given)
    partitioned.assert_all_close(got, wanted, 1e-3, f"seed {seed}, {mixture}")
    return "routed"


if __name__ == "__main__":
    jax.config.update("jax_num_cpu_devices", 7)
    for each in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
        try:
            print(each, run_seed(each), flush=True)
        except Exception as error:
            print(each, "FAILED", type(error).__name__, " ".join(str(error).split())[:300], flush=True)
