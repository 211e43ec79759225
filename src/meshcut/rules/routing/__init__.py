"""Routed matmuls, which multiply each row by the matrix of its own expert, and the ways to compute them.

The passes see single routed matmuls. The planner sees an *expert block*: all the routed matmuls that share their
experts, with the elementwise operations between them. Rows travel to their experts once for the whole block.

    operation.py   the two primitives
    grouping.py    groups one device's rows by expert, and runs a block on the groups
    exchange.py    sends rows to the devices that have their experts, by all-to-alls
    block.py       says how a block's columns can be split, and runs its operations
"""
