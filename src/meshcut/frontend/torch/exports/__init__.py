"""Describes the Hugging Face folder of a PyTorch job, and proves that it opens as the model that the run trains.

The library's own loader is recorded on a draft of the folder, whose arrays have no data. What it builds is compared
with the trained model. If the two differ, another draft is tried, such as one that has an adapter's base.

describe.py     divides a model into the parts that save themselves. Start here
mending.py      tries drafts of one part until one is proved
proof.py        compares the config and the tensors of what a draft opens as
operations.py   compares what the two models compute
elsewhere.py    has a fresh process open the draft too, since the job may have changed the library itself
outcome.py      hashes what an opened draft computes, for that comparison
opening.py      writes a draft, and runs the library's loader on it
pairs.py        pairs the modules and the tensors of two models
sameness.py     says whether two recorded values are equal
trained.py      holds what is known of the run's model
"""
