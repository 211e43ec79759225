"""Defines fused attention, an operation of Meshcut's own, and the ways to compute one device's share of it.

    operation.py   the two primitives, their operands, and what they mean
    plain.py       that meaning in plain JAX, for arrays that are small enough to hold their scores
    blockwise.py   a loop over blocks of the scores, which skips those that are masked
    choice.py      which kernel a GPU runs

passes/attention finds the operation in plain code, and rules/ops/attention.py says how it is split.
"""
