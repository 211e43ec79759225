"""Opens initial weights as the commands do, for tests that have leaves but no job."""

from meshcut.job.weights import parse_sources
from meshcut.weights.loading import WeightChoice
from meshcut.weights.weight_files import find_layout, list_arrays


def describe_weights(source, leaves):
    choice = WeightChoice({leaf.name: leaf for leaf in leaves})
    choice.add(sources := parse_sources(source))
    return choice.describe(sources)


def arrays_at(path):
    return list_arrays(find_layout(path)).arrays
