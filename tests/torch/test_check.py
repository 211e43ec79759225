"""`meshcut check` compares a PyTorch job with eager PyTorch, and so sees a wrong translation."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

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


def test_fused_experts_and_a_frozen_copy_start_from_the_published_weights(tmp_path):
    import copy

    from meshcut.torch import job
    from tests.torch.architectures import mixtral, text

    (published := mixtral()).save_pretrained(tmp_path)

    def make():
        policy = type(published).from_pretrained(tmp_path, num_hidden_layers=1)
        model = torch.nn.ModuleDict({"policy": policy, "reference": copy.deepcopy(policy).requires_grad_(False)})
        return model, torch.optim.SGD(policy.parameters(), 0.1)

    def step(model, optimizer, batch):
        losses = {name: each(**batch).loss for name, each in model.items()}
        losses["policy"].backward()
        optimizer.step()
        optimizer.zero_grad()
        return losses

    def require_published(model, optimizer, batch):
        """The eager side is given the mesh's state, so this sees what was loaded."""
        if (experts := model.reference.model.layers[0].mlp.experts.gate_up_proj).__class__ is torch.nn.Parameter:
            assert torch.equal(experts, published.model.layers[0].mlp.experts.gate_up_proj)
        return step(model, optimizer, batch)

    built = job({"data": 2}, make, require_published, text)
    result = meshcut.check(built, virtual=True, force_rewrites=False)
    assert result, result.failures
    assert any("weights" in each.stage and "gate_up_proj" in each.leaf for each in result.comparisons)
    exported = built.frontend.model_folder().weights["model.safetensors"].arrays.values()
    assert all(array.leaf.startswith("params/policy.") for array in exported)


def test_eager_pytorch_takes_eight_steps_of_its_own_from_the_raw_batches():
    """It has a fresh process, since PyTorch's build for GPUs cannot work in a fork once its autograd has run."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        pool.submit(check_eight_steps).result()


def check_eight_steps():
    import os

    from meshcut.torch import job
    from tests.torch.stateful_jobs import batch, make, step

    def looks(model, optimizer, given):
        """From batch 6 on, the batch tells which process has made it."""
        return step(model, optimizer, given[0]) | {"odd": given[1] % 2, "process": process[0]}

    process, own = [0], os.getpid()
    notes = lambda: process.insert(0, os.getpid()) or make()
    built = job({"data": 2}, notes, looks, lambda n: (batch(n), 1.0 + (n > 5 and os.getpid() != own)))
    failures = {(x.stage[:6], x.leaf) for x in meshcut.check(built, virtual=True, force_rewrites=False).failures}
    assert {stage for stage, leaf in failures if leaf == "metrics/odd"} == {"step 7", "step 8"}
    assert ("step 1", "metrics/process") in failures


def test_eager_pytorch_has_one_loop_for_all_shapes_and_evaluations():
    from meshcut.torch import job
    from tests.torch.stateful_jobs import batch, first_step_notes_its_size

    noisy = meshcut.Evaluation(lambda model, x: {"mean": model(x + torch.randn_like(x)).mean()}, batch(0), batch_size=5)
    built = job({"data": 2}, **first_step_notes_its_size(), evaluations={"noisy": noisy})
    result = meshcut.check(built, steps=2, virtual=True, force_rewrites=False)
    assert result, result.failures
    assert any(each.stage == "step 2 against eager PyTorch from batch 6" for each in result.comparisons)


def test_a_job_object_that_cannot_run_in_a_fork_is_checked_and_left_as_it_was():
    import jax

    from tests.torch.stateful_jobs import counting, net

    (progress, counts), outside = counting(), torch.nn.Sequential(net(), torch.nn.Dropout())
    make = lambda: (outside, torch.optim.SGD(outside.parameters(), 0.1))
    jax.numpy.sin(jax.numpy.ones(3)), jax.clear_caches()  # The compiler has threads, and the fork would need them.
    assert checked(make, counts, lambda n: jax.random.normal(jax.random.key(n), (8, 4)))
    assert progress == {"examples": 0} and torch.equal(outside[0].weight, net().weight)
