"""A job that is made of a trainer gives what the trainer's own `train` does, or is refused by name."""

import dataclasses
import json
import os
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import jax
import numpy as np
import pytest

torch = pytest.importorskip("torch")
import datasets  # noqa: E402
import peft  # noqa: E402
import transformers as hf  # noqa: E402
from safetensors.numpy import load_file  # noqa: E402

import meshcut.torch  # noqa: E402
from meshcut import BadInput  # noqa: E402
from meshcut.data.cursor import Form, Place  # noqa: E402
from meshcut.data.reader import carried_over  # noqa: E402
from meshcut.data.reading import feed_of  # noqa: E402
from meshcut.job import named_leaves  # noqa: E402
from meshcut.metrics.combining import Totals  # noqa: E402
from tests.data import clients  # noqa: E402
from tests.torch import drawn_trainers, trainers  # noqa: E402
from tests.torch.drawn_exports import offline_in  # noqa: E402
from tests.torch.eager_loop import initial_state, relative_error, translated  # noqa: E402
from tests.torch.trainers import classifier, dpo, plain, sft  # noqa: E402


@pytest.fixture(autouse=True)
def published(tmp_path):
    with offline_in(tmp_path):
        trainers.publish()
        yield


class Annealing(hf.Trainer):
    def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
        loss, outputs = super().compute_loss(model, inputs, True, num_items_in_batch)
        loss = loss + min(self.state.global_step / 3, 1.0) * outputs.logits.square().mean() / len(self.train_dataset)
        loss = loss * (1 + self.accelerator.sync_gradients)
        return (loss, outputs) if return_outputs else loss


class Curriculum:
    """It counts its own epochs."""

    epoch = 0

    def __len__(self):
        return 7

    def __iter__(self):
        self.epoch += 1
        return iter(range(self.epoch, self.epoch + 7))


class WithCurriculum(hf.Trainer):
    def _get_train_sampler(self, *_):
        return Curriculum()


def padded_to_the_longest(side="left", attention="sdpa", steps=4):
    trainer = plain(kind=WithCurriculum, max_steps=steps)
    trainer.model.set_attn_implementation(attention)
    trainer.data_collator.padding, trainer.processing_class.padding_side = True, side
    return trainer


TRAINERS = {
    "rows padded on the left": padded_to_the_longest,
    "queries that see no key": partial(padded_to_the_longest, attention="eager", steps=2),
    "subclass": partial(
        plain, kind=Annealing, rows=9, optim="sgd", lr_scheduler_type="cosine", label_smoothing_factor=0.1
    ),
    "classifier": partial(classifier, gradient_accumulation_steps=1, max_steps=-1, num_train_epochs=1.5, seed=3),
    "sft": sft,
    "packed": partial(sft, adapter=True, packing=True, rows=40, max_length=32, pad_to_multiple_of=32),
    "dpo": dpo,
    "adapted dpo": partial(dpo, adapter=True, loss_type=["sigmoid", "sft"]),
}


@pytest.mark.parametrize("name", TRAINERS)
def test_a_run_matches_the_trainers_own(name):
    trainer = TRAINERS[name]()
    assert_matches(meshcut.torch.from_trainer({"data": 1}, trainer), trainer)


def assert_matches(job, trainer):
    got = translated(job, initial_state(job), job.run_options["steps"])
    assert not job.frontend.model_folder().refusal
    results = evaluated(job, got.tensors)
    trainer.train()
    for ours, theirs in zip(got.metrics, trainer.state.log_history[:-1], strict=True):
        assert ours.keys() == theirs.keys() - {"step"}
        for metric in ours.keys() - {"rewards/accuracies"}:  # The first step's are ties.
            assert ours[metric] == pytest.approx(theirs[metric], rel=1e-3, abs=1e-5), metric
    prefix = "params/model." if getattr(trainer, "ref_model", None) else "params/"
    for leaf, tensor in trainer.model.named_parameters():
        assert relative_error(got.tensors[prefix + leaf], tensor.detach()) < 1e-3, leaf
    wanted = trainer.evaluate()
    for metric, ours in results.items():
        assert ours == pytest.approx(wanted[f"eval_{metric}"], rel=1e-3, abs=1e-5), metric


