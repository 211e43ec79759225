"""`meshcut.open` on a PyTorch job: functions take the model, and a loop computes what eager PyTorch does."""

from types import SimpleNamespace

import pytest
import torch
from jax.sharding import PartitionSpec as P
from torch import nn

import meshcut.torch
from tests.torch.test_python_state import built, caller

pytestmark = pytest.mark.processes


def make():
    model = nn.Sequential(nn.Embedding(11, 8), nn.Linear(8, 11))
    return model, torch.optim.SGD(model.parameters(), lr=0.5, momentum=0.9)


def schedule(optimizer):
    return torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)


def step(model, optimizer, tokens):
    loss = nn.functional.cross_entropy(model(tokens[:, :-1]).flatten(0, 1), tokens[:, 1:].flatten())
    optimizer.zero_grad()
    loss.backward()
    optimizer.step()
    return {"loss": loss}


def greedy(model, tokens, *, offset):
    for _ in range(3):
        tokens = torch.cat([tokens, (model(tokens[:, -1:]).argmax(-1) + offset) % 11], 1)
    return {"tokens": tokens, "more": (tokens.sum() << 40, model(tokens).mean().item(), None)}


def draw(model):
    return torch.multinomial(model[1].bias.softmax(0), 64, replacement=True)


def test_a_loop_that_samples_and_trains_equals_eager_pytorchs(tmp_path):
    first = torch.zeros(5, 4, dtype=torch.int64)
    job = meshcut.torch.job({"data": 2}, make, step, lambda _: first, schedule, batch_rules={"": P("data")})
    model, optimizer = make()
    scheduler, prompts = schedule(optimizer), torch.arange(5)[:, None]
    with meshcut.open(job, run_dir=tmp_path) as run:
        model.load_state_dict(run.call(lambda model: dict(model.named_parameters())))
        for number in range(3):
            got, wanted = run.call(greedy, prompts, offset=number), greedy(model, prompts, offset=number)
            torch.testing.assert_close(got, wanted, rtol=1e-4, atol=1e-6)
            assert got["more"][0] == wanted["more"][0]
            loss = step(model, optimizer, wanted["tokens"])["loss"].item()
            scheduler.step()
            assert run.step(got["tokens"])["loss"] == pytest.approx(loss, 1e-4)
        assert not torch.equal(run.call(draw), run.call(draw))
        with pytest.raises(meshcut.BadInput, match="would fail"):
            run.call(greedy, prompts + 20, offset=0)
        assert run.step()["loss"] == pytest.approx(step(model, optimizer, first)["loss"].item(), 1e-4)


def small_job():
    return meshcut.torch.job({"data": 1}, make, step, lambda _: torch.zeros(5, 4, dtype=torch.int64))


def test_a_resumed_loop_draws_the_same_although_it_skips_an_evaluation(tmp_path):
    with meshcut.open(small_job(), run_dir=tmp_path) as run:
        run.call(draw)
        run.step()
        run.call(lambda model: model[1].bias.sum())
        wanted = run.call(draw)
    with meshcut.open(small_job(), run_dir=tmp_path) as run:
        assert torch.equal(run.call(draw), wanted)


def cooled(logits, settings):
    return logits / settings.temperature


class Trainer:
    def __init__(self):
        self.settings, self.teacher, self.losses = SimpleNamespace(temperature=1.0), nn.Linear(11, 2), []

    @torch.no_grad()
    def judge(self, model):
        print("recording")
        return cooled(self.teacher(torch.ones_like(model[1].bias)), self.settings)


def test_a_function_sees_the_present_values_of_what_it_closes_over(tmp_path, capsys):
    trainer, (model, _) = Trainer(), make()
    with meshcut.open(small_job(), run_dir=tmp_path) as run:
        trainer.losses.append(run.call(trainer.judge))
        for _ in range(2):  # The first time, it is recorded again to see that it does not read the list.
            capsys.readouterr()
            trainer.losses.append(run.call(trainer.judge))
        assert torch.equal(trainer.losses[2], trainer.losses[0]) and "recording" not in capsys.readouterr().out
        trainer.settings.temperature = 0.5
        torch.testing.assert_close(run.call(trainer.judge), 2 * trainer.losses[0])
        trainer.teacher.weight.data += 1
        torch.testing.assert_close(run.call(trainer.judge), trainer.judge(model))


