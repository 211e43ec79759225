"""Goes on pretraining a published model, on a packed mixture of a Hugging Face stream and files of tokens.

    python examples/pytorch/pretrain.py corpus       # writes a small corpus: Python's library, and its reference
    meshcut train examples/pytorch/pretrain.py --mesh data=4 --steps 100 --run-dir runs/mix --set corpus=corpus

Stop it at any time, and go on with `--set code_share=0.5 --allow-change data`. Each source keeps its place.
"""

import sys
import sysconfig
from functools import partial
from pathlib import Path

import datasets
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer, get_constant_schedule_with_warmup

import meshcut.torch
from meshcut.data import Feed, Stream, TokenFiles

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
SHARDS = 4


def build(mesh, name=MODEL, corpus="corpus", code_share=0.25, late_share=0.75, late_from=50, batch_size=8, length=256):
    tokenizer = AutoTokenizer.from_pretrained(name)
    end = tokenizer.eos_token_id

    def tokenize(row):
        return {"input_ids": [*tokenizer(row["text"], verbose=False).input_ids, end]}

    code = datasets.load_dataset("parquet", data_files=f"{corpus}/code/*.parquet", split="train", streaming=True)
    code = code.shuffle(seed=0, buffer_size=100).map(tokenize, remove_columns="text")
    shares = {0: float(code_share), int(late_from): float(late_share)}
    batch = Feed(
        {"prose": TokenFiles(f"{corpus}/prose", separator=end), "code": Stream(code, lanes=SHARDS)},
        weights={first: {"prose": 1 - share, "code": share} for first, share in shares.items()},
        batch_size=int(batch_size),
        length=int(length),
    )

    def make():
        model = AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32).train()
        return model, torch.optim.AdamW(model.parameters(), lr=1e-4)

    schedule = partial(get_constant_schedule_with_warmup, num_warmup_steps=5)
    return meshcut.torch.job(mesh, make, step, batch, schedule)


def logits_of(model, batch):
    """A token attends only to itself and the earlier tokens of its own document."""
    segments = batch["segments"]
    mask = (segments[:, None, :, None] == segments[:, None, None, :]).tril()
    return model(batch["inputs"], attention_mask=mask, position_ids=batch["positions"], use_cache=False).logits


def step(model, optimizer, batch):
    loss = torch.nn.functional.cross_entropy(logits_of(model, batch).flatten(0, 1), batch["targets"].flatten())
    loss.backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    optimizer.zero_grad()
    return {"loss": loss.item(), "documents": batch["segments"][:, -1].sum()}


def write_corpus(folder, name=MODEL):
    """The code stays text, which the job tokenises as it streams. The prose is tokenised once."""
    from pydoc_data.topics import topics

    modules = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-z]*.py"))
    parts = [part for module in modules for part in module.read_text("utf-8").split("\n\n\n") if len(part) < 2000]
    for shard in range(SHARDS):
        datasets.Dataset.from_dict({"text": parts[shard::SHARDS]}).to_parquet(f"{folder}/code/{shard}.parquet")
    sections = [section for text in topics.values() for section in text.split("\n\n\n")]
    datasets.Dataset.from_dict({"text": sections}).to_parquet(f"{folder}/prose.parquet")
    meshcut.tokenize(f"{folder}/prose.parquet", f"{folder}/prose", name, processes=2)


if __name__ == "__main__":
    write_corpus(*sys.argv[1:])
