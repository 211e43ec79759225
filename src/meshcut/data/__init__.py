"""Turns real datasets into a job's `batch` function, and keeps a run's place in them.

    batch = TokenFiles("corpus/*.npy", batch_size=1024, length=4096)
    batch = Feed({"web": TokenFiles("web/*.npy"), "code": Stream(code, lanes=64)}, {"web": 7, "code": 3}, 256, 4096)

feed.py               mixes named sources, and mixture.py says which of them fills each row
sources.py            defines a source: examples.py, token_files.py and streams.py have the three kinds
schedules.py          makes a feed of a lone source, or of a Schedule of sources
cursor.py             defines the places that each commit holds
reading.py            has a job make a run's batches from a cursor, which placing.py passes down to its feed
reader.py             finds the records of a batch, and lanes.py reads those of a stream
stacking.py           makes lazy leaves of records, and packing.py rows of documents
resuming.py           decides where each source goes on, and calls.py what a plain function may still call
old_places.py         defines what formats 2 and 3 stored, and converting.py makes a cursor of that
adapters.py           chooses the source for a library's data, and for_jax.py gives a JAX job its batches
items.py              defines the loop of a stream, which runs.py runs and looping.py skips in and proves
forks.py              runs a generator in a fork, with unsharing.py. crossing.py pickles its items for outbox.py
lending.py            lets a fork use this process's connections, and variables.py keeps apart the loops that run here
loops.py              defines a source of a library's own batches, and one_pass.py reads one for an evaluation
loader_loop.py        is a DataLoader's loop, with skipping.py and collating.py, and loader_passes.py its first pass
map_style.py          seeds the examples of a dataset, with seeding.py and kept_generators.py
passes.py             iterates one pass of a dataset, and states.py encodes its state
huggingface.py        prepares a Hugging Face stream, whose buffer shuffle_buffer.py can resume

The names in __init__.pyi are imported on first use, because coordinators and agents must start without JAX.
"""

import lazy_loader

__getattr__, __dir__, __all__ = lazy_loader.attach_stub(__name__, __file__)
