"""A step with a batch that a caller gives takes nothing from the job's feed."""

import random

import numpy as np
import pytest

from meshcut.data import Examples, Feed, Stream
from meshcut.data.cursor import Cursor, Cursors
from meshcut.data.reading import Interleaved, Reading
from meshcut.data.schedules import as_feed
from tests.support.feeds import Counted

NUMBERS = np.arange(37, dtype=np.int32)
BUILDS = {
    "examples": lambda: as_feed(Examples(NUMBERS, 4)),
    "stream": lambda: Feed(Stream(Counted(NUMBERS)), batch_size={0: 4, 9: 6}),
    "batches": lambda: as_feed(Stream(list(NUMBERS[:, None]))),
    "mixture": lambda: Feed({"a": NUMBERS, "b": Stream(NUMBERS + 100)}, {"a": 9, "b": 1}, batch_size=2),
}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("kind", BUILDS)
def test_each_source_waits_through_resumes_and_the_recheck_agrees(kind, seed):
    draw, cursors, own = random.Random(seed), Cursors.beginning(0, Cursor()), {}
    for number in range(60):
        if not number % 20:
            cursors, feed = Cursors.unpacked(cursors.packed()), BUILDS[kind]()
            reading = Interleaved(feed, cursors.now, number)
        way = draw.choice(["own", "own", "given", "refused"])
        if way != "given":
            with reading.batch(number) as made:
                rows = np.asarray(feed(number)).tolist()
        if way == "own":
            own[number], cursors = rows, cursors.after(number + 1, [made.reached()])
        else:
            reading.note_given(number)
            cursors = cursors.after_given(number + 1)

    seen = [row for rows in own.values() for row in rows]
    for first in (0, 100):
        of_source = [row - first for row in seen if first <= row < first + 100]
        assert of_source == [number % len(NUMBERS) for number in range(len(of_source))]
    again = Reading(feed := BUILDS[kind](), cursors.start)
    for number in draw.sample(list(own), 8):
        with again.batch(number):
            assert np.asarray(feed(number)).tolist() == own[number]
