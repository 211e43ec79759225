"""Routed matmuls, which multiply each row by the matrix of its own expert, and the ways to compute them.

operation.py   the two primitives, and their code for one device
"""
