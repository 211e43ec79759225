"""Thirty PyTorch jobs as people write them, each beside a plain eager loop. It runs on release 0.2.0 too.

python -m benchmarks.pytorch.ordinary_jobs [REGEX]

A job is "right" if all its steps match, "refused" before its first step, or "stopped" after some steps that match.
The arithmetic of those marked `changes` differs from step to step, so no single program can be right for them.
"""

import collections
import contextlib
import copy
import dataclasses
import io
import logging
import re
import sys
import time
import warnings
from pathlib import Path
from types import SimpleNamespace

import jax
import numpy as np
import peft
import regex
import tokenizers
import torch
import tqdm
import transformers as hf
from torch import nn
from torch.nn import functional as F

import meshcut.torch
from tests.torch.eager_loop import initial_state, relative_error, tensors_of

STEPS, JOBS = 16, {}
WORDS = ["[PAD]", "[UNK]", *"the cat dog sat ran on under a mat log and slept".split()]  # noqa: SIM905
logger = logging.getLogger(__name__)


def ordinary(function):
    JOBS[function.__name__] = function, False


def changes(function):
    JOBS[function.__name__] = function, True


def rows(n, *shape):
    return torch.tensor(np.random.default_rng(n).normal(size=shape or (8, 6)), dtype=torch.float32)


def ids(n, count=4):
    return torch.tensor(np.random.default_rng(n).integers(1, len(WORDS), (count, 8)))


def texts(n):
    return [" ".join(WORDS[each] for each in row[: 3 + (n + at) % 5]) for at, row in enumerate(ids(n))]


def tokenizer():
    inner = tokenizers.Tokenizer(tokenizers.models.WordLevel({x: at for at, x in enumerate(WORDS)}, "[UNK]"))
    inner.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    return hf.PreTrainedTokenizerFast(tokenizer_object=inner, pad_token="[PAD]")


def mlp():
    return nn.Sequential(nn.Linear(6, 16), nn.GELU(), nn.Linear(16, 6))


def llama():
    sizes = {"hidden_size": 16, "intermediate_size": 32, "num_attention_heads": 2, "num_hidden_layers": 2}
    return hf.LlamaForCausalLM(hf.LlamaConfig(vocab_size=len(WORDS), use_cache=False, **sizes))


def error(model, x):
    return F.mse_loss(model(x), x.flip(1))


def job(loss_of, batch=rows, model=mlp, schedule=None, after=lambda model, loss: {}):
    def make():
        made = model()
        return made, torch.optim.SGD([each for each in made.parameters() if each.requires_grad], 0.05, 0.9)

    def step(model, optimizer, given):
        loss = loss_of(model, given)
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss.item(), **(after(model, loss) or {})}

    return make, step, batch, schedule


def language(model, given):
    return model(given["input_ids"], labels=given["input_ids"]).loss


# What collators return.


@ordinary
def texts_beside_the_ids():
    return job(language, lambda n: {"input_ids": ids(n), "text": texts(n)}, llama)


@ordinary
def batch_encoding():
    def loss(model, given):
        return model(**given, labels=given.input_ids.masked_fill(given.attention_mask == 0, -100)).loss

    encode = tokenizer()
    return job(loss, lambda n: encode(texts(n), padding="max_length", max_length=8, return_tensors="pt"), llama)


@ordinary
def flattened_with_python_lengths():
    def batch(n):
        tokens, cut = ids(n, 2).flatten().tolist(), 3 + n % 7
        return collate([{"input_ids": tokens[:cut]}, {"input_ids": tokens[cut:]}])

    collate = hf.DataCollatorWithFlattening(return_flash_attn_kwargs=True)
    return job(lambda model, given: model(**given).loss, batch, llama)


@dataclasses.dataclass
class Batch:
    x: torch.Tensor
    names: list[str]

    def to(self, device):
        return dataclasses.replace(self, x=self.x.to(device))