class Remote(torch.utils.data.Dataset):
    """Asks a server for the number of each example, and counts its own requests."""

    def __init__(self, rows, ask):
        self.rows, self.ask, self.requests = rows, ask, 0

    def __len__(self):
        return len(self.rows)

    def __getitem__(self, index):
        self.requests += 1
        return self.rows[self.ask(index)]


IS_REFUSED = pytest.mark.xfail(strict=True, raises=BadInput, reason="A fork lacks the job's threads.")
CLIENTS = [clients.http_connection, clients.plain_socket, clients.thread_pool]


@pytest.mark.parametrize("client", [*CLIENTS, pytest.param(clients.own_thread, marks=IS_REFUSED)])
def test_its_data_may_use_a_client_that_the_job_has_opened(client):
    with client() as ask:
        trainer = plain(max_steps=3)
        trainer.train_dataset, trainer.eval_dataset = (
            Remote(x, ask) for x in (trainer.train_dataset, trainer.eval_dataset)
        )
        assert_matches(meshcut.torch.from_trainer({"data": 1}, trainer), trainer)


def test_a_function_makes_a_trainer_whose_weights_are_never_in_memory():
    job, trainer = meshcut.torch.from_trainer({"data": 1}, partial(sft, max_steps=3)), sft(max_steps=3)
    got = translated(job, initial_state(job), 3)
    trainer.train()
    assert relative_error(got.tensors["params/model.norm.weight"], trainer.model.model.norm.weight.detach()) < 1e-4


def test_only_the_weights_that_are_as_published_are_read_from_their_files():
    trainer, read = plain(max_steps=1, gradient_accumulation_steps=1), []
    trainer.model.model.norm.weight.data[3] = 5
    job = meshcut.torch.from_trainer({"data": 1}, trainer)
    state = job.frontend.init_reading(
        jax.random.key(0), lambda path, name, like: read.append(name) or np.zeros(like.shape)
    )
    assert len(read) == len([*trainer.model.parameters()]) - 1 and state["params/model.norm.weight"][3] == 5


@pytest.mark.parametrize("options", [{}, {"dataloader_drop_last": True}, {"dataloader_num_workers": 2}])
def test_a_stream_is_read_in_the_trainers_order(options):
    trainer = plain(rows=10 if "dataloader_num_workers" in options else 7, **options)
    trainer.train_dataset = trainer.train_dataset.to_iterable_dataset(2).shuffle(seed=1, buffer_size=3)
    job = meshcut.torch.from_trainer({"data": 1}, trainer)
    got = translated(job, initial_state(job), 5)
    trainer.train()
    wanted = [each["loss"] for each in trainer.state.log_history[:-1]]
    assert [each["loss"] for each in got.metrics] == pytest.approx(wanted, rel=1e-3)


def assert_logs_alike(trainer, metric):
    trainer.eval_dataset = None
    job = meshcut.torch.from_trainer({"data": 1}, trainer)
    got = [each[metric] for each in translated(job, initial_state(job), trainer.args.max_steps).metrics]
    trainer.train()
    assert got == pytest.approx([each[metric] for each in trainer.state.log_history[:-1]], rel=1e-5)


@pytest.mark.parametrize("options", [{}, {"gradient_accumulation_steps": 1}, {"dataloader_num_workers": 2}])
def test_the_epoch_of_a_stream_counts_its_passes(options):
    trainer = plain(rows=6, **options)
    trainer.train_dataset = trainer.train_dataset.to_iterable_dataset(2)
    assert_logs_alike(trainer, "epoch")


def test_a_mean_over_tokens_is_logged_as_the_mean_over_the_parts():
    assert_logs_alike(sft(rows=11, max_steps=3, gradient_accumulation_steps=4), "entropy")


