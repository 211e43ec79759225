"""Shows whether Meshcut rounds worse than eager PyTorch, by comparing each with eager PyTorch in float64.

meshcut train examples/pytorch/fine_tune.py --mesh data=4 --steps 1 --run-dir RUN
python -m benchmarks.pytorch.rounding RUN [--steps 20]

It prints the error of each operator at SmolLM2's sizes, and then that of the run's first gradients. With --steps it
prints eager PyTorch's losses, also from weights that are moved at random by their last bit, with seeds from 1 on.
"""

import argparse
import collections
import runpy
import tempfile
from functools import partial
from unittest import mock

import safetensors.torch
import torch
from torch.nn import functional

import meshcut.torch
from tests.torch.ops.support import replayed

OPERATORS = {
    "linear": (functional.linear, (512, 1536), (576, 1536)),
    "RMS norm": (lambda x, scale: x * torch.rsqrt(x.pow(2).mean(-1, keepdim=True) + 1e-5) * scale, (512, 576), (576,)),
    "SiLU": (functional.silu, (512, 1536)),
    "attention": (lambda *x: functional.scaled_dot_product_attention(*x, is_causal=True), *[(8, 9, 64, 64)] * 3),
    "log-softmax": (lambda x: (4 * x).log_softmax(-1), (64, 49152)),
    "gradient norm": (torch.linalg.vector_norm, (49152, 576)),
    "Adam's update": (lambda w, m, v: w.addcdiv(m.lerp(v, 0.1), v.abs().sqrt() / 0.03 + 1e-8), *[(576, 576)] * 3),
}


def error(got, want):
    return float((got.double() - want).norm() / want.norm())


def with_gradients(function, *operands):
    operands = [each.detach().requires_grad_() for each in operands]
    (result := function(*operands)).square().sum().backward()
    return [result.detach(), *(each.grad for each in operands)]


def compare_operators():
    for name, (function, *shapes) in OPERATORS.items():
        run, operands = partial(with_gradients, function), list(map(torch.randn, shapes))
        want = run(*(each.double() for each in operands))
        report(name, *(max(map(error, got, want)) for got in (replayed(run, *operands)[0], run(*operands))))


class InFloat64(torch.overrides.TorchFunctionMode):
    """Skips the casts to float32 that Transformers makes for its norms and its loss, even in a model of float64."""

    def __torch_function__(self, function, types, args=(), kwargs=None):
        is_cast = function is torch.Tensor.float or (function is torch.Tensor.to and args[1:] == (torch.float32,))
        return args[0] if is_cast and args[0].dtype == torch.float64 else function(*args, **kwargs or {})


def train(dtype, steps, seed=0):
    """Runs the example in eager PyTorch, and returns its losses and Adam's first moments."""
    with mock.patch.object(meshcut.torch, "job", lambda mesh, *arguments, batch_size: (*arguments, batch_size)):
        make, step, rows, schedule, size = runpy.run_path("examples/pytorch/fine_tune.py")["build"]({})
    model, optimizer = make()
    torch.manual_seed(seed)
    for each in model.parameters() if seed else ():
        each.data = each.data.nextafter(each.data + torch.randint_like(each, -1, 2))
    scheduler, losses = schedule(optimizer), []
    for n in range(steps):
        batch = rows[torch.arange(n * size, (n + 1) * size) % len(rows)]
        with InFloat64():
            losses.append(step(model.to(dtype), optimizer, batch)["loss"])
        scheduler.step()
    return losses, {name: optimizer.state[each]["exp_avg"] for name, each in model.named_parameters()}


def compare_gradients(run_dir):
    with tempfile.TemporaryDirectory() as folder:
        meshcut.export(run_dir, path := f"{folder}/moments.safetensors", step=1, only="/exp_avg$")
        ours = {name.split("/")[1]: each.clone() for name, each in safetensors.torch.load_file(path).items()}
    (_, theirs), (_, want), kinds = train(torch.float32, 1), train(torch.float64, 1), collections.defaultdict(list)
    for name in want:
        kinds[name.split(".")[-2]].append(name)
    for kind, names in kinds.items():
        report(kind, *(max(error(got[name], want[name]) for name in names) for got in (ours, theirs)))


def report(name, ours, theirs):
    print(f"{name:26} Meshcut {ours:.1e}   eager float32 {theirs:.1e}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run_dir")
    parser.add_argument("--steps", type=int, default=0)
    arguments = parser.parse_args()
    torch.manual_seed(0)
    compare_operators()
    compare_gradients(arguments.run_dir)
    for dtype, seed in ((torch.float64, 0), *((torch.float32, seed) for seed in range(4))) if arguments.steps else ():
        print(f"{dtype}, seed {seed}:", *(f"{x:.6f}" for x in train(dtype, arguments.steps, seed)[0]))
