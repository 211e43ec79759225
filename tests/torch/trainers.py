"""Small trainers of Transformers and TRL. `meshcut train tests/torch/trainers.py --set kind=sft` trains one."""

import os
import random

os.environ["HF_HUB_DISABLE_TELEMETRY"] = "1"

import datasets
import peft
import torch
import transformers as hf
from tokenizers import Tokenizer, models, pre_tokenizers

import meshcut.torch

WORDS = ["<pad>", "<end>", "user", "assistant", *map(str, range(36))]
TEMPLATE = "{% for x in messages %}{{ x.role }} {{ x.content }} <end> {% endfor %}"
TEMPLATE += "{% if add_generation_prompt %}assistant {% endif %}"
SIZES = {"vocab_size": 40, "hidden_size": 16, "intermediate_size": 24, "num_hidden_layers": 1, "head_dim": 8}
SIZES |= {"num_attention_heads": 2, "num_key_value_heads": 1, "initializer_range": 0.3, "eos_token_id": 1}
USUAL = {"output_dir": "unused", "use_cpu": True, "logging_steps": 1, "disable_tqdm": True, "save_strategy": "no"}
USUAL |= {"learning_rate": 0.01, "warmup_steps": 2, "weight_decay": 0.1, "max_steps": 5, "bf16": False}
USUAL |= {"per_device_train_batch_size": 2, "gradient_accumulation_steps": 2, "per_device_eval_batch_size": 4}


def publish(folder="base"):
    words = Tokenizer(models.WordLevel({word: number for number, word in enumerate(WORDS)}, "<pad>"))
    words.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    options = {"pad_token": "<pad>", "eos_token": "<end>", "chat_template": TEMPLATE}
    hf.PreTrainedTokenizerFast(tokenizer_object=words, **options).save_pretrained(folder)
    torch.manual_seed(0)
    hf.LlamaForCausalLM(hf.LlamaConfig(**SIZES, tie_word_embeddings=True)).save_pretrained(folder)


def table(count, row):
    draw = random.Random(count)
    text = lambda: " ".join(draw.choices(WORDS[4:], k=draw.randint(1, 5)))
    return datasets.Dataset.from_list([row(text) for _ in range(count)])


def turn(role, text):
    return [{"role": role, "content": text()}]


def lora():
    return peft.LoraConfig(r=2, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")


def plain(base="base", kind=hf.Trainer, rows=12, given=None, **arguments):
    tokenizer = hf.AutoTokenizer.from_pretrained(base)
    row = lambda text: {"input_ids": (ids := tokenizer(f"user {text()}").input_ids), "labels": ids, "unused": "a"}
    collator = hf.DataCollatorForSeq2Seq(tokenizer, padding="max_length", max_length=8)
    model, arguments = hf.AutoModelForCausalLM.from_pretrained(base), hf.TrainingArguments(**USUAL | arguments)
    return kind(model, arguments, collator, table(rows, row), table(6, row), tokenizer, **given or {})


def classifier(base="base", **arguments):
    tokenizer = hf.AutoTokenizer.from_pretrained(base)
    row = lambda text: {**tokenizer(text(), padding="max_length", max_length=6), "label": len(text()) % 3}
    hf.set_seed(1)
    model = hf.AutoModelForSequenceClassification.from_pretrained(base, num_labels=3, pad_token_id=0)
    return hf.Trainer(model, hf.TrainingArguments(**USUAL | arguments), None, table(12, row), table(6, row))


def sft(base="base", adapter=False, rows=12, **arguments):
    import trl

    row = lambda text: {"messages": turn("user", text) + turn("assistant", text)}
    config = trl.SFTConfig(**USUAL | {"max_length": 16, "pad_to_multiple_of": 16} | arguments)
    data = {"train_dataset": table(rows, row), "eval_dataset": table(6, row)}
    return trl.SFTTrainer(base, config, **data, peft_config=lora() if adapter else None)


def dpo(base="base", adapter=False, **arguments):
    import trl

    row = lambda text: {"prompt": turn("user", text)} | {x: turn("assistant", text) for x in ("chosen", "rejected")}
    config = trl.DPOConfig(**USUAL | {"max_length": 16, "pad_to_multiple_of": 16} | arguments)
    data = {"train_dataset": table(12, row), "eval_dataset": table(6, row)}
    return trl.DPOTrainer(base, args=config, **data, peft_config=lora() if adapter else None)


def build(mesh, base, kind="sft"):
    return meshcut.torch.from_trainer(mesh, globals()[kind](base, adapter=True, max_steps=40, eval_strategy="epoch"))
