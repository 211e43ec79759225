"""Each metric has a chart of its own in TensorBoard."""

import numpy as np
import pytest

from meshcut.report.tensorboard import _summary


@pytest.mark.parametrize("value", [1.0, "text", np.zeros((2, 2, 3), np.uint8)], ids=["scalar", "text", "image"])
def test_names_that_differ_only_in_a_sign_keep_their_own_tags(value):
    pytest.importorskip("tensorboardX")
    for tag in ("train/acc@1", "train/acc+1", "train/acc_1"):
        assert _summary(tag, value).value[0].tag.removesuffix("/text_summary") == tag
