"""Times Transformers' `generate` under `run.call`, beside eager PyTorch on the same cores and a read of the weights.

    taskset -c 0,1 python benchmarks/generation/tokens.py --tokens 32 256 [--sample] [--model NAME | --random]

A token's time is that of a whole call over its tokens, so it includes the prefill. No row stops, unless `--stop-after`.
"""

import argparse
import os
import tempfile
import time

import torch
import transformers

import meshcut
import meshcut.torch

SMOL = dict(vocab_size=49152, hidden_size=576, intermediate_size=1536, num_hidden_layers=30, num_attention_heads=9)
SMOL |= dict(num_key_value_heads=3, tie_word_embeddings=True, initializer_range=0.04, max_position_embeddings=8192)

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
parser.add_argument("--random", action="store_true", help="random weights in the default model's sizes")
parser.add_argument("--layers", type=int, default=30, help="with --random")
parser.add_argument("--workers", type=int, default=2)
parser.add_argument("--rows", type=int, default=8)
parser.add_argument("--tokens", type=int, nargs="+", default=[32, 256])
parser.add_argument("--repeats", type=int, default=3)
parser.add_argument("--sample", action="store_true")
parser.add_argument("--stop-after", type=int, help="every row stops after this many tokens")
parser.add_argument("--no-eager", action="store_true")
flags = parser.parse_args()


def timed(function, *args):
    start = time.perf_counter()
    return function(*args), time.perf_counter() - start


def sampler(count):
    how = dict(do_sample=True, temperature=0.9, top_p=0.95) if flags.sample else dict(do_sample=False)
    how |= dict(max_new_tokens=count, pad_token_id=0, eos_token_id=2, min_new_tokens=flags.stop_after or count)
    if flags.stop_after:
        how |= dict(logits_processor=[transformers.ForcedEOSTokenLogitsProcessor(32 + flags.stop_after, 2)])
    return lambda model, ids, mask: model.generate(ids, attention_mask=mask, **how)


def step(model, optimizer, ids):
    model(ids, labels=ids, use_cache=False).loss.backward()
    optimizer.step()
    optimizer.zero_grad()


def main(folder):
    torch.set_num_threads(len(os.sched_getaffinity(0)))
    torch.manual_seed(0)
    path = f"{folder}/model" if flags.random else flags.model
    if flags.random:
        config = transformers.LlamaConfig(**SMOL | {"num_hidden_layers": flags.layers})
        transformers.LlamaForCausalLM(config).save_pretrained(path)

    def make():
        model = transformers.AutoModelForCausalLM.from_pretrained(path, dtype=torch.float32)
        return model, torch.optim.SGD(model.parameters(), 1e-3)

    mask = (torch.arange(32) >= torch.arange(flags.rows)[:, None] * 3 % 24).long()
    ids, model = torch.randint(3, 4096, mask.shape) * mask, make()[0]
    flat = torch.cat([each.detach().flatten() for each in model.parameters()])
    reading_s, lines = min(timed(flat.sum)[1] for _ in range(10)), []
    lines.append(f"reading {flat.nbytes / 1e6:.0f} MB of weights: {reading_s * 1e3:.1f} ms")
    del flat
    job = meshcut.torch.job({"data": flags.workers}, make, step, lambda _: ids.clone())
    with meshcut.open(job, run_dir=f"{folder}/run", keep=1) as run:
        for count in flags.tokens:
            sample, ours, theirs = sampler(count), [], []
            got, first_s = timed(run.call, sample, ids, mask)
            print(f"first call: {first_s:.1f} s", flush=True)
            for _ in range(flags.repeats):
                ours.append(timed(run.call, sample, ids, mask)[1])
                wanted, eager_s = (got, 0) if flags.no_eager else timed(sample, model, ids, mask)
                theirs.append(eager_s)
            times = (" ".join(f"{x / (flags.stop_after or count) * 1e3:.1f}" for x in each) for each in (ours, theirs))
            line = (
                f"{count} tokens: first call {first_s - min(ours):.1f} s longer; "
                + "{} ms a token, eager {}".format(*times)
            )
            equal = (got[:, : wanted.size(1)] == wanted).all(1).sum()
            lines.append(line + ("" if flags.sample else f"; {equal} of {flags.rows} rows equal"))
    print("\n".join(lines))


with tempfile.TemporaryDirectory() as scratch:
    main(scratch)
