"""An optimizer's update that is copied from parameter to parameter is the one that would have been recorded."""

import contextlib
from functools import partial

import pytest
import torch
from torch import nn, optim

import meshcut.torch
from meshcut.errors import BadInput
from meshcut.frontend.torch.recording import recorder
from meshcut.frontend.torch.tracing import updates
from meshcut.frontend.trace import import_job


def job_with(optimizer, step, schedule=None):
    def make():
        model = nn.Sequential(*[nn.Linear(4, 4) for _ in range(5)])
        model[3].weight.data = model[3].weight.data.T
        return model, optimizer(model.parameters())

    return meshcut.torch.job({"data": 1}, make, step, lambda _: torch.ones(2, 4), schedule)


def step(model, optimizer, batch):
    model(batch).square().mean().backward()
    nn.utils.clip_grad_norm_(model[1:].parameters(), 1)
    optimizer.step()
    optimizer.zero_grad()
    return {}


@pytest.mark.parametrize(
    ("optimizer", "schedule"),
    [
        (optim.AdamW, partial(optim.lr_scheduler.ExponentialLR, gamma=0.9)),
        (partial(optim.SGD, lr=0.1, momentum=0.9, weight_decay=0.1), None),
        (optim.NAdam, None),
    ],
)
def test_the_program_is_the_same(optimizer, schedule, monkeypatch):
    def digest():
        return import_job(job_with(optimizer, step, schedule), False, "cpu", ())["step"].fingerprint.digest

    copied = digest()
    monkeypatch.setattr(updates, "_leave", None)
    with pytest.raises(BadInput, match="not callable"):
        digest()
    monkeypatch.setattr(recorder, "updating_by", lambda *_: contextlib.nullcontext())
    assert digest() == copied


def test_autograd_still_notices_that_a_saved_weight_has_been_updated():
    def late_backward(model, optimizer, batch):
        late = model[4](batch.requires_grad_()).sum()
        step(model, optimizer, batch.detach())
        late.backward()
        return {}

    with pytest.raises(BadInput, match="modified by an inplace operation"):
        job_with(optim.Adam, late_backward).frontend.prepare_batches()