def test_the_short_last_part_of_a_stream_of_pairs_counts_as_much_as_the_others():
    trainer = dpo(max_steps=3)
    trainer.train_dataset = trainer.train_dataset.select(range(7)).to_iterable_dataset()
    assert_logs_alike(trainer, "loss")


RAGGED = {
    "plain": partial(padded_to_the_longest, "right", steps=2),
    "dpo": partial(dpo, pad_to_multiple_of=None, adapter=True, max_steps=3),
    "sft": partial(sft, pad_to_multiple_of=None, gradient_accumulation_steps=1, max_steps=3),
    "packed": partial(sft, pad_to_multiple_of=None, packing=True, rows=40, max_length=30, max_steps=2),
}


@pytest.mark.parametrize("name", RAGGED)
def test_batches_of_many_widths_give_the_trainers_results(name):
    trainer = RAGGED[name]()
    assert len({each["input_ids"].shape[1] for each in trainer.get_train_dataloader()}) > 1
    assert_matches(meshcut.torch.from_trainer({"data": 1}, trainer := RAGGED[name]()), trainer)


def test_rows_are_grouped_by_length_in_the_trainers_order():
    trainer = plain(rows=16, max_steps=9, train_sampling_strategy="group_by_length")
    torch.rand(3)
    assert_logs_alike(trainer, "loss")


class Holding(hf.Trainer):
    """It knows some weights in each way that Python has."""

    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        own = [*self.model.model.layers.parameters()]
        self.listed, self.members, self.ids, self.by_id = own[:2], {own[2]}, {id(own[3])}, {id(own[4]): 3}
        self.model.get_input_embeddings().weight.register_hook(lambda grad: grad * (torch.arange(40) > 20)[:, None])
        own[5].register_post_accumulate_grad_hook(lambda weight: weight.grad.mul_(-1) is None or None)
        self.optimizer_cls_and_kwargs = torch.optim.SGD, {"params": [{"params": [*self.model.parameters()]}], "lr": 1}

    def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
        shares = [(x in self.members) + 2 * (id(x) in self.ids) + self.by_id.get(id(x), 0) for x in model.parameters()]
        terms = [share * x.square().sum() for share, x in zip(shares, model.parameters(), strict=True)]
        penalty = sum(terms) + sum(each.abs().sum() for each in self.listed)
        return super().compute_loss(model, inputs, False, num_items_in_batch) + 0.01 * penalty


def test_a_weight_is_replaced_everywhere_and_keeps_its_hooks():
    assert_logs_alike(plain(kind=Holding, max_steps=3, gradient_accumulation_steps=1), "loss")


def test_a_step_that_reads_a_weight_from_out_of_reach_is_refused():
    trainer = plain(gradient_accumulation_steps=1)
    trainer.eval_dataset, trainer.data_collator.weight = None, trainer.model.model.norm.weight
    trainer.compute_loss_func = lambda outputs, *_, **__: (outputs.logits.mean() * trainer.data_collator.weight).sum()
    with pytest.raises(BadInput, match="as it was before training"):
        initial_state(meshcut.torch.from_trainer({"data": 1}, trainer))


@pytest.mark.processes
def test_a_published_model_whose_batch_norms_have_counted_trains():
    config = hf.ResNetConfig(embedding_size=4, hidden_sizes=[4], depths=[1], layer_type="basic", num_labels=3)
    (model := hf.ResNetForImageClassification(config))(torch.randn(4, 3, 16, 16))
    model.save_pretrained("resnet")
    rows, events = [{"pixel_values": torch.randn(3, 16, 16), "labels": n % 3} for n in range(4)], []
    arguments = hf.TrainingArguments(**trainers.USUAL | {"max_steps": 2, "gradient_accumulation_steps": 1})
    trainer = hf.Trainer(type(model).from_pretrained("resnet"), arguments, train_dataset=rows)
    meshcut.train(meshcut.torch.from_trainer({"data": 1}, trainer), steps=2, run_dir="run", observers=[events.append])
    trainer.train()
    losses = [each["metrics"]["loss"] for each in events if each["event"] == "step"]
    assert losses == pytest.approx([each["loss"] for each in trainer.state.log_history[:-1]], rel=1e-3)


