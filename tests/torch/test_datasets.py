"""A PyTorch job takes a DataLoader, a dataset or a stream as its `batch`, in real runs too."""

import collections
import dataclasses
import json
import os
import runpy
import signal
import subprocess
import sys
from pathlib import Path

import jax.numpy as jnp
import numpy as np
import pytest

import meshcut
from meshcut.data.cursor import Cursor
from meshcut.data.reading import Reading
from tests.runtime.commands import train
from tests.support.examples import EXAMPLES

torch = pytest.importorskip("torch")
JOB = Path(__file__).with_name("loader_job.py")
Pair = collections.namedtuple("Pair", "ids label")


@dataclasses.dataclass(frozen=True)
class Fields:
    ids: list
    label: int


def batch_of(examples, **options):
    from meshcut.frontend.torch.batches.datasets import as_batch_function

    return as_batch_function(examples, **{"batch_size": 2, "shuffle": False, "name": "batch"} | options)(0)


@pytest.mark.parametrize("wrap", [list, iter], ids=["map-style", "iterable"])
@pytest.mark.parametrize(
    ("example", "ids"),
    [
        (lambda ids: (ids, 0), lambda batch: batch[0]),
        (lambda ids: [ids, ids], lambda batch: batch[1]),
        (lambda ids: Pair(ids, 0), lambda batch: batch.ids),
        (lambda ids: Fields(ids, 0), lambda batch: batch.ids),
        (lambda ids: ({"a": [{"b": ids}]}, "text"), lambda batch: batch[0]["a"][0]["b"]),
        (lambda ids: {"table": [ids, ids]}, lambda batch: np.asarray(batch["table"])[:, 1]),
        (lambda ids: {"uneven": [[1], ids]}, lambda batch: batch["uneven"][1]),
        (lambda ids: (list(np.array(ids)),), lambda batch: batch[0]),
    ],
)
def test_a_list_of_numbers_is_one_row_in_any_container(example, ids, wrap):
    rows = [[1, 2, 3], [4, 5, 6]]
    examples = [*map(example, rows)]

    class Iterable(torch.utils.data.IterableDataset):
        def __iter__(self):
            return iter(examples)

    assert np.asarray(ids(batch_of(examples if wrap is list else Iterable()))).tolist() == rows


@pytest.mark.parametrize("options", [{"batch_size": 3}, {"shuffle": True}])
def test_a_loader_is_not_given_a_second_size_or_order(options):
    with pytest.raises(meshcut.BadInput, match="its own batch size and order"):
        batch_of(torch.utils.data.DataLoader(range(4), 2), **options)


def test_an_evaluation_counts_the_examples_of_a_batch_sampler():
    from meshcut.frontend.torch.batches.datasets import one_pass

    def pass_of(**options):
        return one_pass(meshcut.Evaluation(print, torch.utils.data.DataLoader(range(7), **options)), "valid")()

    whole = pass_of(batch_sampler=[[6, 5, 4], [3, 2, 1], [0]])
    assert (whole.length, whole.examples, whole.batch(1).tolist()) == (3, (3, 3, 1), [3, 2, 1])
    assert pass_of(batch_size=3, drop_last=True)[1:3] == (2, (3, 3))
    assert pass_of(batch_size=None).examples is None
    assert pass_of(batch_sampler=[[0], [1, 2], [3, 4]]).examples == (1, 2, 2)


@pytest.mark.processes
@pytest.mark.parametrize("kind", ["workers", "collator", "stream"])
def test_a_run_goes_through_epochs_a_kill_and_a_resume_as_an_undisturbed_one(kind, tmp_path):
    def command(name, steps):
        flags = "--set", f"kind={kind}", "--seed", 3, "--commit-every", 5
        return train(tmp_path / name, *flags, steps=steps, mesh="data=2", job=JOB)

    two_passes = 13 if kind == "stream" else 14  # A loader's pass ends with a short batch.
    with command("rough", 10**6) as rough:
        killed_at = rough.await_event("commit")["time"]
        os.kill(rough.pid("worker_started", rank=1), signal.SIGKILL)
        rough.await_recovery(killed_at)
        rough.process.send_signal(signal.SIGINT)
        steps = (rough.result(130)["committed_step"] // two_passes + 2) * two_passes
    with command("calm", steps) as calm, command("rough", steps) as resumed:
        assert resumed.result()["state_digest"] == calm.result()["state_digest"]
        passes = np.concatenate([event["metrics"]["ids"] for event in calm.events("step")]).reshape(-1, 26)
    assert (np.sort(passes) == np.arange(26)).all() and len(np.unique(passes, axis=0)) == len(passes)


@pytest.mark.processes
def test_ragged_rows_are_refused_before_any_step(tmp_path):
    job = runpy.run_path(str(JOB))["build"]({"data": 1}, "ragged")
    with pytest.raises(meshcut.BadInput, match="Pad examples"):
        meshcut.train(job, steps=9, run_dir=tmp_path, observers=[])
    assert '"step"' not in "".join(path.read_text() for path in tmp_path.glob("events.jsonl"))


@pytest.mark.processes
def test_a_jax_job_takes_a_data_loader_and_its_tensors(tmp_path):
    def collate(examples):
        return collections.UserDict(x=torch.tensor(examples, dtype=torch.bfloat16))

    def loader():
        options = {"shuffle": True, "generator": torch.Generator().manual_seed(1), "num_workers": 1}
        return torch.utils.data.DataLoader(range(10), 4, collate_fn=collate, **options)

    own = loader()
    ids = [float(batch["x"].sum()) for _ in range(2) for batch in own]
    job = meshcut.Job({"data": 2}, lambda key: jnp.zeros(()), loader(), lambda w, x: (w + x["x"].sum(), {"w": w}))
    assert meshcut.train(job, steps=6, run_dir=tmp_path, observers=[]).metrics["w"] == 45 + sum(ids[3:5])


@pytest.fixture(scope="module")
def tiny_model(tmp_path_factory):
    import tokenizers
    import transformers

    folder, words = tmp_path_factory.mktemp("model"), tokenizers.Tokenizer(tokenizers.models.BPE(unk_token="?"))
    trainer = tokenizers.trainers.BpeTrainer(vocab_size=96, special_tokens=["?", "<end>"], limit_alphabet=30)
    words.train([str(EXAMPLES / "demo.txt")], trainer)
    transformers.PreTrainedTokenizerFast(tokenizer_object=words, eos_token="<end>").save_pretrained(folder)
    sizes = {"hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 2, "num_attention_heads": 4}
    transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=96, **sizes)).save_pretrained(folder)
    return folder


