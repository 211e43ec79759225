"""The true step's per-device program leaves Meshcut as portable StableHLO."""

import re

import pytest

import meshcut


@pytest.mark.parametrize("platform", ["tpu", "cuda"])
def test_the_full_decoder_exports_with_its_collectives_and_nothing_of_ours(platform):
    plan = meshcut.plan("examples/decoder.py", {"data": 64, "model": 8}, settings={"size": "full"})
    text = plan.stablehlo(platform)
    assert "mhlo.num_partitions = 512" in text and "manual_computation" in text
    assert "stablehlo.all_gather" in text and "stablehlo.reduce_scatter" in text
    assert not re.search(r"custom_call @meshcut", text)
    assert plan.peak_bytes <= 32e9 and plan.sent_bytes < 137.1e9  # The plan of docs/internals/hand-plans.md.
