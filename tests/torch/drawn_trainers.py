"""Draws small trainers: their data, their samplers, their arguments, and what their subclass and their model add."""

import random

import datasets
import peft
import torch
import transformers as hf
from torch import nn
from torch.utils.data import DataLoader, IterableDataset, RandomSampler

from tests.torch.trainers import USUAL

WORDS = 24


class Small(nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.head = nn.Embedding(WORDS, 4), nn.Linear(4, 3)
        with torch.no_grad():
            for number, each in enumerate(self.parameters()):
                each.copy_(torch.arange(number, number + each.numel()).sin().view_as(each))

    def forward(self, ids, labels=None):
        logits = self.head(self.table(ids).tanh().mean(1))
        return {"loss": nn.functional.cross_entropy(logits, labels), "logits": logits}


def row(number):
    return {"ids": [number % WORDS, number * 7 % WORDS], "labels": number % 3}


class ByEpoch:
    epoch = 0

    def __init__(self, count):
        self.count = count

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __len__(self):
        return self.count

    def __getitem__(self, index):
        return row(index + 5 * self.epoch)


class Growing(IterableDataset):
    """It counts its own passes, and each is longer."""

    passes = 0

    def __init__(self, count):
        self.count = count

    def __iter__(self):
        self.passes += 1
        return map(row, range(self.passes, self.count + 2 * self.passes))


class LongerThanItSays(Growing):
    def __len__(self):
        return self.count


def table(count):
    return datasets.Dataset.from_list([*map(row, range(count))])


DATA = {
    "list": lambda count: [*map(row, range(count))],
    "tensors": lambda count: [{name: torch.tensor(x) for name, x in row(n).items()} for n in range(count)],
    "table": table,
    "by epoch": ByEpoch,
    "stream": lambda count: table(count).to_iterable_dataset(3),
    "shuffled stream": lambda count: table(count).to_iterable_dataset(2).shuffle(seed=1, buffer_size=3),
    "growing": Growing,
    "longer than it says": LongerThanItSays,
}


class Packing:
    """Its batches differ in size, and its odd epochs have one fewer than its `len`."""

    epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __len__(self):
        return 3

    def __iter__(self):
        return iter([[0, 1], [self.epoch % 5], [3, 4]][self.epoch % 2 :])


class Collator:
    def __init__(self, traits):
        self.traits, self.trainer, self.shift, self.calls, self.offset = traits, None, 0, 0, torch.tensor(1)

    def __call__(self, examples):
        batch, self.calls = hf.default_data_collator(examples), self.calls + 1
        shift = (
            self.shift
            + self.offset
            + (random.randrange(5) + torch.randint(5, ()) if "noisy collator" in self.traits else 0)
        )
        shift += self.trainer.state.global_step if "collator follows the steps" in self.traits else 0
        shift += self.trainer.parts if "collator reads the step's counter" in self.traits else 0
        return batch | {"ids": (batch["ids"] + shift) % WORDS}


class Drawn(hf.Trainer):
    def __init__(self, traits, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self.traits, self.parts, self.offset = traits, 0, self.data_collator.offset
        self.held = [each for each in self.model.parameters() if each.requires_grad][-1:]

    def _get_train_sampler(self, *args):
        if "seeded sampler" in self.traits:
            return RandomSampler(self.train_dataset, generator=torch.Generator().manual_seed(3))
        return super()._get_train_sampler(*args)

    def get_train_dataloader(self):
        if "packing" in self.traits and not isinstance(self.train_dataset, IterableDataset):
            own = DataLoader(self.train_dataset, batch_sampler=Packing(), collate_fn=self.data_collator)
            return self.accelerator.prepare(own)
        return super().get_train_dataloader()

    def training_step(self, *args, **kwargs):
        self.parts += 1
        if "step tells the collator" in self.traits:
            self.data_collator.shift = self.state.global_step + 1
        if "step writes to the collator's tensor" in self.traits:
            self.offset += 1
        if "step stops" in self.traits:
            self.control.should_training_stop = self.state.global_step >= 1
        return super().training_step(*args, **kwargs)

    def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
        loss, outputs = super().compute_loss(model, inputs, True, num_items_in_batch)
        if "penalty" in self.traits:
            loss = loss + 0.1 * sum(each.square().sum() for each in self.held)
        if "annealing" in self.traits:
            loss = loss * (1 + self.state.epoch + 0.1 * self.parts + isinstance(self.data_collator, Collator))
        if "step reads the collator's counter" in self.traits:
            loss = loss * self.data_collator.calls
        if "step reads the log" in self.traits and self.state.log_history:
            loss = loss + self.state.log_history[-1]["loss"]
        return (loss, outputs) if return_outputs else loss

    def log(self, logs, start_time=None):
        super().log(logs | ({"bits": logs["loss"] * 1.44} if "loss" in logs else {}), start_time)


HONOURED = ("penalty", "annealing", "gradient hook", "forward hook", "adapter", "seeded sampler", "packing")
HONOURED += ("noisy collator", "collator follows the steps", "made by a function")
SHARING = ("step tells the collator", "step stops", "step reads the collator's counter", "step reads the log")
SHARING += ("collator reads the step's counter", "step writes to the collator's tensor")
"""The step and the loop share a variable, so a run has to refuse these."""


def draw(seed):
    """Returns the arguments of `create`."""
    rng = random.Random(seed)
    arguments = {"per_device_train_batch_size": rng.randint(2, 3), "gradient_accumulation_steps": rng.randint(1, 3)}
    arguments |= {"dataloader_drop_last": rng.random() < 0.2, "dataloader_num_workers": rng.choice([0, 0, 0, 2])}
    arguments |= {"optim": rng.choice(["sgd", "adamw_torch"]), "max_grad_norm": rng.choice([0.0, 0.5]), "seed": seed}
    traits = {each for each in HONOURED if rng.random() < 0.3}
    return [*DATA][seed % len(DATA)], rng.randint(6, 9), traits, arguments


def create(data, count, traits, arguments):
    model, dataset = Small(), DATA[data](count)
    if "forward hook" in traits:
        model.register_forward_hook(lambda _, __, out: out | {"loss": out["loss"] + out["logits"].square().mean()})
    if "adapter" in traits:
        model = peft.get_peft_model(model, peft.LoraConfig(r=2, target_modules=["head"]))
        nn.init.constant_(model.head.lora_A["default"].weight, 0.3)
    if "gradient hook" in traits:
        next(x for x in model.parameters() if x.requires_grad).register_hook(lambda grad: grad * (grad > 0))
    length = {"max_steps": -1, "num_train_epochs": 3} if hasattr(dataset, "__len__") else {"max_steps": 7}
    given = hf.TrainingArguments(**USUAL | {"learning_rate": 0.1, "label_names": ["labels"]} | length | arguments)
    trainer = Drawn(traits, model, given, Collator(traits), dataset)
    trainer.data_collator.trainer = trainer if any(each.startswith("collator") for each in traits) else None
    return trainer
