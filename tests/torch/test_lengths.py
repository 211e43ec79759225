"""`lengths` pads a job's batches up, but only if that leaves its results as they are."""

import numpy as np
import pytest
import torch

import meshcut
import meshcut.torch
from meshcut.errors import BadInput
from meshcut.frontend.torch.batches.lengths import per_token
from tests.torch.eager_loop import initial_state
from tests.torch.test_new_shapes import assert_like_eager, bag, batch, llama, step


def test_padded_batches_give_the_results_of_the_eager_loop_without_padding():
    job = meshcut.torch.job({"data": 1}, llama, step, batch, lengths=[6, 3])
    assert [job.batch(number)["labels"].shape[1] for number in range(6)] == [6, 6, 8, 6, 6, 3]
    assert_like_eager(job, llama, step, batch, 6)


def stepping_on(loss_of, **metrics):
    def step(model, optimizer, batch):
        loss_of(model(batch["input_ids"]).square().sum(-1), batch["attention_mask"]).backward()
        optimizer.step()
        optimizer.zero_grad()
        return {name: metric(batch) for name, metric in metrics.items()}

    return step


def masked_mean(losses, mask):
    return (losses * mask).sum() / mask.sum()


def with_sgd():
    return (model := bag()[0]), torch.optim.SGD(model.parameters(), 1e-3)


@pytest.mark.parametrize(
    ("make", "step", "what"),
    [
        (bag, stepping_on(lambda x, mask: (x * mask).mean()), "the optimizer's state"),
        (bag, stepping_on(lambda x, mask: x[:, -1].mean()), "the optimizer's state"),
        (bag, stepping_on(lambda x, mask: masked_mean(x, mask) + 1e-3 * x.mean()), "the optimizer's state"),
        (with_sgd, stepping_on(lambda x, mask: x.mean()), "the state"),
        (bag, stepping_on(masked_mean, tokens=lambda batch: batch["labels"].numel()), 'the metric "tokens"'),
    ],
)
def test_a_step_that_sees_the_padding_is_refused(make, step, what):
    with pytest.raises(BadInput, match=f"Padding a batch changes {what} in the step"):
        initial_state(meshcut.torch.job({"data": 1}, make, step, batch, lengths=[8]))


def with_dropout(losses, mask):
    return masked_mean(torch.nn.functional.dropout(losses, 0.1), mask)


@pytest.mark.parametrize("make", [bag, with_sgd])
@pytest.mark.parametrize("loss_of", [with_dropout, lambda x, mask: masked_mean(x.view(3, -1).bfloat16(), mask)])
def test_dropout_narrow_floats_and_a_fixed_number_of_rows_are_accepted(make, loss_of):
    initial_state(meshcut.torch.job({"data": 1}, make, stepping_on(loss_of), batch, lengths=[8]))


def test_an_evaluation_that_sees_the_padding_is_refused():
    def evaluate(model, batch):
        return {"size": model(batch["input_ids"]).abs().mean()}

    options = {"evaluate": evaluate, "eval_batch": batch, "lengths": [8]}
    with pytest.raises(BadInput, match='changes the metric "size" in `evaluate`'):
        initial_state(meshcut.torch.job({"data": 1}, bag, stepping_on(masked_mean), batch, **options))


def test_only_the_leaves_beside_tokens_are_padded():
    tokens, other = np.zeros((2, 4), int), np.zeros((2, 5), int)
    padded = {"a/input_ids": tokens, "a/loss_mask": tokens * 1.0, "b_input_ids": other, "b_labels": other}
    others = {"a/labels": tokens * 1.0, "a/features": tokens, "b_mask": tokens, "labels": tokens}
    assert per_token(padded | others) == list(padded)


def test_mistakes_are_refused():
    with pytest.raises(BadInput, match="List numbers of tokens"):
        meshcut.torch.job({"data": 1}, llama, step, batch, lengths=128)
    with pytest.raises(BadInput, match="no matrix named input_ids"):
        initial_state(meshcut.torch.job({"data": 1}, bag, lambda *_: {}, lambda _: torch.ones(2), lengths=[8]))
