"""Tells whether anything has used the global generators of random numbers."""

import pickle
import random
import sys

import numpy as np

_loans = 0


def note_loan() -> None:
    """Declares a use after which their states are put back, and which would otherwise not show."""
    global _loans
    _loans += 1


def states() -> object:
    """Returns a value that changes with each use."""
    generator = getattr(sys.modules.get("torch"), "default_generator", None)
    of_numpy = pickle.dumps(np.random.get_state(legacy=False))
    return _loans, random.getstate(), of_numpy, generator and generator.get_state().numpy().tobytes()
