import pytest

from meshcut import _kernels
from meshcut.backends.native import determinism
from tests.support import one_device


@pytest.fixture
def instruction_sets():
    """Calling it goes through every version of the kernels that this machine can run."""

    def each():
        for name in _kernels.instruction_sets():
            _kernels.use_instruction_set(name)
            yield name

    yield each
    _kernels.use_instruction_set(_kernels.instruction_sets()[-1])


@pytest.fixture(params=one_device.ORDERS)
def either_order(request, monkeypatch):
    """Runs a test with each order of bfloat16's sums, whichever this machine would choose."""
    monkeypatch.setattr(determinism, "detect", one_device.summing(request.param).copy)
