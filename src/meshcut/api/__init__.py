"""The functions that researchers call from Python: `jit`, `plan`, `check`, `train` and `export`.

Users reach them as `meshcut.plan` and so on, and docs/api.md describes them. This package imports nothing by itself,
so that the command line can read `plan_options` without waiting for JAX.
"""
