"""A PyTorch job is evaluated, prints, and has its NaN traced, through the real commands."""

import pytest

import meshcut
from tests.inspecting.support import TORCH_JOB, line_of
from tests.runtime.commands import Command, train

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.processes


def test_every_form_of_data_set_gives_eager_pytorchs_evaluation(tmp_path):
    from safetensors.torch import load_file

    from tests.inspecting import torch_job

    with train(tmp_path / "run", "--eval-every", 3, job=TORCH_JOB, mesh="data=2", steps=3) as run:
        evaluation = run.result()["evaluation"]
        texts = [f"loss {each['metrics']['loss']:.4f} on " for each in run.events("step")]
        labels = [str(torch_job.examples(6, number)[1].numpy()) for number in range(3)]
        assert [each["text"] for each in run.events("print")] == list(map(str.__add__, texts, labels))
    meshcut.export(tmp_path / "run", tmp_path / "model.safetensors", only="^params/", rename={"^params/": ""})
    model, (x, labels) = torch_job.make()[0].eval(), torch_job.examples(23, seed=100)
    model.load_state_dict(load_file(tmp_path / "model.safetensors"))
    for name in ("dataset", "loader", "tensors"):
        assert evaluation[f"{name}/loss"] == pytest.approx(
            torch.nn.functional.cross_entropy(model(x), labels).item(), 1e-5
        )
        assert evaluation[f"{name}/hits"] == (model(x).argmax(1) == labels).sum()
    assert meshcut.evaluate(TORCH_JOB, tmp_path / "run").metrics == evaluation


def test_a_nan_in_the_backward_pass_is_traced_to_its_line(tmp_path):
    with train(tmp_path, "--set", "plant=backward", job=TORCH_JOB, mesh="data=2", steps=9) as run:
        assert "Step 3 is committed" in run.refusal(exit_code=1)
    with Command("replay", TORCH_JOB, "--json", run_dir=tmp_path) as run:
        assert f"backward pass of torch_job.py:{line_of('backward', TORCH_JOB)}" in run.result(exit_code=1)["message"]
