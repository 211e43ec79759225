"""The features that a fuzzed job is made of. To test another, write a `Part` and list it here."""

from tests.fuzz.jobs.parts.arithmetic import Divergence, Keys, MaskedMean, Model, Tensor
from tests.fuzz.jobs.parts.base import Part
from tests.fuzz.jobs.parts.contract import Aliases, ChangingBatch, ClosedOver, Loader, StaticField, WeakLeaf
from tests.fuzz.jobs.parts.large import LargeArray, LargeClosedOver, LargeMetrics, ManyLeaves

WEIGHTS: dict[type[Part], float] = {
    Tensor: 10,
    StaticField: 1,
    WeakLeaf: 1,
    Aliases: 2,
    Loader: 2,
    ChangingBatch: 0,
    ClosedOver: 1,
    MaskedMean: 1,
    Divergence: 0.3,
    Keys: 1,
    Model: 0.3,
    LargeArray: 0,
    LargeClosedOver: 0,
    LargeMetrics: 0,
    ManyLeaves: 0,
}
"""Each kind is in turn a job's first part, and these weights draw the others. Kinds that are costly, or that tend to
end a run early, have none."""
