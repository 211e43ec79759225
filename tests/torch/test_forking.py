"""A PyTorch run's fork keeps its optimizer and its schedule, and can gain a published model."""

import numpy as np
import pytest
from safetensors.numpy import load_file

import meshcut

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.processes


def job_of(weights, names):
    import safetensors.torch

    import meshcut.torch

    def make():
        models = torch.nn.ModuleDict({name: torch.nn.Linear(4, 4) for name in names})
        for model in models.values():
            model.load_state_dict(safetensors.torch.load_file(weights))
        return models, torch.optim.AdamW(models["student"].parameters(), 0.1)

    def step(models, optimizer, x):
        optimizer.zero_grad()
        with torch.no_grad():
            target = models[names[-1]](x) / 2
        (loss := (models["student"](x) - target).square().mean()).backward()
        optimizer.step()
        return {"loss": loss}

    batch = lambda n: np.random.default_rng(n).standard_normal((6, 4), np.float32)
    schedule = lambda optimizer: torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    return meshcut.torch.job({"data": 2}, make, step, batch, schedule)


def test_a_fork_ends_as_its_parent_does_and_a_new_teacher_has_its_own_weights(tmp_path):
    import safetensors.torch

    safetensors.torch.save_file(torch.nn.Linear(4, 4).state_dict(), weights := tmp_path / "weights.safetensors")
    alone, origin = job_of(weights, ["student"]), f"{tmp_path}/parent@2"
    parent = meshcut.train(alone, steps=4, run_dir=tmp_path / "parent", commit_every=2)
    assert meshcut.train(alone, steps=4, run_dir=tmp_path / "a", fork_from=origin).state_digest == parent.state_digest

    taught = job_of(weights, ["student", "teacher"])
    meshcut.train(taught, steps=2, run_dir=tmp_path / "b", fork_from=origin, allow_changes={"state"})
    for name in "parent", "b":
        meshcut.export(tmp_path / name, tmp_path / f"{name}.safetensors", 2)
    teacher = {f"params/teacher.{name}": array for name, array in load_file(weights).items()}
    np.testing.assert_equal(load_file(tmp_path / "b.safetensors"), load_file(tmp_path / "parent.safetensors") | teacher)