def evaluated(job, state):
    evaluation, totals = job.evaluations["eval"], Totals()
    for n in range(evaluation.batches.length):
        results = jax.jit(evaluation.evaluate)(state, evaluation.batches.batch(n))
        totals.add({name: np.asarray(x) for name, x in named_leaves(results).items()}, 1)
    return totals.result()


@pytest.mark.parametrize(("kind", "is_stream"), [(hf.Trainer, True), (hf.Seq2SeqTrainer, False)])
def test_an_evaluation_weighs_its_batches_as_the_trainer_does_and_skips_one_without_labels(kind, is_stream):
    rows = [drawn_trainers.row(n) | ({"labels": -100} if 4 <= n < 8 else {}) for n in range(9)]
    held_out = datasets.Dataset.from_list(rows)
    arguments = hf.Seq2SeqTrainingArguments(**trainers.USUAL | {"gradient_accumulation_steps": 1})
    trainer = kind(drawn_trainers.Small(), arguments, None, rows, held_out.to_iterable_dataset() if is_stream else rows)
    job = meshcut.torch.from_trainer({"data": 1}, trainer)
    assert evaluated(job, initial_state(job))["loss"] == pytest.approx(trainer.evaluate()["eval_loss"], rel=1e-5)


def test_a_part_without_labels_is_logged_as_the_trainer_logs_it():
    rows = [drawn_trainers.row(n) | ({"labels": -100} if n % 2 else {}) for n in range(8)]
    arguments = hf.TrainingArguments(**trainers.USUAL | {"per_device_train_batch_size": 1})
    assert_logs_alike(hf.Trainer(drawn_trainers.Small(), arguments, None, rows), "loss")


@pytest.mark.parametrize("strategy", ["eval_strategy", "save_strategy"])
def test_a_streams_epochs_cannot_be_scheduled(strategy):
    trainer = plain(**{strategy: "epoch"})
    trainer.train_dataset = trainer.train_dataset.to_iterable_dataset()
    with pytest.raises(BadInput, match=f"{strategy}='epoch' for a stream"):
        meshcut.torch.from_trainer({"data": 1}, trainer)


class Counting(torch.nn.Module):
    """With SGD at a rate of 1, each weight counts how often its example has been trained on."""

    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros(24))

    def forward(self, ids, labels=None):
        return {"loss": -self.counts[ids].sum()}


def counting(dataset, size, **more):
    plainly = {"optim": "sgd", "learning_rate": 1.0, "lr_scheduler_type": "constant", "warmup_steps": 0}
    plainly |= {"max_grad_norm": 0.0, "weight_decay": 0.0, "gradient_accumulation_steps": 1, "max_steps": 12}
    arguments = hf.TrainingArguments(**trainers.USUAL | plainly | {"per_device_train_batch_size": size} | more)
    return meshcut.torch.from_trainer({"data": 1}, hf.Trainer(Counting(), arguments, train_dataset=dataset))


@pytest.mark.processes
def test_a_resume_with_another_batch_size_goes_on_with_the_next_example():
    rows = [{"ids": n} for n in range(24)]
    meshcut.train(counting(rows, 2), steps=4, run_dir="run")
    meshcut.train(counting(rows, 4), steps=8, run_dir="run", allow_changes={"program", "data"})
    meshcut.export("run", "out.safetensors")
    assert load_file("out.safetensors")["params/counts"].tolist() == [1] * 24


