"""The front end turns a job's functions into graphs, and checks that one compiled step can stand for every step.

trace.py              traces a job's functions. Start here; it calls the modules below
jaxprs.py             makes a function's jaxpr from the types of its arguments
from_jaxpr.py         converts a jaxpr to a graph, helped by constants, trip_counts, batched_while and placement
manual_axes.py        says what a shard_map and its collectives mean on one device
annotations.py        attaches the user's shardings to arguments and results, flax_metadata.py those of Flax
derivation/           works out which leaves follow from those that are loaded from weights
retracing.py          refuses a job whose program would change, helped by signatures and equivalence
sources.py            finds the line of model code behind an equation
"""
