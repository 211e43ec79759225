"""Runs PyTorch's operator database (OpInfo) through the interpreter, forward and backward, against eager PyTorch.

    python -m tests.torch.ops.opinfo --jobs 16 [--dtypes float32,int64] [--samples 5] [--only REGEX] [-v]

Each sample is *right*, *refused* with BadInput, *crashed* with another exception, or *wrong*. The run fails if any is
wrong or crashed.
"""

import argparse
import multiprocessing
import re
import sys
import warnings
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import cache

import jax
import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import registry
from meshcut.frontend.torch.tracing import interpreter
from tests.torch.ops.support import eager, replayed

DTYPES = "float32,int64,bool,bfloat16,float64,int8,complex64"
TOLERANCES = {torch.float64: 1e-7, torch.complex128: 1e-7, torch.bfloat16: 3e-2, torch.float16: 4e-3}
"""The greatest error, relative to an element's size or to the array's typical size. It is 1e-4 for other floats."""

UNDEFINED = re.compile(r"(new_)?empty(_like|_strided|_permuted)?|resize_|resize_as_|empty_permuted")
"""These leave memory as they find it, so only the shapes and dtypes are compared."""
DEFINED_PART = {
    "mode": lambda values, places: values.detach(),
    "linalg.eigh": lambda values, vectors: (values, vectors.abs()),
    "linalg.svd": lambda u, s, vh: (s, (u[..., : s.shape[-1]] * s[..., None, :]) @ vh[..., : s.shape[-1], :]),
    "svd": lambda u, s, v: (s, (u[..., : s.shape[-1]] * s[..., None, :]) @ v[..., : s.shape[-1]].mH),
}
"""PyTorch defines neither the signs of these vectors nor which place of a mode it returns, so the rest is compared."""
ANY_TIE = ("topk", "kthvalue", "median", "nanmedian", "masked.median", "sort", "argsort", "msort")
"""PyTorch does not say which of several equal elements these return, so their samples are made free of ties."""

NAN_GRADIENT = ("prod", "masked.prod")
"""For a tensor that it cannot look at, autograd leaves a NaN factor out of its own gradient. Eager PyTorch divides."""
EDGES = {
    "nan": lambda _: torch.nan,
    "inf": lambda _: torch.inf,
    "-inf": lambda _: -torch.inf,
    "max": lambda limits: limits.max,
    "min": lambda limits: limits.min,
    "zero": lambda _: 0,
    "whole": lambda _: 1,
}
"""What `--edge` puts in place of one element of each sample. "whole" also rounds all others, to meet kinks and ties."""


@cache
def database():
    with warnings.catch_warnings(action="ignore"):
        from torch.testing._internal.common_methods_invocations import op_db

    return {each.full_name: each for each in op_db}


