"""The PyTorch front end. It runs eager PyTorch code on tensors that have no data, and replays each operator in JAX.

Nothing outside this package knows of PyTorch. Start reading at replay.py.
"""
