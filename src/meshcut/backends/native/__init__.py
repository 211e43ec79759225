"""The CPU backend (`--engine native`): one XLA executable whose collectives and matmuls call Meshcut's own C++.

Unlike Gloo's, its collectives can be aborted without losing the process. `backend` is the entry point.
"""
