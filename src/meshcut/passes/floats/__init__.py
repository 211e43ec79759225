"""Keeps a last bit from changing an answer. Two computations of one float may round differently.

float_flow.py   follows floats through a graph, and finds those that are exact
decisions.py    finds comparisons, sorts and indices, and checks that each is decided once
meetings.py     finds where a value may meet itself with other last bits; harmless.py lists where that is allowed
conflicts.py    checks a graph against both of those
copies.py       finds the operations that compute the same value
materialize.py  stores the values that XLA could otherwise compute twice
bit_masks.py    packs a stored mask
ties.py         keeps exact ties exact
"""
