"""Checks the plans that pipeline stages get for the main model."""

import meshcut

JOB = "examples/decoder.py"
MESH = {"data": 64, "model": 8}


def test_the_full_model_in_eight_stages_fits_and_sends_a_third_as_much():
    """On fast links the search would give the room to activations, and gather the weights again, which is faster."""
    plan = meshcut.plan(JOB, MESH, settings={"size": "full"}, stages=8, as_written=True)
    assert plan.peak_bytes <= 32e9 and plan.sent_bytes <= 23e9
    assert "8-way pipeline parallelism" in plan.parallelism[0]


def test_the_deep_model_gets_stages_unasked_and_keeps_its_weights_off_the_links():
    plan = meshcut.plan(JOB, MESH, settings={"size": "deep"}, workers_per_machine=8)
    assert "pipeline the layers" in plan.compiled.bundle.rewrites[-1]
    assert plan.peak_bytes <= 64 << 20 and plan.machine_sent_bytes <= 80e6
    assert plan.compiled.bundle.slot_bytes, "The cap must leave room for the slots that make a crash cheap."
