"""Pads batches up to a few lengths, for those shapes whose recordings prove that this changes no result.

lengths.py   chooses the padded shapes, and pads. Start here
proof.py     walks the recording for a batch's own shapes and that for the padded ones, side by side
twins.py     says what the proof knows of two arrays that stand in the same place
rules.py     says that for the results of each of JAX's primitives
bounds.py    follows the bounds of one element, which show that a mask has made it zero

Nothing here knows a model or a library. What has no rule is not proved, and so not padded (journal/padding.md).
"""
