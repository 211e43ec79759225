"""Teaches a published chat model to add, with GRPO: sample with `generate`, score in Python, and take a step.

    python examples/pytorch/grpo.py --rounds 20 --run-dir runs/grpo

Run it again, and it goes on from its last commit with the same bits.
"""

import argparse
import random
import re

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

import meshcut
import meshcut.torch

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--name", default="HuggingFaceTB/SmolLM2-135M-Instruct")
parser.add_argument("--workers", type=int, default=2)
parser.add_argument("--rounds", type=int, default=20)
parser.add_argument("--new-tokens", type=int, default=32)
parser.add_argument("--run-dir", default="runs/grpo")
flags = parser.parse_args()
PROMPTS, GROUP, LENGTH = 2, 4, 56
tokenizer = AutoTokenizer.from_pretrained(flags.name, padding_side="left")


def make():
    model = AutoModelForCausalLM.from_pretrained(flags.name, dtype=torch.float32)
    return model, torch.optim.AdamW(model.parameters(), lr=1e-5)


def questions(number):
    """Returns each prompt once for each member of its group, and the answers."""
    rng = random.Random(number)
    pairs = [pair for _ in range(PROMPTS) for pair in [(rng.randrange(50), rng.randrange(50))] * GROUP]
    chats = [[{"role": "user", "content": f"What is {a} + {b}?"}] for a, b in pairs]
    padded = {"padding": "max_length", "max_length": LENGTH, "return_tensors": "pt"}
    return dict(tokenizer.apply_chat_template(chats, add_generation_prompt=True, **padded)), [a + b for a, b in pairs]


def sample(model, prompts):
    return model.generate(**prompts, do_sample=True, top_k=0, max_new_tokens=flags.new_tokens)


def score(sequences, prompts, answers):
    """A sample gains for the right answer, and loses a little for its length. It is judged against its group."""
    sequences = torch.nn.functional.pad(sequences, (0, LENGTH + flags.new_tokens - sequences.size(1)))
    stops = sequences[:, LENGTH:] == tokenizer.eos_token_id
    is_sampled = stops.cumsum(1) - stops.long() == 0
    texts = [tokenizer.decode(row[kept]) for row, kept in zip(sequences[:, LENGTH:], is_sampled, strict=True)]
    is_right = torch.tensor([str(a) in re.findall(r"\d+", text) for a, text in zip(answers, texts, strict=True)])
    groups = (is_right.float() - 0.01 * is_sampled.sum(1)).view(PROMPTS, GROUP)
    advantages = (groups - groups.mean(1, keepdim=True)) / (groups.std(1, keepdim=True) + 1e-4)
    mask = torch.cat([prompts["attention_mask"], is_sampled], 1)
    return {"ids": sequences, "mask": mask, "advantages": advantages.flatten(), "is_right": is_right}


def step(model, optimizer, batch):
    ids, mask = batch["ids"], batch["mask"]
    positions = (mask.cumsum(1) - 1).clamp(min=0)
    outputs = model(ids, mask, position_ids=positions, logits_to_keep=flags.new_tokens + 1, use_cache=False)
    logprobs = outputs.logits[:, :-1].log_softmax(-1).gather(-1, ids[:, LENGTH:, None])[..., 0]
    loss = -(logprobs * batch["advantages"][:, None] * mask[:, LENGTH:]).sum() / mask[:, LENGTH:].sum()
    loss.backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    optimizer.zero_grad()
    return {"right": batch["is_right"].float().mean().item(), "length": mask[:, LENGTH:].sum(1).float().mean().item()}


def example(number):
    """This batch only tells Meshcut the shapes."""
    prompts, answers = questions(number)
    return score(prompts["input_ids"], prompts, answers)


with meshcut.open(meshcut.torch.job({"data": flags.workers}, make, step, example), run_dir=flags.run_dir) as run:
    while run.steps_done < flags.rounds:
        prompts, answers = questions(run.steps_done)
        metrics = run.step(score(run.call(sample, prompts), prompts, answers))
        print(f"round {run.steps_done}: {metrics['right']:.0%} right, {metrics['length']:.1f} tokens", flush=True)
print("digest", run.result.state_digest)
