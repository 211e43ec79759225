"""Tests that tables with `sparse=True` train as in eager PyTorch, or are refused."""

from functools import partial

import pytest
import torch
from torch import nn

from meshcut.errors import BadInput
from tests.torch.ops.support import assert_same, replayed
from tests.torch.ops.test_interpreter import filled

IDS = torch.tensor([[3, 3, 0], [7, 1, 3], [0, 0, 0], [49, 7, 2]])
TABLES = {
    "Embedding": partial(nn.Embedding, 50, 4, padding_idx=0, sparse=True),
    "EmbeddingBag": partial(nn.EmbeddingBag, 50, 4, sparse=True),
}
OPTIMIZERS = {
    "SGD": partial(torch.optim.SGD, lr=0.1),
    "momentum": partial(torch.optim.SGD, lr=0.1, momentum=0.9),
    "Adagrad": partial(torch.optim.Adagrad, lr=0.1, lr_decay=0.1, maximize=True),
    "Adagrad with no floor": partial(torch.optim.Adagrad, lr=0.1, eps=0),
}


def trained(table, optimizer, ids):
    optimizer = optimizer(filled(table).parameters())
    for shift in (0, 1, 1):
        table(ids.roll(shift, 0)[:2]).sin().sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    return table.weight


@pytest.mark.parametrize("optimizer", OPTIMIZERS)
@pytest.mark.parametrize("table", TABLES)
def test_training_is_as_in_eager(table, optimizer):
    assert_same(lambda ids: trained(TABLES[table](), OPTIMIZERS[optimizer], ids), IDS)


class Asking(torch.optim.SGD):
    def step(self):
        if not self.param_groups[0]["params"][0].grad.is_sparse:
            super().step()


@pytest.mark.parametrize("optimizer", [torch.optim.SparseAdam, Asking])
def test_code_that_treats_a_sparse_gradient_otherwise_is_refused(optimizer):
    with pytest.raises(BadInput, match=r"(?s)keeps it dense.*SGD or Adagrad"):
        replayed(lambda ids: trained(TABLES["Embedding"](), optimizer, ids), IDS)
