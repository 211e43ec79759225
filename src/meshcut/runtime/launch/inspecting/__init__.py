"""Looks into a run without changing it: `meshcut eval` and `meshcut replay`.

Each is a run of the ordinary runtime in a scratch directory, which begins at a commit of the run that it looks into. So
it has that run's mesh, plan and cap, works on a cluster, and recovers from failures. scratch.py starts it.
"""
