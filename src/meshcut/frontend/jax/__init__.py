"""Traces JAX functions into graphs.

jaxprs.py       makes a function's jaxpr from the types of its arguments
from_jaxpr.py   converts a jaxpr to a graph, helped by constants, trip_counts, batched_while and placement
manual_axes.py  says what a shard_map and its collectives mean on one device
annotations.py  attaches the user's shardings to arguments and results, flax_metadata.py those of Flax
feedback.py     finds which results of a plain function come back as its arguments
retracing.py    refuses a job whose program would change, helped by signatures and equivalence
"""
