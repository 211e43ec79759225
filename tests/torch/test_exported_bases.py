"""An adapter is exported without its base only if the base that it names has the run's values."""

import json
import os
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file

torch = pytest.importorskip("torch")
import meshcut.torch  # noqa: E402
from meshcut.errors import BadInput  # noqa: E402
from meshcut.weights.old_adapters import find_change_of_base  # noqa: E402
from tests.torch.test_whole_exports import bert  # noqa: E402

pytestmark = pytest.mark.processes


@pytest.fixture(autouse=True)
def bases(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("published", "sft"):
        bert().save_pretrained(name)


def job_on(base, momentum=0.0, reference=None):
    import peft
    from transformers import BertModel

    def make():
        parts = {"policy": peft.get_peft_model(BertModel.from_pretrained(base), peft.LoraConfig(r=2))}
        parts |= {"reference": BertModel.from_pretrained(reference).requires_grad_(False)} if reference else {}
        model = torch.nn.ModuleDict(parts)
        return model, torch.optim.SGD([each for each in model.parameters() if each.requires_grad], 0.1, momentum)

    def step(model, optimizer, x):
        sum(each(inputs_embeds=x).pooler_output.mean() for each in model.values()).backward()
        optimizer.step()
        optimizer.zero_grad()
        return {}

    return meshcut.torch.job({"data": 1}, make, step, lambda _: torch.ones(2, 3, 8))


def exports_its_base(run_dir):
    """Checks that PEFT loads the commit's weights from the export, and returns whether that has a base."""
    import peft
    from transformers import BertModel

    meshcut.export(run_dir, out := Path(f"{run_dir}.exported"), huggingface=True)
    meshcut.export(run_dir, "state.safetensors")
    state, base = load_file("state.safetensors"), json.loads((out / "adapter_config.json").read_text())
    model = peft.PeftModel.from_pretrained(BertModel.from_pretrained(base["base_model_name_or_path"]), out)
    for name, weight in model.named_parameters():
        assert np.array_equal(weight.detach(), state[f"params/policy.{name}"]), name
    return (out / "base").is_dir()


def test_an_adapter_gets_its_base_if_that_came_from_the_folder_of_its_reference():
    rename = [r"(query|value)\.=\1.base_layer.", "^=policy.base_model.model."]
    meshcut.train(job_on("published", reference="sft"), steps=1, run_dir="run", init_from="params=sft", rename=rename)
    assert exports_its_base("run")


@pytest.mark.parametrize("steps", [2, 3])
def test_an_adapter_gets_its_base_once_that_has_other_values_at_a_resume(steps):
    meshcut.train(job := job_on("sft"), steps=1, run_dir="run")
    os.utime("sft/model.safetensors")
    meshcut.train(job, steps=2, run_dir="run")
    assert not exports_its_base("run")
    bert().save_pretrained("sft")
    meshcut.train(job_on("sft"), steps=steps, run_dir="run")
    assert exports_its_base("run")


def test_an_adapter_is_not_exported_onto_a_base_that_has_been_replaced():
    from transformers import BertModel

    meshcut.train(job_on("sft"), steps=1, run_dir="run")
    BertModel.from_pretrained("sft").save_pretrained("again", max_shard_size=2000)
    os.rename("sft", "first"), os.rename("again", "sft")
    assert not exports_its_base("run")
    config = json.loads((path := Path("sft/config.json")).read_text())
    path.write_text(json.dumps(config | {"hidden_act": "relu"}))
    with pytest.raises(BadInput, match="no longer the base"):
        exports_its_base("run")
    shutil.rmtree("sft"), os.rename("published", "sft")
    with pytest.raises(BadInput, match="no longer the base"):
        exports_its_base("run")


def test_an_export_says_that_it_cannot_check_a_base_that_this_machine_lacks():
    meshcut.train(job_on("sft"), steps=1, run_dir="run")
    os.rename("sft", "elsewhere")
    with pytest.warns(UserWarning, match="sft, which this machine does not have"):
        meshcut.export("run", "out", huggingface=True)


def test_an_adapter_gets_its_base_if_a_fork_with_other_leaves_names_another():
    meshcut.train(job_on("published", momentum=0.9), steps=1, run_dir="run")
    change = {"allow_changes": ["state"], "drop_leaves": "^optimizer"}
    for base in "published", "sft":
        meshcut.train(job_on(base), steps=1, run_dir=f"on-{base}", fork_from="run", **change)
        assert exports_its_base(f"on-{base}") == (base == "sft")


def unpack_a_released_run():
    """1bebcaf0 has trained LoRA together with the base's LayerNorms."""
    with tarfile.open(Path(__file__).parents[1] / "runtime/old_runs/1bebcaf0-adapter.tar.xz") as archive:
        archive.extractall(filter="data")


def test_a_released_runs_adapter_is_not_exported_without_the_base_weights_that_it_trained():
    unpack_a_released_run()
    with pytest.raises(BadInput, match=r"has changed params/\S+LayerNorm.*--fork-from"):
        meshcut.export("run", "out", huggingface=True)


def test_a_released_runs_trained_base_with_no_checksums_is_not_left_out(monkeypatch):
    """The same run, with the record that a base in pytorch_model.bin gives."""

    def unrecorded(reader, run, folder):
        return find_change_of_base(reader, replace(run, invocation=replace(run.invocation, weights=None)), folder)

    monkeypatch.setattr("meshcut.api.exporting.find_change_of_base", unrecorded)
    unpack_a_released_run()
    with pytest.raises(BadInput, match=r"no checksum shows that params/.*--fork-from"):
        meshcut.export("run", "out", huggingface=True)