def test_a_place_that_counted_steps_becomes_one_that_counts_examples():
    def carried(dataset, place, form, **more):
        (loop,) = feed_of(counting(dataset, 2, gradient_accumulation_steps=3, **more).batch).sources_of("data")
        return carried_over("data", place, form, loop).taken

    table = datasets.Dataset.from_list([{"ids": n, "length": n} for n in range(7)])
    grouped = {"train_sampling_strategy": "group_by_length", "remove_unused_columns": False}
    assert carried(table, Place(3, taken=3), Form(12)) == 7 + 6
    assert carried(table, Place(4, taken=4), Form(12), **grouped) == 7 + 7
    assert carried(table.to_iterable_dataset(), Place(1, taken=1), Form(lanes=1)) == 6
    with pytest.raises(BadInput, match=r"another order .* --place data=7 "):
        carried(table, Place(3, taken=3), Form(12), **grouped)
    with pytest.raises(BadInput, match=r"another order .* --place data=7 "):
        carried(table.to_iterable_dataset(), Place(3, passes=1, taken=1), Form(lanes=1))


class Filtered(torch.utils.data.IterableDataset):
    def __len__(self):
        return 24

    def __iter__(self):
        return ({"ids": n} for n in range(0, 24, 2))


def test_the_data_ends_where_the_trainers_loop_does():
    job = counting(Filtered(), 2, max_steps=-1, num_train_epochs=1)
    assert job.batch(5)["parts/0/ids"].tolist() == [20, 22]
    with pytest.raises(BadInput, match="ends after 6 steps"):
        job.batch(6)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only reading all the data would show where it ends.")
def test_the_steps_of_a_trainer_are_those_that_its_data_has():
    assert counting(Filtered(), 2, max_steps=-1, num_train_epochs=1).run_options["steps"] == 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A step is compiled for the widths of all its parts.")
def test_ragged_parts_have_no_more_shapes_than_one_part_has():
    rows = [{"ids": [n] * (1 + n % 2)} for n in range(24)]
    job = counting(rows, 1, gradient_accumulation_steps=3)
    assert len({tuple(leaf.shape for leaf in job.batch(n).values()) for n in range(8)}) <= 2


def test_a_trainers_own_optimizer_and_scheduler_are_used_but_may_not_be_shared_with_its_data():
    def create():
        optimizer = torch.optim.Adam((model := drawn_trainers.Small()).parameters(), 0.1)
        given = optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        arguments, rows = hf.TrainingArguments(**trainers.USUAL), [*map(drawn_trainers.row, range(8))]
        return hf.Trainer(model, arguments, drawn_trainers.Collator(set()), rows, optimizers=given)

    assert_logs_alike(create(), "loss")
    trainer = create()
    trainer.data_collator.scheduler = trainer.lr_scheduler
    with pytest.raises(BadInput, match="holds its optimizer or its scheduler"):
        initial_state(meshcut.torch.from_trainer({"data": 1}, trainer))


def test_a_patch_of_the_librarys_loop_is_refused(monkeypatch):
    monkeypatch.setattr(hf.Trainer, "_clip_grad_norm", lambda *_: None)
    with pytest.raises(BadInput, match="its own _clip_grad_norm"):
        counting([{"ids": 0}], 1)


