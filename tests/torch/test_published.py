"""A part of benchmarks/pytorch/sweep.py, and the mechanisms that published models need."""

import numpy as np
import pytest

import meshcut
from meshcut.commits import storage_of
from tests.support.needs import needs_etcd

torch = pytest.importorskip("torch")


@pytest.mark.parametrize(
    "name",
    [
        *(
            "Qwen3VLForConditionalGeneration/positions",
            "SmolVLMForConditionalGeneration/plain",
            "GptOssForCausalLM/packed",
        ),
        *(f"LlamaForCausalLM/{adapter}" for adapter in ("rslora", "prefix", "loha")),
    ],
)
def test_a_published_model_loads_trains_and_exports_as_in_eager(name):
    from benchmarks.pytorch.sweep import outcome

    _, result, details = outcome(name)
    assert result == "agrees", details


def test_a_model_that_computes_what_it_saves_is_trained_but_not_exported(tmp_path):
    from benchmarks.pytorch.sweep import Case

    import meshcut.torch
    from meshcut.commits import descriptions

    case = Case("LlamaForCausalLM/p-tuning", tmp_path, torch.float32)
    folder = meshcut.torch.job({"data": 1}, case.make, case.step, case.batch).frontend.model_folder()
    descriptions.keep(storage_of(tmp_path), folder)
    with pytest.raises(meshcut.BadInput, match=r"(?s)prompt_embeddings is computed.*--only"):
        descriptions.read(storage_of(tmp_path), descriptions.name_of(folder))


@needs_etcd
@pytest.mark.processes
def test_with_etcd_any_machine_can_read_what_an_export_needs(tmp_path):
    from meshcut.commits import descriptions
    from meshcut.job.model_folder import ModelFolder
    from tests.commits.etcd_cluster import TrialCluster

    with TrialCluster(tmp_path, size=1) as cluster:
        for seed in (0, 1, 0):
            folder = ModelFolder({}, {"tokenizer.json": np.random.default_rng(seed).bytes(3_000_000)})
            name = descriptions.name_of(folder)
            descriptions.keep(storage_of(tmp_path / "leader", cluster.settings(0)), folder)
            assert descriptions.read(storage_of(tmp_path / "other", cluster.settings(0)), name) == folder
        with pytest.raises(meshcut.BadInput, match="describes a Hugging Face model"):
            descriptions.read(storage_of(tmp_path / "other", cluster.settings(0, name="another")), name)


def job_with(loss, batch):
    def make():
        model = torch.nn.ModuleList(torch.nn.Linear(4, 4) for _ in range(2))
        return model, torch.optim.Adam(model.parameters(), 0.01)

    def step(model, optimizer, batch):
        optimizer.zero_grad()
        (value := loss(model, **batch)).backward()
        optimizer.step()
        return {"loss": value}

    return make, step, lambda n: {"x": np.random.default_rng(n).normal(size=(6, 4)).astype("f")} | batch(n)


def failed_checks(job, steps):
    import meshcut.torch
    from tests.torch.eager_loop import initial_state, translated

    job = meshcut.torch.job({"data": 1}, *job)
    state = translated(job, initial_state(job), steps).tensors
    return " ".join(name for name, leaf in state.items() if name.startswith("checks/") and np.isnan(leaf))


def written_in(path, expression):
    return eval(compile(f"lambda model, x, sizes: ({expression}).square().mean()", path, "eval"))


USES_OF_LAYOUT = [
    "model[0](x).split(sizes.tolist())[0]",
    "model[0](x)[: sizes[0]]",
    "model[0](x)[torch.arange(6) < sizes[0]].flip(0)",
    "model[0](x)[x[:, 0].argsort() < sizes[0]].flip(0)",
    "x.index_put((x[:, 0].argsort() < sizes[0],), model[0](x)[:2])",
    "model[0](x)[:2].repeat_interleave(sizes, 0)",
    "model[0](x) if sizes.max() > 3 else model[1](x)",
]


@pytest.mark.parametrize("expression", USES_OF_LAYOUT)
def test_only_a_library_may_rely_on_the_layout_and_a_batch_that_breaks_it_fails(expression):
    from tests.torch.eager_loop import assert_matches_eager

    changing_at = lambda step: lambda n: {"sizes": np.array([2, 4] if n < step else [3, 3])}
    library = written_in("/opt/site-packages/library/model.py", expression)
    assert_matches_eager(*(job := job_with(library, changing_at(20))))
    assert not failed_checks(job, 20) and "one layout" in failed_checks(job, 21)
    with pytest.raises(meshcut.BadInput, match="what all batches have in common"):
        failed_checks(job_with(library, changing_at(5)), 1)
    with pytest.raises(meshcut.BadInput, match=r"(?s)/home/me/model.py:1.*torch.where"):
        failed_checks(job_with(written_in("/home/me/model.py", expression), changing_at(20)), 1)


def test_torch_check_is_tested_as_the_step_runs():
    def loss(model, x, count):
        torch._check_tensor_all(count < 3)
        return model[0](x).sum()

    job = job_with(loss, lambda n: {"count": np.array([0, n])})
    assert not failed_checks(job, 3) and "torch._check" in failed_checks(job, 4)


def test_the_other_branch_of_cond_leaves_no_nan_and_no_error():
    from tests.torch.eager_loop import assert_matches_eager

    def loss(model, x, sign):
        y, scale = model[0](x).exp() * sign, model[1].bias.exp() * sign
        positive = lambda y: y.sqrt() + scale.sqrt() + y[(1 - sign.long()[None]) * 50]
        return torch.cond(y.sum() > 0, positive, lambda y: model[1](y), (y,)).square().mean()

    job = job_with(loss, lambda n: {"sign": np.array((-1) ** n, "f")})
    assert_matches_eager(*job)
    assert not failed_checks(job, 4)


def test_a_nested_branch_with_a_custom_function_leaves_no_nan():
    from tests.torch.eager_loop import assert_matches_eager

    class Root(torch.autograd.Function):
        @staticmethod
        def forward(context, x):
            context.save_for_backward(root := x.sqrt())
            return root

        @staticmethod
        def backward(context, gradient):
            return gradient / (2 * context.saved_tensors[0])

    def loss(model, x, sign):
        y = model[0](x).exp() * sign
        inner = lambda: torch.cond(sign != 0, lambda: Root.apply(y), lambda: model[1](y))
        return torch.cond(sign > 0, inner, lambda: model[1](y)).square().mean()

    assert_matches_eager(*job_with(loss, lambda n: {"sign": np.array((-1) ** (n + 1), "f")}))


def test_a_branch_of_cond_sees_the_gradients():
    from tests.torch.eager_loop import assert_matches_eager

    def step(model, optimizer, batch):
        optimizer.zero_grad()
        (loss := model[1](model[0](batch["x"])).square().mean()).backward()
        squares = lambda: sum((p.grad.square().sum() for p in model.parameters() if p.grad is not None), 0 * loss)
        total = torch.cond(loss > 0, squares, lambda: 0 * loss)
        optimizer.step()
        return {"squares": total}

    make, _, batch = job_with(None, lambda n: {})
    assert_matches_eager(make, step, batch)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The layout of the first eight batches is compiled in.")
def test_a_ninth_batch_may_have_another_layout():
    library = written_in("/opt/site-packages/library/model.py", USES_OF_LAYOUT[0])
    assert not failed_checks(job_with(library, lambda n: {"sizes": np.array([2, 4] if n < 8 else [3, 3])}), 9)