def test_the_example_keeps_the_documents_of_a_row_apart(tiny_model):
    import transformers

    from meshcut.data import Feed

    logits_of = runpy.run_path(str(EXAMPLES / "pytorch" / "pretrain.py"))["logits_of"]
    model, documents = transformers.AutoModelForCausalLM.from_pretrained(tiny_model), [[3, 4, 5], [6, 7, 8, 9, 10]]
    batch = {name: torch.tensor(np.asarray(rows)) for name, rows in Feed(documents, batch_size=1, length=8)(0).items()}
    apart = torch.cat([model(torch.tensor([document])).logits for document in documents], 1)
    torch.testing.assert_close(logits_of(model, batch), apart)


@pytest.mark.processes
def test_the_example_ends_with_one_digest_through_a_lost_machine_and_new_weights(tiny_model, tmp_path):
    script = EXAMPLES.parent / "benchmarks" / "mixture_history.py"
    flags = [f"--name={tiny_model}", "--steps=20", "--length=16", "--machines=2", "--commit-every=10"]
    done = subprocess.run([sys.executable, script, tmp_path, *flags], stdout=subprocess.PIPE, check=True)
    result = json.loads(done.stdout.splitlines()[-1])
    assert result["disturbed"] == result["undisturbed"] and result["aborts"]


def test_a_collator_in_its_fork_cannot_read_what_the_step_changes():
    import meshcut.torch

    seen = {"steps": 0}

    def step(model, optimizer, batch):
        seen["steps"] += 1
        return {"steps": seen["steps"] + model(batch).sum()}

    loader = torch.utils.data.DataLoader(range(8), 2, collate_fn=lambda x: torch.ones(2, 3) * seen["steps"])
    job = meshcut.torch.job({"data": 1}, runpy.run_path(str(JOB))["make"], step, loader)
    reading = Reading(job.batch, Cursor())
    with pytest.raises(meshcut.BadInput, match="which the step or an evaluation changes"):
        for number in range(3):
            with reading.batch(number):
                job.batch(number)


class Noised(torch.utils.data.Dataset):
    offset = 0

    def __init__(self):
        self.generator = np.random.default_rng(0)

    def __len__(self):
        return 8

    def __getitem__(self, index):
        return self.offset + self.generator.random()


def test_each_evaluation_has_the_first_pass_of_its_loaders_own_loop():
    from meshcut.frontend.torch.batches.datasets import one_pass

    def begin(worker):
        torch.utils.data.get_worker_info().dataset.offset = 10

    loader = torch.utils.data.DataLoader(Noised(), 4, num_workers=1, worker_init_fn=begin)
    whole = one_pass(meshcut.Evaluation(print, loader), "valid")()
    assert [whole.batch(number).tolist() for number in (0, 1, 0, 1)] == 2 * [each.tolist() for each in loader]


def test_an_evaluation_does_not_count_the_examples_that_a_collator_drops():
    from meshcut.frontend.torch.batches.datasets import one_pass

    def examples_of(values, collate):
        loader = torch.utils.data.DataLoader(values, 4, collate_fn=collate)
        return one_pass(meshcut.Evaluation(print, loader), "valid")().examples

    assert examples_of([1, None, None, None, 3, 3], lambda x: torch.tensor([*filter(None, x)])) == (1, 2)
    assert examples_of([1, -1, -1, -1, 3, 3], lambda x: torch.tensor([each for each in x if each > 0])) is None


def test_a_late_eval_batch_of_a_loader_reads_no_earlier_one():
    from meshcut.frontend.torch.batches.datasets import as_batch_function

    loader = torch.utils.data.DataLoader(range(12), 4)
    assert as_batch_function(loader, None, False, "eval_batch")(3 * 10**9 + 2).tolist() == [8, 9, 10, 11]
