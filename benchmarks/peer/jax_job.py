"""Turns a job file into the jitted step that a JAX user would write for it."""

import argparse
import importlib.util
import math
import re
import sys
from pathlib import Path

import expert_decoder
import jax
import numpy as np
from jax.sharding import Mesh, NamedSharding
from jax.sharding import PartitionSpec as P


def parse_mesh(text: str) -> dict[str, int]:
    return {name: int(size) for name, size in (axis.split("=") for axis in text.split(","))}


def add_arguments(parser: argparse.ArgumentParser):
    """The same as Meshcut's, so that one harness drives both."""
    parser.add_argument("job", type=Path)
    parser.add_argument("--mesh", type=parse_mesh, required=True, help="such as data=4,model=4")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--partitioner", choices=["shardy", "gspmd"], default="shardy")
    parser.add_argument("--expert", choices=expert_decoder.STYLES, help="add hand-placed constraints to decoder.py")
    parser.add_argument("--keep", nargs="*", default=[], choices=expert_decoder.ACTIVATIONS, help="with --expert")
    parser.add_argument("--cudnn", action="store_true", help="with --expert fsdp, use cuDNN's attention")


def device_count(args) -> int:
    return math.prod(args.mesh.values())


def load_module(path: Path):
    sys.path.insert(0, str(path.resolve().parent))
    spec = importlib.util.spec_from_file_location(path.stem, path)
    module = sys.modules[path.stem] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def shared_ending(name: str, other: str) -> int:
    pairs = list(zip(reversed(name.split("/")), reversed(other.split("/")), strict=False))
    return next((count for count, (ours, theirs) in enumerate(pairs) if ours != theirs), len(pairs))


def partition_specs(tree, rules):
    """An open leaf copies the annotated leaf of the same shape whose path ends most like its own
    ("opt/0/mu/embed" copies "params/embed"). With no such leaf it is replicated."""
    leaves, structure = jax.tree.flatten_with_path(tree)
    shapes = {jax.tree_util.keystr(path, simple=True, separator="/"): np.shape(leaf) for path, leaf in leaves}
    annotated = {}
    for name in shapes:
        if matches := [spec for pattern, spec in rules.items() if re.search(pattern, name)]:
            annotated[name] = matches[0]

    def partition_spec(name):
        alike = [other for other in annotated if shapes[other] == shapes[name] and shared_ending(name, other)]
        return annotated[max(alike, key=lambda other: shared_ending(name, other))] if alike else P()

    return structure.unflatten([partition_spec(name) for name in shapes])


class ShardedJob:
    def __init__(self, args, devices):
        jax.config.update("jax_use_shardy_partitioner", args.partitioner == "shardy")
        self.mesh = Mesh(np.array(devices).reshape(*args.mesh.values()), tuple(args.mesh))
        module = load_module(args.job)
        if args.expert:
            expert_decoder.apply(module, self.mesh, args.expert, args.keep, args.cudnn)
        self.job = job = module.build(mesh=args.mesh, **dict(setting.split("=", 1) for setting in args.set))
        self.state = self._abstract(jax.eval_shape(lambda: job.init(jax.random.key(0))), job.state_rules)
        self.batch = self._abstract(job.batch(0), job.batch_rules)
        self.state_shardings = jax.tree.map(lambda leaf: leaf.sharding, self.state)

    def _abstract(self, tree, rules):
        def leaf(array, spec):
            return jax.ShapeDtypeStruct(array.shape, array.dtype, sharding=NamedSharding(self.mesh, spec))

        return jax.tree.map(leaf, tree, partition_specs(tree, rules))

    def lower(self, platform: str = "cpu"):
        outputs = (self.state_shardings, NamedSharding(self.mesh, P()))
        jitted = jax.jit(self.job.step, out_shardings=outputs, donate_argnums=0)
        return jitted.trace(self.state, self.batch).lower(lowering_platforms=(platform,))

    def initial_state(self, seed: int):
        initialise = jax.jit(lambda seed: self.job.init(jax.random.key(seed)), out_shardings=self.state_shardings)
        return initialise(seed)

    def batch_at(self, step: int):
        def place(array, like):
            return jax.make_array_from_callback(like.shape, like.sharding, lambda index: array[index])

        return jax.tree.map(place, self.job.batch(step), self.batch)


def peak_bytes(compiled) -> int:
    m = compiled.memory_analysis()
    return m.argument_size_in_bytes + m.output_size_in_bytes + m.temp_size_in_bytes - m.alias_size_in_bytes
