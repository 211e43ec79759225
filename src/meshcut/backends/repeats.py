"""Lets XLA compute a "materialize" again in each of its users, wherever every copy is certain to have the same bits.

Storing `scores * scale` and then `where(mask, that, -1e4)` takes attention's scores through memory four more times. But
IEEE 754 fixes the result of each of those steps. So the store can move up to the matmul, whose result is stored anyway:

    scores = barrier(q @ k)                      a *source*, which has one set of bits
    scaled = rounded(scores * scale)             a *step*, which XLA can neither merge with the next nor leave unrounded
    masked = rounded(where(mask, scaled, -1e4))  in place of the store

Divisions and functions such as `exp` are not steps, since two of XLA's emitters may approximate them differently.
"""

from collections.abc import Sequence

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.rules import products
from meshcut.rules.ops.elementwise import MATERIALIZE
from meshcut.rules.rounding import Arithmetic, arithmetic_of
from meshcut.spmd import Array, Compute, Constant, Instruction, Program

SMALLEST_BYTES = 1 << 20
"""Storing a smaller block costs about as much as starting a kernel."""
_STEPS = (
    "abs add and broadcast_in_dim convert_element_type eq ge gt iota le lt max min mul ne neg not or reshape select_n "
    "squeeze sub transpose"
)
_PLAIN_FLOATS = (jnp.bfloat16, jnp.float32, jnp.float64)
"""The type float16 is left out, because `reduce_precision` would flush its subnormal numbers to zero."""


class Repeats:
    """The stores of one program that are left out, and the instructions that must be exact in their place."""

    def __init__(self, program: Program | None = None) -> None:
        """Without a program, everything is stored."""
        instructions = list(program.main.walk()) if program else []
        self._makers = {result: each for each in instructions for result in each.results}
        self._steps: set[Instruction] = set()
        self.unstored: set[Instruction] = set()
        for store in (each for each in instructions if isinstance(each, Compute) and each.op.name == MATERIALIZE):
            if (size := store.results[0].block_type.bytes) >= SMALLEST_BYTES:
                steps, sources = self._trace_back(store.operands[0])
                if steps and sum(each.block_type.bytes for each in sources if self._is_fusible(each)) < size:
                    self._steps |= steps
                    self.unstored.add(store)

    def sources_of(self, instruction: Instruction) -> list[Array]:
        """Returns the operands that must be stored before an instruction reads them.

        A single integer need not be. It is often a loop's index, and XLA fails if a slice reads that through a barrier.
        """
        sources = filter(self._is_source, instruction.operands if instruction in self._steps else ())
        return [each for each in sources if each.type.size > 1 or not jnp.issubdtype(each.type.dtype, jnp.integer)]

    def pinned(self, instruction: Compute, blocks: Sequence[jax.Array]) -> list[jax.Array]:
        """Returns an instruction's results in a form that XLA cannot simplify, if their copies must be equal."""
        rounds = instruction in self._steps and arithmetic_of(instruction.op) is not Arithmetic.EXACT
        return list(map(_pin, blocks) if rounds or instruction in self.unstored else blocks)

    def _trace_back(self, array: Array) -> tuple[set[Instruction], set[Array]]:
        """Returns the steps that lead to an array, and the sources that they start from."""
        steps, sources, waiting = set[Instruction](), set[Array](), [array]
        while waiting:
            if self._is_source(array := waiting.pop()):
                sources.add(array)
            elif (maker := self._makers[array]) not in steps:
                steps.add(maker)
                waiting += maker.operands
        return steps, sources

    def _is_source(self, array: Array) -> bool:
        maker = self._makers.get(array)
        return not (isinstance(maker, Constant) or maker in self.unstored or _is_step(maker))

    def _is_fusible(self, array: Array) -> bool:
        """Returns whether XLA would not store a source by itself. A mistake here costs only time."""
        maker = self._makers.get(array)
        return isinstance(maker, Compute) and not maker.rule.is_heavy and maker.op.name != MATERIALIZE


def _is_step(instruction: Instruction | None) -> bool:
    if not isinstance(instruction, Compute) or instruction.op.name not in _STEPS.split() or instruction.transfers:
        return False
    dtypes = (array.type.dtype for array in (*instruction.operands, *instruction.results))
    return all(dtype in (*_PLAIN_FLOATS, bool) or jnp.issubdtype(dtype, jnp.integer) for dtype in dtypes)


def _pin(block: jax.Array) -> jax.Array:
    """Rounds a float to its own type, which XLA may otherwise exceed, and hides from its users how it was made."""
    if block.dtype == jnp.bfloat16:
        block = lax.reduce_precision(block, exponent_bits=8, mantissa_bits=7)
    return products.rounded(block)