@ordinary
def dataclass_with_names():
    batch = lambda n: Batch(rows(n), [f"{n}-{row}" for row in range(8)])
    return job(lambda model, given: error(model, given.to("cpu").x) * len(given.names) / 8, batch)


@ordinary
def array_of_file_names():
    return job(lambda model, given: error(model, given[0]), lambda n: (rows(n).numpy(), np.array([f"{n}.png"] * 8)))


@ordinary
def metadata_with_paths():
    batch = lambda n: {"x": rows(n), "meta": [{"path": Path(f"{n}/{row}.png"), "size": (6, 6)} for row in range(8)]}
    return job(lambda model, given: error(model, given["x"]), batch)


@ordinary
def name_of_the_shard_is_logged():
    def loss(model, given):
        logger.info("Training on %s", given["shard"])
        return error(model, given["x"])

    return job(loss, lambda n: {"x": rows(n), "shard": f"part-{n // 10}"})


@ordinary
def mixup_with_a_python_float():
    def loss(model, given):
        x, lam = given
        return error(model, lam * x + (1 - lam) * x.roll(1, 0))

    return job(loss, lambda n: (rows(n), float(np.random.default_rng(n).beta(2, 2))))


@ordinary
def labels_are_masked_in_a_slice():
    def loss(model, given):
        labels = given["labels"]
        labels[:, :2] = -100
        return model(given["input_ids"], labels=labels).loss

    data = ids(0, 4 * STEPS)
    labels = data.clone()
    return job(loss, lambda n: {"input_ids": data[4 * n :][:4], "labels": labels[4 * n :][:4]}, llama)


@ordinary
def slice_is_normalised_in_place():
    data = rows(0, 8 * STEPS, 6)
    return job(lambda model, x: error(model, x.sub_(0.5).div_(2)), lambda n: data[8 * n :][:8])


@ordinary
def permuted_images():
    model = lambda: nn.Sequential(nn.Conv2d(3, 4, 3), nn.BatchNorm2d(4), nn.Flatten())
    return job(lambda model, x: model(x).relu().mean(), lambda n: rows(n, 4, 6, 6, 3).permute(0, 3, 1, 2), model)


@ordinary
def last_batch_is_kept_for_debugging():
    def loss(model, given):
        debug.last = given
        return error(model, given["x"])

    debug = SimpleNamespace()
    return job(loss, lambda n: {"x": rows(n), "text": texts(n)})


@changes
def task_name_picks_a_weight():
    loss = lambda model, given: error(model, given["x"]) * {"qa": 1.0, "nli": 0.5}[given["task"]]
    return job(loss, lambda n: {"x": rows(n), "task": "nli" if n % 2 else "qa"})


@changes
def tensors_in_a_plain_object():
    return job(lambda model, given: error(model, given.x), lambda n: SimpleNamespace(x=rows(n)))


# What the loop shares with the step.


class Trainer:
    def __init__(self):
        self.global_step, self.epoch, self.load_s = 0, 0, []

    def batch(self, n):
        start, self.global_step, self.epoch = time.perf_counter(), n, n // 5
        batch = rows(n)
        self.load_s.append(time.perf_counter() - start)
        return batch


@ordinary
def logs_every_tenth_step():
    def logs(model, loss):
        if trainer.global_step % 10 == 0:
            logger.info("step %d: %s", trainer.global_step, loss)

    return job(error, (trainer := Trainer()).batch, after=logs)


@ordinary
def prints_a_norm_now_and_then():
    def prints(model, loss):
        if trainer.global_step % 4 == 3:
            print("norm", model[0].weight.norm().item())

    return job(error, (trainer := Trainer()).batch, after=prints)


@ordinary
def prints_the_time_of_loading():
    prints = lambda *_: print(f"epoch {trainer.epoch}, loaded in {trainer.load_s[-1]:.3f} s")
    return job(error, (trainer := Trainer()).batch, after=prints)


