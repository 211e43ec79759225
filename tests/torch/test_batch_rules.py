"""A job's rules apply only to its own leaves."""

import pytest
from jax.sharding import PartitionSpec as P

torch = pytest.importorskip("torch")
import meshcut.torch  # noqa: E402
from meshcut.frontend.trace import trace_job  # noqa: E402
from tests.torch import stateful_jobs  # noqa: E402


def test_a_rule_for_every_leaf_spares_the_number_of_an_evaluations_batch():
    valid = meshcut.Evaluation(lambda model, x: {"mean": model(x).mean()}, stateful_jobs.batch, count=2)
    given = stateful_jobs.job() | {"batch_rules": {"": P("data")}, "evaluations": {"valid": valid}}
    function = trace_job(meshcut.torch.job({"data": 2}, **given))["evaluate/valid"]
    assert sorted(bool(function.inputs[at].origin) for at in function.batch) == [False, True]
