"""Shows the open bugs of a log in etcd, where two histories leave the same disks. docs/limits.md describes each."""

import contextlib

import pytest

from meshcut.commits import Unreachable
from tests.simulation.log_copies import Story

SAME_DISKS = "The machines that answer are just as they would be after the loss of one rack."


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=SAME_DISKS)
def test_a_machine_that_joined_unseen_and_is_not_listed_is_missed(tmp_path):
    story = Story(tmp_path)
    story.train(2, story.a, story.b)
    *_, last = story.train(2, story.a, story.c)
    story.only(story.b)
    with contextlib.suppress(Unreachable):
        assert story.restore(story.b).latest == last


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=SAME_DISKS)
def test_an_old_etcd_that_is_given_new_machines_confirms_nothing(tmp_path):
    story = Story(tmp_path)
    story.train(2, story.a, story.b)
    old = story.storage
    story.only(story.b)
    story.restore(story.b)
    story.storage = old
    assert story.train(1, story.a, story.c) == [None]
