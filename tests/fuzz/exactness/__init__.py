"""Compares each rewrite with the program as written and with float64, on programs that are a detail from its pattern.

python -m tests.fuzz.exactness FIRST_SEED COUNT

attentions.py, mixtures.py, layers.py   the programs, each with its details
tables.py                               updates of a table, with a judge of their own
judge.py                                runs a program in all three ways, and says why any difference is harmless
"""