def test_a_collator_that_asks_for_the_models_mode_gets_the_trainers_answer_or_is_refused():
    def create(**arguments):
        model, rows = drawn_trainers.Small(), [*map(drawn_trainers.row, range(4))]
        collate = lambda x: (batch := hf.default_data_collator(x)) | {"ids": batch["ids"] // (1 + model.training)}
        return hf.Trainer(model, hf.TrainingArguments(**trainers.USUAL | arguments), collate, rows, rows)

    job = meshcut.torch.from_trainer({"data": 1}, create())
    assert evaluated(job, initial_state(job))["loss"] == pytest.approx(create().evaluate()["eval_loss"], rel=1e-5)
    with pytest.raises(BadInput, match="reads the model's `training`"):
        initial_state(meshcut.torch.from_trainer({"data": 1}, create(eval_strategy="steps")))


def test_an_evaluations_collator_may_not_follow_the_steps():
    trainer = drawn_trainers.create("list", 8, {"collator follows the steps"}, {})
    trainer.eval_dataset = trainer.train_dataset
    with pytest.raises(BadInput, match="An evaluation's data follows the trainer's steps"):
        initial_state(meshcut.torch.from_trainer({"data": 1}, trainer))


class Saving(hf.Trainer):
    def save_model(self, *_):
        pass


def test_all_that_is_not_honoured_is_refused_at_once_by_name():
    given = {"callbacks": [hf.EarlyStoppingCallback()], "compute_metrics": lambda _: {}}
    saving = {"save_strategy": "epoch", "eval_strategy": "epoch", "load_best_model_at_end": True}
    trainer = plain(kind=Saving, given=given, eval_delay=3, lr_scheduler_type="reduce_lr_on_plateau", **saving)
    with pytest.raises(BadInput) as caught:
        meshcut.torch.from_trainer({"data": 1}, trainer)
    assert {line.split(":")[0].strip() for line in str(caught.value).splitlines()[1:]} == {
        *("eval_delay=3", "load_best_model_at_end=True", "lr_scheduler_type='reduce_lr_on_plateau'"),
        *("compute_metrics", "the callback EarlyStoppingCallback", "its own save_model()"),
    }


def test_an_argument_of_a_later_release_is_refused_once_it_is_set():
    later = dataclasses.make_dataclass("Later", [("novel", int, 0)], bases=(hf.TrainingArguments,))
    later.__module__, trainer = hf.TrainingArguments.__module__, plain()
    trainer = hf.Trainer(trainer.model, later(**trainers.USUAL), trainer.data_collator, trainer.train_dataset)
    meshcut.torch.from_trainer({"data": 1}, trainer)
    trainer.args.novel = 1
    with pytest.raises(BadInput, match="novel=1"):
        meshcut.torch.from_trainer({"data": 1}, trainer)


def test_anything_else_than_a_trainer_is_refused():
    with pytest.raises(BadInput, match="Give a Trainer"):
        meshcut.torch.from_trainer({"data": 1}, "trainer")


@pytest.mark.processes
def test_a_trainers_run_can_be_opened():
    trainer = plain(max_steps=2)
    trainer.eval_dataset = None
    with meshcut.open(meshcut.torch.from_trainer({"data": 1}, trainer), run_dir="run") as run:
        losses = [run.step()["loss"] for _ in range(2)]
    trainer.train()
    assert losses == pytest.approx([each["loss"] for each in trainer.state.log_history[:-1]], rel=1e-3)


def commits_in(run):
    lines = file.read_text().split("\n")[:-1] if (file := Path(run, "events.jsonl")).exists() else []
    return [each for each in map(json.loads, lines) if each["event"] == "commit" and each["step"]]


@pytest.mark.processes
def test_a_run_keeps_its_digest_through_a_kill_and_a_resume_and_its_export_generates():
    job, events = trainers.build({"data": 2}, "base"), []
    with pytest.raises(BadInput, match="schedule ends at step 40"):
        meshcut.train(job, steps=41, run_dir="whole")
    meshcut.train(job, steps=40, run_dir="whole", observers=[events.append])
    assert [each["step"] for each in events if each["event"] == "eval"] == [*range(3, 40, 3), 40]
    command = [sys.executable, "-m", "meshcut.cli", "train", trainers.__file__, f"--set=base={Path.cwd()}/base"]
    command += ["--mesh=data=2", "--steps=40", "--run-dir=killed", "--commit-every=4", "--json"]
    with subprocess.Popen(command, start_new_session=True) as process:
        while not commits_in("killed"):
            assert process.poll() is None
            time.sleep(0.02)
        os.killpg(process.pid, signal.SIGKILL)
    assert commits_in("killed")[-1]["step"] < 40
    subprocess.run(command, check=True)
    assert commits_in("killed")[-1]["digest"] == commits_in("whole")[-1]["digest"]
    meshcut.export("killed", "out", huggingface=True)
    tokenizer, model = hf.AutoTokenizer.from_pretrained("out"), peft.AutoPeftModelForCausalLM.from_pretrained("out")
    chat = [{"role": "user", "content": "1 2"}]
    prompt = tokenizer.apply_chat_template(chat, add_generation_prompt=True, return_tensors="pt")
    assert model.generate(**prompt, min_new_tokens=3, max_new_tokens=3).shape == (1, 8)
