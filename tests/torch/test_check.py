"""`meshcut check` compares a PyTorch job with eager PyTorch, and so sees a wrong translation."""

import pytest

import meshcut

torch = pytest.importorskip("torch")


def checked(make, step, batch, schedule=None, **options):
    from meshcut.torch import job

    built = job({"data": 3}, make, step, batch, schedule, **options)
    return meshcut.check(built, steps=3, virtual=True, force_rewrites=False)


def test_dropout_has_the_same_masks_in_eager_pytorch():
    from tests.torch.test_training import SCHEDULES, batch, making, step

    def model():
        layer = torch.nn.TransformerEncoderLayer(6, 2, 8, dropout=0.3)
        return torch.nn.Sequential(torch.nn.Linear(5, 6), torch.nn.Dropout(0.5), layer, torch.nn.Linear(6, 3))

    evaluation = {"evaluate": lambda model, batch: {"mean": model(batch["x"]).mean()}, "eval_batch": batch}
    make = making(lambda parameters: torch.optim.SGD(parameters, 0.1, momentum=0.9), model)
    result = checked(make, step, batch, SCHEDULES["one cycle"], **evaluation)
    assert result, result.failures
    compared = {(each.stage, each.leaf) for each in result.comparisons}
    assert ("step 3 against eager PyTorch", "optimizer/0.weight/momentum_buffer") in compared
    assert ("evaluate against eager PyTorch", "metrics/mean") in compared


def test_a_wrong_translation_fails_only_against_eager_pytorch():
    from meshcut.torch import translation
    from tests.torch.test_training import batch, making, step

    @torch.library.custom_op("test_check::twice", mutates_args=())
    def twice(x: torch.Tensor) -> torch.Tensor:
        return 2 * x

    twice.register_fake(torch.empty_like)
    translation(twice)(lambda x: 2.1 * x)
    result = checked(
        making(), lambda model, optimizer, data: step(model, optimizer, data | {"x": twice(data["x"])}), batch
    )
    assert result.failures and all("eager PyTorch" in each.stage for each in result.failures)
