"""Shows the open bug in which a run passes over some of its data. docs/limits.md describes it."""

import itertools

import numpy as np
import pytest

import meshcut
from tests.known_issues.support import STILL_OPEN, shows
from tests.support.feeds import Run

pytestmark = pytest.mark.processes


@STILL_OPEN
def test_a_stream_outside_a_fork_begins_with_its_first_epoch():
    class Growing:
        epochs = itertools.count(1)

        def __iter__(self):
            length = min(1 + next(self.epochs), 3)
            return (meshcut.data.Rows((1,), np.int32, lambda _, at=at: at) for at in range(length))

    shows(Run().train(lambda: meshcut.data.Stream(Growing()), 4).rows() != [0, 1, 0, 1])
