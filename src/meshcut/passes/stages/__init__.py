"""Runs scans over layers as pipelines. docs/planning.md explains when that pays.

A scan over layers becomes a scan over *ticks*. In each tick, every stage applies some of its layers to one microbatch,
and hands the result to the next stage. There is no branch on the stage, so all devices still run the same program.

    pipeline.py  the pass
    layers.py    finds the scans over layers, and splits each into microbatches
    schedule.py  which layer and microbatch each stage works on in each tick
    residents.py finds the leaves of the state that can stay on their stages between steps
    ticks.py     writes the scan over ticks as one stage sees it, and moves arrays into and out of the stages
    waves.py     joins a forward and a backward pipeline, so that groups of microbatches go through both in turn
    lifting.py   turns the code of one stage into the code of all stages
"""

from meshcut.passes.stages.pipeline import PipelineStages