def test_a_change_to_a_tensor_of_any_layout_is_noticed():
    for tensor in torch.ones(()), torch.ones(4, 3, dtype=torch.bfloat16).T, torch.ones(6)[::2], torch.ones(2).numpy():
        call, total = caller(built())[0], lambda _, tensor=tensor: torch.as_tensor(tensor).sum()
        before = call(total)
        (tensor.data if torch.is_tensor(tensor) else tensor).__iadd__(1)
        assert call(total) == 2 * before


def test_the_weights_are_those_of_the_exported_folder(tmp_path):
    from safetensors.torch import load_file
    from transformers import AutoModelForCausalLM, MixtralConfig

    sizes = {"hidden_size": 16, "intermediate_size": 8, "num_attention_heads": 2, "num_key_value_heads": 1}
    config = MixtralConfig(vocab_size=11, num_hidden_layers=1, num_local_experts=2, **sizes)

    def make():
        model = AutoModelForCausalLM.from_config(config)
        return model, torch.optim.SGD(model.parameters(), lr=0.5)

    def step(model, optimizer, tokens):
        model(tokens, labels=tokens).loss.backward()
        optimizer.step()
        optimizer.zero_grad()

    job = meshcut.torch.job({"data": 2}, make, step, lambda _: torch.arange(8).reshape(2, 4))
    with meshcut.open(job, run_dir=tmp_path / "run") as run:
        run.step()
        got = dict(run.weights(torch.bfloat16))
    meshcut.export(tmp_path / "run", tmp_path / "out", huggingface=True, dtype="bfloat16")
    torch.testing.assert_close(got, load_file(next((tmp_path / "out").glob("*.safetensors"))), rtol=0, atol=0)


def test_a_recording_outlasts_the_first_step_and_another_layout_gets_its_own(tmp_path, capsys, monkeypatch):
    import transformers

    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2, "initializer_range": 0.3}
    eager = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=32, num_hidden_layers=1, **sizes)).eval()
    eager.save_pretrained(base := tmp_path / "base")

    def make():
        model = transformers.LlamaForCausalLM.from_pretrained(base)
        return model, torch.optim.SGD(model.parameters(), 0.0)

    def step(model, optimizer, ids):
        model(ids, labels=ids).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        return {}

    def sample(model, ids, mask):
        print("recorded")
        return model.generate(ids, attention_mask=mask, max_new_tokens=2, eos_token_id=None, pad_token_id=0)

    monkeypatch.setattr("meshcut.frontend.torch.tracing.generation._NEEDLESS_TESTS", ())  # It now looks at the mask.
    job, is_recorded = meshcut.torch.job({"data": 1}, make, step, lambda _: torch.ones(2, 4, dtype=torch.long)), []
    with meshcut.open(job, run_dir=tmp_path / "run") as run:
        for padding in (2, 1, 3, 0, 2):
            mask = (torch.arange(12).view(2, 6) >= padding).long()
            ids = torch.arange(3, 15).view(2, 6) * mask
            capsys.readouterr()
            got = run.call(sample, ids, mask)
            is_recorded.append("recorded" in capsys.readouterr().out)
            assert torch.equal(got, sample(eager, ids, mask))
            run.step()
    assert is_recorded == [True, False, False, True, False]


def test_a_call_sees_what_the_scheduler_has_set_after_the_latest_step(tmp_path):
    def annealing(optimizer):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda n: setattr(now, "temperature", 0.5**n) or 1)

    now, tokens = SimpleNamespace(temperature=1.0), torch.zeros(5, 4, dtype=torch.int64)
    for taken in (0, 2):
        job = meshcut.torch.job({"data": 1}, make, step, lambda _: tokens, annealing)
        with meshcut.open(job, run_dir=tmp_path) as run:
            for steps in (taken, taken + 1):
                assert run.call(lambda _: torch.ones(()) * now.temperature) == 0.5**steps
                run.step()
