"""Two layers in torchao's float8, to compare with eager PyTorch. It needs `meshcut[dev-float8]`.

meshcut check benchmarks/large/small_torchao.py --set recipe=rowwise --mesh data=2
"""

import numpy as np
import torch
from torchao.float8 import Float8LinearConfig, convert_to_float8_training

import meshcut.torch


def step(model, optimizer, x):
    (loss := model(x).float().square().mean()).backward()
    optimizer.step()
    optimizer.zero_grad()
    return {"loss": loss}


def build(mesh, recipe="tensorwise"):
    def make():
        model = torch.nn.Sequential(torch.nn.Linear(32, 64, bias=False), torch.nn.SiLU(), torch.nn.Linear(64, 32))
        convert_to_float8_training(model, config=Float8LinearConfig.from_recipe_name(recipe))
        return model, torch.optim.SGD(model.parameters(), 0.1)

    return meshcut.torch.job(mesh, make, step, lambda n: np.random.default_rng(n).random((32, 32), np.float32))
