"""Builds a job in a process that is thrown away afterwards, and says what it computes (see library_settings.py)."""

import contextlib
import dataclasses
import hashlib
import importlib
import os
import pickle
import random
import sys
from collections.abc import Callable
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.api.outlines import Build, Outline
from meshcut.data import Rows
from meshcut.frontend.jax.from_jaxpr import import_jaxpr
from meshcut.frontend.jax.jaxprs import make_jaxpr, shape_of
from meshcut.frontend.jax.placement import ConstraintPolicy
from meshcut.ir.keys import to_stored
from meshcut.ir.printer import describe_params
from meshcut.jax_compat import answer_reads, evaluate_now
from meshcut.job import Job, as_target, in_caller, load
from meshcut.job.data_sample import sample_of
from meshcut.job.jax_settings import JaxSettings, set_jax_settings
from meshcut.rules import decomposition_for
from meshcut.system.threads import unstarved_clock_s

_SEED = 0x6D657368
_FIRST_BATCHES = 3
"""A warm-up or a decay, which a PyTorch job's batches carry, does not show in the first."""
LATE_BATCHES_S = 1.0
"""Later ones are made for this long, at numbers that double. So one that reads all the data before it ends that."""
_DENSE = 64
"""If there is time left, all the batches before this one are made."""

MOST_READS, MOST_READ_BYTES = 256, 256 << 20
"""Nothing is known of a job that reads more of its JAX arrays than this."""


class _Departure(BaseException):
    """The job reads an array whose value cannot be had. Its own handlers must not catch this."""


def outline_of(build: Build, settings: JaxSettings, builds_in_trace: bool, guide: Outline | None) -> Outline | None:
    """Returns the outline of the job's functions, its first batches, and some of the later ones.

    A fork cannot compute a JAX array. If the job reads one, the value comes from `guide`, a fresh process's outline.
    """
    answers = list(guide.answers if guide else ())

    def value_of(jaxpr: Any) -> np.ndarray:
        asked = _outline(jaxpr, [])
        if guide:  # An outline is only a sample, so those that look alike are taken in their order.
            for number in (number for number, (each, _) in enumerate(answers) if asked.is_like(each)):
                return answers.pop(number)[1]
            raise _Departure
        answers.append((asked, evaluate_now(jaxpr)))
        if len(answers) > MOST_READS or sum(value.nbytes for _, value in answers) > MOST_READ_BYTES:
            raise _Departure
        return answers[-1][1]

    try:
        jaxpr, arrays, late = _trace(build, settings, builds_in_trace, value_of)
        return _outline(jaxpr, arrays)._replace(answers=tuple(answers), batches=len(late))
    except _Departure:
        return Outline("", []) if guide else None


def _trace(
    build: Build, settings: JaxSettings, builds_in_trace: bool, value_of: Callable[[Any], np.ndarray]
) -> tuple[Any, list[Any], list[int]]:
    """Returns one jaxpr of all the job's functions, its other arrays, and the numbers of its late batches."""
    spec, mesh = pickle.loads(build.arguments)
    spec, late = dataclasses.replace(spec, is_imported=True), list[int]()
    _start_alike(build, spec, settings)
    built = None if builds_in_trace else load.load_job(spec, mesh)
    arrays: list[Any] = []

    def batch_like(batch: Any) -> Any:
        for leaf in jax.tree.leaves(batch):
            arrays.extend([] if isinstance(leaf, jax.core.Tracer) else [leaf[:1] if isinstance(leaf, Rows) else leaf])
        return jax.tree.map(lambda x: x if isinstance(x, jax.Array) else jnp.zeros_like(shape_of(x)), batch)

    def everything() -> list[Any]:
        answer_reads(value_of)
        job: Job = built or load.load_job(spec, mesh)
        state = jax.jit(job.init)(jax.random.key(0))
        arrays.extend(np.array(divmod(seed, 1 << 32), np.float64) for seed in job.frontend.seeds())
        with contextlib.suppress(Exception):  # The data may end there.
            for number in range(1, _FIRST_BATCHES):
                batch_like(job.batch(number))
            deadline = unstarved_clock_s() + LATE_BATCHES_S
            for number in _late_numbers(build.steps)[: build.batches]:
                if build.batches is None and unstarved_clock_s() > deadline:
                    break
                late.append(number)
                batch_like(job.batch(number))
        calls = [(job.step, job.batch), *((each.evaluate, each.batches[0]) for each in job.evaluations.values())]
        calls += [(job.evaluate, job.eval_batch)] if job.evaluate and job.eval_batch else []
        return jax.tree.leaves([state, *(jax.jit(function)(state, batch_like(make(0))) for function, make in calls)])

    return make_jaxpr(everything, [], mesh, "the job").jaxpr, arrays, late


def _late_numbers(steps: int) -> list[int]:
    doubling = sorted({min(2**power, steps - 1) for power in range(2, steps.bit_length() + 1)})
    return [number for number in dict.fromkeys([*doubling, *range(min(steps, _DENSE))]) if number >= _FIRST_BATCHES]


def _outline(jaxpr: Any, arrays: list[Any]) -> Outline:
    graph = import_jaxpr(jaxpr, decomposition_for, "cpu", constraints=ConstraintPolicy(ignore_all=True))
    operations = [(op.name, describe_params(op), [str(each.type) for each in op.results]) for op in graph.walk()]
    used = [*(operand for op in graph.walk() for operand in op.operands), *graph.results]
    arrays += [value.constant for value in used if value.constant is not None]
    # All is sorted, since a job that iterates over a set has another order in each process.
    hosted = (np.asarray(to_stored(each)) for each in arrays)
    samples = sorted((str(each.dtype), each.shape, sorted(np.frombuffer(sample_of(each)))) for each in hosted)
    text = repr([sorted(operations), [each[:2] for each in samples]])
    return Outline(hashlib.sha256(text.encode()).hexdigest(), [np.array(each[2]).tobytes() for each in samples])


def _start_alike(build: Build, spec: load.JobSpec, settings: JaxSettings) -> None:
    """Has a fork and a fresh process differ only in what the caller has done to its modules and its libraries."""
    set_jax_settings(settings | {"jax_platforms": "cpu"})
    for name in ("devices", "local_devices", "device_count", "local_device_count"):
        setattr(jax, name, partial(_on_the_host, getattr(jax, name)))
    jax.default_backend = lambda: "cpu"
    if torch := sys.modules.get("torch"):  # A fork lacks the threads of its pool.
        torch.set_num_threads(1)
    jax.clear_caches()
    sys.path[:] = [os.path.dirname(os.path.realpath(spec.path)), *in_caller.search_path_for(spec.path)]
    for name in in_caller.namesakes(spec.path):  # These are another job's.
        del sys.modules[name]
    with as_target(spec.accelerator):  # The arrays that these make are values in the caller, and so must be here.
        for name in build.shared:
            importlib.import_module(name)
        if build.has_job_module:
            load.import_job(spec.path)
    random.seed(_SEED)
    # It has no `seed_seq` once the caller has seeded it, which is a setting.
    if np.random.get_bit_generator().seed_seq is not None:  # type: ignore[attr-defined]
        np.random.seed(_SEED)


def _on_the_host(question: Any, *_: Any, **__: Any) -> Any:
    return question(backend="cpu")
