"""Trains the architectures of test_architectures.py on six real workers, and compares them with eager PyTorch.

python -m tests.torch.on_workers [NAME ...]
"""

import json
import sys
import tempfile
from pathlib import Path

from jax.sharding import PartitionSpec as P
from safetensors.numpy import load_file

import meshcut.torch
from tests.torch.architectures import ARCHITECTURES
from tests.torch.eager_loop import eager, initial_state, relative_error

MESH, STEPS = {"data": 3, "model": 2}, 10


def build(mesh, name):
    it = ARCHITECTURES[name]
    rules = {"batch_rules": {"": P("data")}, "state_rules": {r"^params/.*weight$": P("model")}}
    return meshcut.torch.job(mesh, it.make, it.step, it.batch, **rules)


def worst_errors(name, folder):
    """Returns the largest relative error of any step's loss, and that of any tensor after the last step."""
    it, job = ARCHITECTURES[name], build(MESH, name)
    meshcut.train(job, steps=STEPS, run_dir=folder / "run")
    meshcut.export(folder / "run", folder / "state.safetensors")
    events = map(json.loads, (folder / "run" / "events.jsonl").read_text().splitlines())
    losses = {each["step"]: each["metrics"]["loss"] for each in events if each["event"] == "step"}
    got, want = (
        load_file(folder / "state.safetensors"),
        eager(it.make, it.step, it.batch, None, initial_state(job), STEPS),
    )
    of_losses = (relative_error(losses[n + 1], each["loss"]) for n, each in enumerate(want.metrics))
    return max(of_losses), max(relative_error(got[leaf], x) for leaf, x in want.tensors.items() if leaf in got)


if __name__ == "__main__":
    for name in sys.argv[1:] or ARCHITECTURES:
        with tempfile.TemporaryDirectory() as folder:
            loss, tensors = worst_errors(name, Path(folder))
        print(f"{name}: losses within {loss:.1e}, tensors within {tensors:.1e}", flush=True)
        assert max(loss, tensors) <= 1e-4
