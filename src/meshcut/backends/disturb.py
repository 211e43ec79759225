"""A test mode that gives every copy of a rounded float different last bits, as XLA and sharding may by chance.

`MESHCUT_DISTURB=SEED` switches it on for everything that is compiled. A program that relies on two copies being equal
then goes wrong on any machine, and not only where XLA happens to fuse them differently. It flips low bits of

- the result of each instruction that rounds,
- each all-reduce or reduce-scatter of rounded terms, and
- each reading of a result that XLA could compute again inside each of its users.

The flip is a hash of the element and of the place in the program. So elements that tie in one copy still tie, and all
devices agree. Results that are exact in any order, such as whole numbers or a product with 1, are left alone.
"""

import os
import random
from collections import Counter
from collections.abc import Sequence
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.errors import BadInput
from meshcut.rules.ops.elementwise import MATERIALIZE
from meshcut.rules.rounding import Arithmetic, arithmetic_of, examined_by, is_inner_product, name_of, outcomes_of
from meshcut.sharding import ReduceOp
from meshcut.spmd import Array, Compute, Instruction, MakePartial, Program, Reshard

# It showed at once that examples/moe.py could be off by 47% of its update. It is off because it makes results less
# exact on purpose, and code larger. Turn it on to test a pass or a rule (journal/decisions.md).
VARIABLE = "MESHCUT_DISTURB"
_FLIPPED_BITS = {"float64": 2, "float32": 2, "bfloat16": 1, "float16": 1}


def seed() -> int | None:
    """Returns the seed that the environment asks for, or None if the mode is off. It is part of the cache's keys."""
    text = os.environ.get(VARIABLE, "")
    if text and not text.isdecimal():
        raise BadInput(f"{VARIABLE} is {text!r}. Set it to a whole number, which is the seed, or unset it.")
    return int(text) if text else None


class Disturbance:
    """Changes the blocks that the instructions of one program read and write."""

    def __init__(self, program: Program, seed: int):
        self._salts = random.Random(seed)
        self._shared = _shared_arrays(list(program.main.walk()))
        self._fusible: dict[Array, Any] = {}
        """The rounded arrays that need not be stored, each with a mask of its elements that are exact."""
        self._exact_sums: set[Array] = set()
        """The partial sums in which only one device's term of each element is not zero."""

    def read(self, instruction: Instruction, blocks: list[Any]) -> list[Any]:
        """Returns the operands as this one instruction sees them."""
        salt = self._salts.getrandbits(31)
        return [
            _flipped(block, self._fusible[array], salt) if array in self._fusible and array in self._shared else block
            for array, block in zip(instruction.operands, blocks, strict=True)
        ]

    def written(self, instruction: Instruction, operands: list[Any], blocks: Sequence[Any]) -> list[Any]:
        """Returns the results with other last bits, wherever they were rounded."""
        results = list(blocks)
        for position, array in enumerate(instruction.results):
            if str(array.type.dtype) not in _FLIPPED_BITS:
                continue
            is_exact = self._exact_elements(instruction, position, operands, results[position])
            if is_exact is not True:
                results[position] = _flipped(results[position], is_exact, self._salts.getrandbits(31))
            if isinstance(instruction, Compute) and _may_fuse(instruction):
                if is_exact is not True:
                    self._fusible[array] = is_exact
                elif any(operand in self._fusible for operand in instruction.operands):
                    self._fusible[array] = False
        return results

    def _exact_elements(self, instruction: Instruction, position: int, operands: list[Any], block: Any) -> Any:
        """Returns True, False or a mask."""
        array = instruction.results[position]
        if isinstance(instruction, Reshard):
            source = instruction.operands[position]
            if source in self._exact_sums:
                self._exact_sums.add(array)
            adds = source.sharding.reduce_op is ReduceOp.SUM and source.sharding.partial != array.sharding.partial
            return not adds or source in self._exact_sums
        if isinstance(instruction, Compute) and not _is_exact(instruction, array):
            return _untouched(instruction, operands, block)
        terms = [operand for operand in instruction.operands if operand.sharding.partial]
        if isinstance(instruction, Compute | MakePartial) and self._exact_sums.issuperset(terms):
            self._exact_sums.add(array)
        return True


