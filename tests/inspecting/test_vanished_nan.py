"""A replay reports a NaN that the run had and the replay does not."""

from types import SimpleNamespace

import pytest

from meshcut.runtime.launch.inspecting.record import Record
from meshcut.runtime.launch.inspecting.replaying import Replay


@pytest.mark.parametrize("leaf", ["w", ""], ids=["named", "the state is one array"])
def test_a_nan_that_does_not_come_back_is_a_fault(leaf):
    record = Record([])
    record.nans[3] = leaf
    replay = SimpleNamespace(_record=record, _search=None)
    scratch = SimpleNamespace(first=lambda kind: None)
    _, faults = Replay._find_nan(replay, scratch, Record([]), 3)
    assert len(faults) == 1
    assert "gained a NaN at step 3. In the replay it does not." in faults[0]
