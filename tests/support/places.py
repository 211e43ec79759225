"""A run with no workers, which treats its places in the data as the command, a loader and the leader do."""

import dataclasses

import msgspec
import numpy as np

import meshcut
from meshcut.corpus import hash_dataset
from meshcut.epochs import Reach, with_present_epochs
from meshcut.errors import BadInput
from meshcut.job.hand_over import Commit, hand_over
from meshcut.nests import leaves_in, map_nests
from meshcut.places import Places, Placing, Record, offsets_of, placing, record_of


@dataclasses.dataclass
class PaperRun:
    places: Places = Record()
    step: int = 0
    last_batch: int | None = None

    def train(self, batch, steps: int, may_change: bool = True, **fields) -> list:
        """Goes on with this `batch` function, and returns the batches."""
        job, record = meshcut.Job({}, int, batch, int, **fields), record_of(self.places)

        offsets, reach = offsets_of(record), Reach(self.step + steps)

        def make(number: int):
            with placing(Placing(offsets)) as block:
                made = map_nests(lambda leaf: np.array(leaf) if hasattr(leaf, "shape") else leaf, batch(number))
            return made, hash_dataset(leaves_in(made)), block.reached

        if may_change and self.step:
            commit = Commit(
                self.step, record, lambda: make(self.step - 1)[1] == self.last_batch, lacks_places=self.places == ()
            )
            record = hand_over(job, commit._replace(reach=reach), is_built_again=False).record
        record = with_present_epochs(batch, record, self.step, reach)
        batches, offsets = [], offsets_of(record)
        for number in range(self.step, self.step + steps):
            made, self.last_batch, reached = make(number)
            if any(map(record.is_contradicted_by, reached)):
                raise BadInput(f"batch({number}) would repeat or skip examples.")
            batches.append(made)
            record = record.after(reached)
        self.places, self.step = msgspec.msgpack.decode(msgspec.msgpack.encode(record), type=Places), self.step + steps
        return batches
