"""A published model is loaded, trained and exported, wherever Transformers is installed."""

import os
import shutil
import subprocess
import sys

import pytest
import torch
import transformers

JOB = """
import torch, meshcut.torch
from transformers import AutoModelForCausalLM

def make():
    model = AutoModelForCausalLM.from_pretrained("base").train()
    return model, torch.optim.SGD(model.parameters(), lr=0.1)

def step(model, optimizer, ids):
    model(ids, labels=ids).loss.backward()
    optimizer.step()
    optimizer.zero_grad()
    return {}

def build(mesh):
    return meshcut.torch.job(mesh, make, step, lambda n: torch.arange(24).view(2, 12))
"""


@pytest.mark.processes
@pytest.mark.parametrize("family", ["llama", "mixtral"])
def test_transformers_may_run_from_a_checkout(tmp_path, family):
    sizes = {"vocab_size": 32, "hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1}
    config = transformers.AutoConfig.for_model(family, num_attention_heads=2, num_key_value_heads=2, **sizes)
    torch.manual_seed(0)
    model, project = transformers.AutoModelForCausalLM.from_config(config), tmp_path / "project"
    model.save_pretrained(project / "base")
    (project / "job.py").write_text(JOB)
    shutil.copytree(transformers.__path__[0], tmp_path / "src" / "transformers")
    for command in ("train job.py --mesh data=1 --steps 1 --run-dir ../run", "export ../run ../out --huggingface"):
        done = subprocess.run(
            [sys.executable, "-m", "meshcut.cli", *command.split()],
            cwd=project,
            env=os.environ | {"PYTHONPATH": str(tmp_path / "src")},
            capture_output=True,
            text=True,
        )
        assert done.returncode == 0, done.stderr

    ids = torch.arange(24).view(2, 12)
    model(ids, labels=ids).loss.backward()
    torch.optim.SGD(model.parameters(), lr=0.1).step()
    exported = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    torch.testing.assert_close(exported.state_dict(), model.state_dict())