def samples(info, dtype, most=None):
    """Returns an operator's samples, or `most` that are spread over them."""
    torch.manual_seed(0)
    found = list(info.sample_inputs("cpu", dtype)) if dtype in info.supported_dtypes("cpu") else []
    return (
        found
        if not most or len(found) <= most
        else [found[(2 * at + 1) * len(found) // (2 * most)] for at in range(most)]
    )


def as_function(info, sample, dtype, edge=None):
    """Returns a function of a sample's tensors that gives results and gradients, its inputs, and its eager results."""
    arguments = (sample.input, *sample.args), sample.kwargs
    tensors = [each for each in private.leaves(arguments) if isinstance(each, torch.Tensor)]
    has_gradient = info.supports_autograd and dtype in info.supported_backward_dtypes("cpu")
    wanted = [False] * len(tensors)
    if has_gradient and (dtype.is_floating_point or dtype.is_complex):
        wanted = [each.is_floating_point() or each.is_complex() for each in tensors]

    def function(*inputs):
        inputs = [each.requires_grad_() if flag else each for each, flag in zip(inputs, wanted, strict=True)]
        given = iter(inputs)
        args, kwargs = private.map_leaves(lambda x: next(given) if isinstance(x, torch.Tensor) else x, arguments)
        returned = info.op(*args, **kwargs)
        results = private.leaves(DEFINED_PART[info.name](*returned) if info.name in DEFINED_PART else returned)
        outputs = [each for each in results if isinstance(each, torch.Tensor) and each.requires_grad]
        if not outputs:
            return results
        weights = [torch.arange(x.numel()).add(1).double().sin().reshape(x.shape).to(x.dtype) for x in outputs]
        variables = [each for each in inputs if each.requires_grad]
        return results, torch.autograd.grad(outputs, variables, weights, materialize_grads=True)

    inputs = [each.detach().resolve_conj().clone(memory_format=torch.contiguous_format) for each in tensors]
    if edge:
        if not (inputs and inputs[0].is_floating_point() and inputs[0].numel() > 2):
            return None
        if edge == "whole":
            inputs = [each.round() if each.is_floating_point() else each for each in inputs]
        inputs[0].view(-1)[inputs[0].numel() // 2] = EDGES[edge](torch.finfo(inputs[0].dtype))
    if info.name in ANY_TIE and not sample.kwargs.get("stable") and inputs[0].numel():
        if inputs[0].numel() > (2 if dtype == torch.bool else 127 if dtype.itemsize < 4 else 1 << 20):
            return None
        inputs[0] = (
            torch.randperm(inputs[0].numel())
            .reshape(inputs[0].shape)
            .to(dtype)
            .where(inputs[0] == inputs[0], inputs[0])
        )
    if info.name in NAN_GRADIENT and inputs[0].isnan().any():
        wanted[0] = False
    for count in range(len(wanted), -1, -1):  # Some arguments, such as a loss's weights, may not have a gradient.
        wanted[count:] = [False] * (len(wanted) - count)
        try:
            return function, inputs, eager(function, *inputs)
        except Exception:
            continue
    return None


def difference(result, expected, compares_values):
    """Says how a result differs from eager PyTorch's, or returns None."""
    if result is None or expected is None:
        return None if result is expected else "one is None"
    if (result.shape, result.dtype) != (expected.shape, expected.dtype):
        return f"{result.dtype}{list(result.shape)} in place of {expected.dtype}{list(expected.shape)}"
    if not compares_values or not expected.numel():
        return None
    expected = expected.detach().resolve_conj()
    rtol = TOLERANCES.get(expected.dtype, 1e-4) if expected.is_floating_point() or expected.is_complex() else 0
    typical = max(1.0, float(expected.abs().double().nan_to_num(0, 0, 0).median())) if rtol else 0
    try:
        torch.testing.assert_close(result, expected, rtol=rtol, atol=rtol * typical, equal_nan=True)
    except AssertionError as error:
        return " ".join(str(error).split("\n")[2:4])
    return None


def judge(info, sample, dtype, edge=None):
    """Returns the verdict on one sample and the reason, or None for a sample that eager PyTorch cannot run densely."""
    tensors = [x for x in private.leaves((sample.input, sample.args)) if isinstance(x, torch.Tensor)]
    if any(x.layout != torch.strided for x in tensors) or not (made := as_function(info, sample, dtype, edge)):
        return None
    function, inputs, expected = made
    state = torch.get_rng_state()
    is_random = _draws(function, inputs)
    torch.set_rng_state(state)
    try:
        results, failed = replayed(function, *inputs)
    except BadInput as error:
        return "refused", str(error).splitlines()[0]
    except Exception as error:
        return "crashed", f"{type(error).__name__}: {str(error)[:200]}"
    if any("more bins than its minlength" in each for each in failed):
        return "refused", "The step fails, because the result has another shape for this data."
    if failed or len(results) != len(expected):
        return "wrong", f"{failed}, {len(results)} results"
    compares_values = not is_random and not UNDEFINED.fullmatch(info.name)
    for position, pair in enumerate(zip(results, expected, strict=True)):
        if (found := difference(*pair, compares_values)) and not _is_as_accurate(function, inputs, position, *pair):
            return "wrong", f"result {position}: {found}"
    return "right", ""


def _is_as_accurate(function, inputs, position, result, expected):
    """Tells whether a result is at most four times as far as eager PyTorch's from what it computes in 64 bits."""
    if result is None or (result.shape, result.dtype) != (expected.shape, expected.dtype) or result.itemsize == 1:
        return False
    wide = [x.cdouble() if x.is_complex() else x.double() if x.is_floating_point() else x for x in inputs]
    try:
        exact = eager(function, *wide)[position].detach()
    except RuntimeError:
        return False
    if not difference(result, exact.to(result.dtype), True):
        return True
    ours, theirs = ((each.detach().to(exact.dtype) - exact).abs() for each in (result, expected))
    return bool(
        torch.equal(result.isfinite(), expected.isfinite())
        and ours.nan_to_num(0, 0).max() <= 4 * theirs.nan_to_num(0, 0).max()
    )


def _draws(function, inputs):
    """Tells whether eager PyTorch draws random numbers for a call. Their distributions are tested elsewhere."""
    drawn = []

    class Watch(private.DispatchMode):
        def __torch_dispatch__(self, op, types, args=(), kwargs=None):
            state = torch.get_rng_state() if torch.Tag.nondeterministic_seeded in op.tags else None
            result = op(*args, **kwargs or {})
            drawn.append(state is not None and not torch.equal(state, torch.get_rng_state()))
            return result

    with Watch():
        eager(function, *inputs)
    return any(drawn)


def run(name, dtype, most=None, edge=None):
    """Returns the verdicts on an operator's samples, and the ATen operators that were translated for them."""
    torch.set_num_threads(1)
    info, verdicts = database()[name], []
    with warnings.catch_warnings(action="ignore"):
        for sample in samples(info, dtype, most):
            if verdict := judge(info, sample, dtype, edge):
                verdicts.append((*verdict, "" if verdict[0] == "right" else sample.summary()[:300]))
    used = {signature[0] for signature, _ in interpreter._KERNELS}
    return verdicts, {op.name() for op in used}


def _run_and_forget(job):
    found = run(*job)
    interpreter._KERNELS.clear()
    jax.clear_caches()
    return found


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--dtypes", default=DTYPES)
    parser.add_argument("--samples", type=int, help="the most for each operator and dtype")
    parser.add_argument("--edge", choices=EDGES, help="a value to put into each sample")
    parser.add_argument("--only", default="", help="a regular expression for the operators' names")
    parser.add_argument("-v", "--verbose", action="store_true", help="also list what is refused")
    flags = parser.parse_args()
    names = [name for name in database() if re.search(flags.only, name)]
    jobs = [
        (name, getattr(torch, dtype), flags.samples, flags.edge) for dtype in flags.dtypes.split(",") for name in names
    ]
    totals, whole, used = defaultdict(Counter), defaultdict(Counter), set()
    with ProcessPoolExecutor(flags.jobs, multiprocessing.get_context("fork")) as pool:
        for (name, dtype, *_), (verdicts, ops) in zip(jobs, pool.map(_run_and_forget, jobs), strict=True):
            counts = Counter(verdict for verdict, _, _ in verdicts)
            totals[dtype] += counts
            whole[dtype].update({"all": int(bool(counts)), "right": int(set(counts) == {"right"})})
            used |= ops if counts["right"] else set()
            for kind in ("wrong", "crashed", "refused")[: 2 + flags.verbose]:
                for _, reason, sample in [each for each in verdicts if each[0] == kind][:1]:
                    print(f"{kind} {name} {dtype} {counts[kind]}/{len(verdicts)}: {reason}\n    {sample}", flush=True)
    for dtype, counts in totals.items():
        print(f"{dtype}: {dict(counts)}; every sample is right for {whole[dtype]['right']} of {whole[dtype]['all']}")
    reached = {name.partition(".")[0].removesuffix("_") for name in used}
    missed = sorted({name.partition(".")[0].removesuffix("_") for name in registry.TRANSLATIONS} - reached)
    print(f"{len(used)} ATen overloads were computed. Translations that no sample reached: {' '.join(missed)}")
    return int(any(counts["wrong"] or counts["crashed"] for counts in totals.values()))


if __name__ == "__main__":
    sys.exit(main())
