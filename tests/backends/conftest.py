import pytest

from meshcut import _kernels


@pytest.fixture
def instruction_sets():
    """Calling it goes through every version of the kernels that this machine can run."""

    def each():
        for name in _kernels.instruction_sets():
            _kernels.use_instruction_set(name)
            yield name

    yield each
    _kernels.use_instruction_set(_kernels.instruction_sets()[-1])