@ordinary
def progress_bar():
    bar = tqdm.tqdm(file=io.StringIO())
    return job(error, lambda n: (bar.update(), rows(n))[1], after=lambda *_: bar.set_description("training"))


def with_scheduler(after):
    def schedule(optimizer):
        shared.scheduler = hf.get_linear_schedule_with_warmup(optimizer, 3, 2000)
        return shared.scheduler

    shared = SimpleNamespace()
    return job(error, schedule=schedule, after=lambda *_: after(shared.scheduler))


@ordinary
def prints_the_schedulers_rate():
    return with_scheduler(lambda scheduler: print(f"lr {scheduler.get_last_lr()[0]:.1e}"))


@changes
def reports_the_schedulers_rate():
    return with_scheduler(lambda scheduler: {"lr": scheduler.get_last_lr()[0]})


@changes
def auxiliary_loss_from_the_third_epoch():
    loss = lambda model, x: error(model, x) + (model(x).abs().mean() if trainer.epoch >= 2 else 0)
    return job(loss, (trainer := Trainer()).batch)


@changes
def gradient_reversal_is_switched_on():
    class Reverse(torch.autograd.Function):
        forward = staticmethod(lambda context, x: x.view_as(x))
        backward = staticmethod(lambda context, gradient: gradient * (-0.5 if trainer.epoch >= 2 else 0.0))

    return job(lambda model, x: error(lambda x: model[2](Reverse.apply(model[0](x))), x), (trainer := Trainer()).batch)


@changes
def label_smoothing_is_annealed():
    def batch(n):
        criterion.label_smoothing = 0.2 if n < 9 else 0.1
        return rows(n)

    criterion = nn.CrossEntropyLoss(label_smoothing=0.2)
    return job(lambda model, x: criterion(model(x), x.argmax(1)), batch)


@changes
def curriculum_sets_the_tokenizers_length():
    def batch(n):
        encode.backend_tokenizer.enable_padding(length=4 if n < 12 else 6)
        return rows(n)

    encode = tokenizer()
    return job(lambda model, x: error(model, x) * 4 / len(encode.backend_tokenizer.encode("the cat").ids), batch)


# Steps.


@ordinary
def weight_decay_by_a_compiled_pattern():
    def loss(model, given):
        decayed = [each for name, each in model.named_parameters() if not regex.search(r"norm|bias", name)]
        return language(model, given) + 1e-3 * sum(each.square().sum() for each in decayed)

    return job(loss, lambda n: {"input_ids": ids(n)}, llama)


@ordinary
def both_sides_use_the_tokenizer():
    def loss(model, given):
        given = given["input_ids"]
        return model(given, labels=given.masked_fill(given == encode.pad_token_id, -100)).loss

    def batch(n):
        longest = max(map(len, encode(texts(n))["input_ids"]))
        return encode(texts(n), padding="max_length", max_length=max(longest, 8), return_tensors="pt")

    encode = tokenizer()
    return job(loss, batch, llama)


@ordinary
def average_with_a_warm_up():
    @torch.no_grad()
    def update(model, _):
        model.updates = getattr(model, "updates", 0) + 1
        for slow, fast in zip(model.average.parameters(), model.net.parameters(), strict=True):
            slow.lerp_(fast, 1 - min(0.9, (1 + model.updates) / (10 + model.updates)))
        return {"drift": (model.average[0].weight - model.net[0].weight).norm()}

    model = lambda: nn.ModuleDict({"net": (net := mlp()), "average": copy.deepcopy(net).requires_grad_(False)})
    return job(lambda model, x: error(model.net, x), model=model, after=update)


