"""Fine-tunes a chat model with TRL's trainer and LoRA. docs/huggingface.md goes through it.

    meshcut train examples/pytorch/chat.py --mesh data=4 --steps 60 --run-dir runs/chat
    meshcut export runs/chat pirate --huggingface

`--set chats=FILE` takes your own conversations: JSON Lines, with a list of `messages` on each line.
"""

import random

from datasets import Dataset, load_dataset
from peft import LoraConfig
from trl import SFTConfig, SFTTrainer

import meshcut.torch


def sums_of_a_pirate(count=1000):
    draw = random.Random(0)
    for _ in range(count):
        had, got, things = draw.randrange(50), draw.randrange(50), draw.choice(["apples", "coins", "parrots"])
        question = {"role": "user", "content": f"I have {had} {things} and get {got} more. How many?"}
        yield {"messages": [question, {"role": "assistant", "content": f"Arr! Ye have {had + got} {things}, matey."}]}


def build(mesh, name="HuggingFaceTB/SmolLM2-135M-Instruct", chats=""):
    rows = load_dataset("json", data_files=chats, split="train") if chats else Dataset.from_list([*sums_of_a_pirate()])
    rows = rows.train_test_split(test_size=32, seed=0)

    def trainer():
        config = SFTConfig(
            "runs/unused",
            use_cpu=True,  # That is only where the trainer is made. The mesh says where it trains.
            bf16=False,
            max_steps=60,
            per_device_train_batch_size=8,  # For all devices together.
            learning_rate=1e-3,
            warmup_steps=5,
            max_length=128,
            eval_strategy="steps",
            eval_steps=20,
        )
        adapter = LoraConfig(r=8, target_modules="all-linear", task_type="CAUSAL_LM")
        return SFTTrainer(name, config, train_dataset=rows["train"], eval_dataset=rows["test"], peft_config=adapter)

    return meshcut.torch.from_trainer(mesh, trainer)