def _shared_arrays(instructions: list[Instruction]) -> set[Array]:
    """Returns the arrays with several readers, apart from gradients that lead to no decision.

    Derivatives cancel exactly, as `g + g * tanh(x)` does where tanh is -1, and a huge Jacobian may follow that zero.
    A sum of a whole array leads no further, or clipping by the norm would count as a decision about every gradient.
    """
    examined: set[Array] = set()
    for each in reversed(instructions):
        is_light = not (isinstance(each, Compute) and (each.rule.is_heavy or _sums_everything(each)))
        if (isinstance(each, Compute) and examined_by(each.op)) or (is_light and not examined.isdisjoint(each.results)):
            examined.update(each.operands)
    readers = Counter(array for each in instructions for array in set(each.operands))
    made = ((array, each.source.is_backward) for each in instructions for array in each.results)
    return {array for array, is_backward in made if readers[array] > 1 and (array in examined or not is_backward)}


def _sums_everything(instruction: Compute) -> bool:
    return instruction.op.name == "reduce_sum" and not instruction.op.results[0].rank


def _is_exact(instruction: Compute, result: Array) -> bool:
    return arithmetic_of(instruction.op) is Arithmetic.EXACT or result.value in outcomes_of(instruction.op)


def _may_fuse(instruction: Compute) -> bool:
    reduces = any(operand.type.size > instruction.results[0].type.size for operand in instruction.operands)
    return not (instruction.rule.is_heavy or reduces or instruction.op.name == MATERIALIZE)


def _untouched(instruction: Compute, operands: list[Any], block: jax.Array) -> Any:
    """Returns where an addition of zeros, or a multiplication or division by 1 or -1, has only passed an operand on."""
    if name_of(instruction.op) == "reduce_sum":
        terms, axes = operands[0], instruction.op.params["axes"]
        if per_stage := instruction.op.params.get("per_stage"):
            (stage,) = per_stage.stage_dims
            terms = terms[None] if stage is None else jnp.moveaxis(terms, stage, 0)
            axes = tuple(axis + 1 for axis in axes)
        return jnp.broadcast_to(jnp.count_nonzero(terms, axes) <= 1, block.shape)
    if instruction.op.name == "dot_general" and is_inner_product(instruction.op):
        first, second = ((operand != 0).astype(np.float32) for operand in operands)
        return lax.dot_general(first, second, instruction.op.params["dimension_numbers"]) <= 1
    if name_of(instruction.op) == "div" and jnp.shape(operands[0]) == block.shape:
        return abs(block) == abs(operands[0])
    is_exact = False
    if name_of(instruction.op) in ("add", "add_any", "sub", "mul"):
        for operand in operands:
            is_exact |= (abs(block) == abs(operand)) if jnp.shape(operand) == block.shape else False
    return is_exact


def _flipped(block: jax.Array, is_exact: Any, salt: int) -> jax.Array:
    width, flipped_bits = 8 * block.dtype.itemsize, _FLIPPED_BITS[str(block.dtype)]
    bits = lax.bitcast_convert_type(block, np.dtype(f"uint{width}"))
    hashed = (bits.astype(np.uint32) * np.uint32(2 * salt + 1)) >> np.uint32(32 - flipped_bits)
    is_round = (bits & 0xFF) == 0 if width > 16 else (block == lax.floor(block)) | (block != block)
    flips = lax.select(is_round | is_exact, jnp.zeros_like(bits), hashed.astype(bits.dtype))
    return lax.bitcast_convert_type(bits ^ flips, block.dtype)
