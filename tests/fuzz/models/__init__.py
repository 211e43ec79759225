"""Fuzzes the compiler with the training steps of whole models, through the entry points and the search that users get.

    seed --model.py--> a step --reference.py--> inputs that are clear of near-ties, and their right results
      +---cases.py---> a mesh, a target and several caps and flags, each of which is compiled, run and compared

The program fuzzer next door compares whole numbers exactly, so it never lets a rounded value decide anything. This one
does little else: its layers (blocks.py) take maxima, route, threshold and round. See journal/model-fuzzer.md.
"""
