"""A small job with one mistake in it, chosen by `--set mistake=NAME`. A comment marks each line that is to blame."""

import dataclasses

import jax
import jax.numpy as jnp
import numpy as np
from jax.extend.core import Primitive
from jax.sharding import PartitionSpec as P

import meshcut

mystery_p = Primitive("mystery")
mystery_p.def_abstract_eval(lambda x: x)


def with_step(function):
    return {"step": lambda state, batch: ({"w": function(state["w"])}, {})}


def failing_batch(step):
    raise FileNotFoundError("corpus.bin")  # failing_batch


MISTAKES = {
    "none": {},
    "unknown_axis": {"state_rules": {"w": P("modle")}},
    "repeated_axis": {"state_rules": {"w": P("data", "data")}},
    "long_sharding": {"state_rules": {"w": P("data", None, "model")}},
    "unmatched_rule": {"state_rules": {"^weights$": P("data")}},
    "bad_pattern": {"state_rules": {"w(": P("data")}},
    "tuple_sharding": {"state_rules": {"w": ("data", None)}},
    "rules_list": {"state_rules": [P("data")]},
    "step_not_function": {"step": 3},
    "memory_text": {"memory_per_device": "plenty"},
    "rtol_text": {"rtol": "tight"},
    "numpy_init": {"init": lambda key: {"w": np.random.default_rng(key).normal()}},  # numpy_init
    "function_in_state": {"init": lambda key: {"w": jnp.ones(3), "activation": jax.nn.relu}},
    "no_metrics": {"step": lambda state, batch: state},
    "swapped_results": {"step": lambda state, batch: ({"loss": 0.0}, state)},
    "changed_shape": with_step(lambda w: w[1:]),
    "changed_dtype": with_step(lambda w: w.astype(jnp.bfloat16)),
    "python_branch": with_step(lambda w: w if w.sum() > 0 else -w),  # python_branch
    "shape_error": with_step(lambda w: w @ jnp.ones(3)),  # shape_error
    "debug_print": with_step(lambda w: jax.debug.print("{}", w) or w),  # debug_print
    "shard_map": with_step(lambda w: jax.shard_map(jnp.sin, in_specs=P(), out_specs=P())(w)),  # shard_map
    "callback": with_step(lambda w: jax.pure_callback(np.sin, w, w)),  # callback
    "no_rule": with_step(mystery_p.bind),
    "constraint_axis": with_step(lambda w: meshcut.constrain(w, P("rows"))),  # constraint_axis
    "constraint_rank": with_step(lambda w: meshcut.constrain(w.sum(), P("data")) + w),  # constraint_rank
    "own_collective": with_step(lambda w: jax.lax.psum(w, "data")),  # own_collective
    "text_batch": {"batch": lambda step: {"x": "hello"}},
    "text_array": {"batch": lambda step: {"x": np.array(["hello"])}},
    "failing_batch": {"batch": failing_batch},
    "evaluate_alone": {"evaluate": lambda state, batch: {}},
}


def build(mesh, mistake):
    if mistake == "returns_nothing":
        return None
    job = meshcut.Job(
        mesh,
        init=lambda key: {"w": jax.random.normal(key, (1024, 512))},
        batch=lambda step: {"x": np.ones((8, 1024), np.float32)},
        step=lambda state, batch: (state, {"loss": (batch["x"] @ state["w"]).mean()}),
    )
    return dataclasses.replace(job, **MISTAKES[mistake])
