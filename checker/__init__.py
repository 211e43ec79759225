"""A black-box check of Meshcut's promises: real processes, real faults, a record, and a judge.

It imports nothing from Meshcut, and was written from the documents alone. docs/promises.md is its specification.
"""