@ordinary
def adversaries_take_turns():
    def make():
        models = nn.ModuleDict({"generator": mlp(), "critic": mlp()})
        return models, {name: torch.optim.Adam(each.parameters(), 1e-3, eps=1e-3) for name, each in models.items()}

    def step(models, optimizers, x):
        fake, losses = models.generator(x.flip(0)), {}
        for name, optimizer in reversed(optimizers.items()):
            models.critic.requires_grad_(is_critic := name == "critic")
            loss = F.softplus(models.critic(fake.detach()) - models.critic(x) if is_critic else -models.critic(fake))
            optimizer.zero_grad()
            loss.mean().backward()
            optimizer.step()
            losses[name] = loss.mean().item()
        return losses

    return make, step, rows, None


@ordinary
def scaled_and_clipped():
    def make():
        (model := mlp()).scaler = torch.amp.GradScaler("cpu", growth_interval=4)
        return model, torch.optim.AdamW(model.parameters(), 1e-2, eps=1e-3)

    def step(model, optimizer, x):
        optimizer.zero_grad()
        model.scaler.scale(loss := error(model, x)).backward()
        model.scaler.unscale_(optimizer)
        norm = nn.utils.clip_grad_norm_(model.parameters(), 0.5)
        model.scaler.step(optimizer)
        model.scaler.update()
        return {"loss": loss.item(), "norm": norm.item()}

    return make, step, rows, lambda optimizer: torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.02, 2000)


@ordinary
def checkpointed_lora():
    def model():
        (base := llama()).gradient_checkpointing_enable()
        return peft.get_peft_model(base, peft.LoraConfig(task_type="CAUSAL_LM", target_modules="all-linear")).train()

    return job(language, lambda n: {"input_ids": ids(n)}, model)


def eager_metrics(case, state):
    """Returns those of a loop that uses nothing of Meshcut's but the first weights."""
    make, step, batch, schedule = case()
    model, optimizer = make()
    for name, tensor in tensors_of(model).items():
        if name in state:
            tensor.data.copy_(torch.from_numpy(np.array(state[name])))
    scheduler, metrics = schedule and schedule(optimizer), []
    for n in range(STEPS):
        given = batch(n)
        if isinstance(given, tuple) and isinstance(given[0], np.ndarray):
            given = torch.from_numpy(given[0]), *given[1:]
        metrics.append(step(model, optimizer, given))
        if scheduler:
            scheduler.step()
    return metrics


def outcome(case):
    """Returns what becomes of a job, the number of steps that it takes, and the median seconds for feeding one."""
    made, got, times, verdict = meshcut.torch.job({"data": 1}, *case()), [], [], "right"
    try:
        first = state = initial_state(made)
    except Exception as error:
        return "refused" if isinstance(error, meshcut.BadInput) else "crashes", 0, np.nan
    made, step = meshcut.torch.job({"data": 1}, *case()), jax.jit(made.step)  # A batch loader builds its own.
    try:
        for n in range(STEPS):
            start, batch = time.process_time(), made.batch(n)
            made.frontend.confirm_step(n)
            times.append(time.process_time() - start)
            state, metrics = step(state, batch)
            got.append(metrics)
    except Exception as error:
        verdict = "stopped" if isinstance(error, meshcut.BadInput) else "crashes"
    pairs = zip(got, eager_metrics(case, first), strict=False)
    is_wrong = any(not relative_error(ours[name], float(x)) < 1e-3 for ours, own in pairs for name, x in own.items())
    return "WRONG" if is_wrong else verdict, len(got), np.median(times[2:] or np.nan)


def main():
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    counts = collections.Counter()
    for name, (case, has_changes) in JOBS.items():
        if re.search(sys.argv[1] if sys.argv[1:] else "", name):
            with contextlib.redirect_stdout(io.StringIO()):
                verdict, steps, each_s = outcome(case)
            counts[kind := "changes" if has_changes else "ordinary", verdict] += 1
            print(f"{name:40} {kind:9} {verdict:8} {steps:3} steps {each_s * 1e3:7.1f} ms a step", flush=True)
    print(*(f"{count:3} {kind} {verdict}" for (kind, verdict), count in sorted(counts.items())), sep="\n")


if __name__ == "__main__":
    main()
