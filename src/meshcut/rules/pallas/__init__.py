"""Splits Pallas kernels along their grids, without knowing what any kernel is for.

    kernel.py       names the parts of a `pallas_call`
    splits.py       finds, from the block specs, the grid axes whose steps can be shared out. Start here
    dataflow.py     proves what one grid step passes on to the next, through scratch memory and outputs
    local_call.py   builds the `pallas_call` that one device runs

The rule that joins them is in ops/pallas.py.
"""
