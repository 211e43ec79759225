"""A PyTorch job whose batch size grows, with a schedule of learning rates too."""

import torch

import meshcut.torch


def build(mesh):
    def make():
        model = torch.nn.Linear(3, 1)
        return model, torch.optim.AdamW(model.parameters(), 0.01)

    def step(model, optimizer, batch):
        optimizer.zero_grad()
        loss = (model(batch["x"]).view(len(batch["x"])) - 1).square().mean()
        loss.backward()
        optimizer.step()
        return {"loss": loss, "first": batch["number"].min(), "last": batch["number"].max()}

    def schedule(optimizer):
        return torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)

    examples = [{"x": torch.full((3,), number / 100), "number": number} for number in range(100)]
    return meshcut.torch.job(mesh, make, step, examples, schedule, batch_size={0: 2, 2: 6})
