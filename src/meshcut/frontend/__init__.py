"""The front end turns a job's functions into graphs, and checks that one compiled step can stand for every step.

trace.py     traces a job's functions. Start here
jax/         turns JAX functions into graphs
torch/       translates a PyTorch job into JAX functions
derivation/  works out which leaves follow from those that are loaded from weights
function.py  defines the result: a graph, with the user's shardings for its arguments and results
sources.py   finds the line of model code behind an operation
"""
