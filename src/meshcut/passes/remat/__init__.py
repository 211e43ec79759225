"""Rematerialization: the backward pass computes activations again, so that the forward pass need not save them.

scans.py             in a scan over layers, which then saves only each layer's input
groups.py            in two levels, for a stack whose layers' inputs are too many
branches.py          in a `cond`
segments.py          in straight-line code
keep_activations.py  undoes as much of it as memory allows, also for the user's own checkpoints
"""
