"""Rolls layers that Python unrolled back up into scans, after differentiation.

A step with 48 unrolled layers is a table of operations. Each *column* is one operation of the layer's code, and each
*row* is one layer:

                 forward             backward               optimizer
    layer 0      dot  tanh  add      mul  dot  dot  add     mul  add  sqrt  div
    layer 1      dot  tanh  add      mul  dot  dot  add     mul  add  sqrt  div
    ...

Each group of columns becomes the body of one scan. The table is found in four steps:

    runs.py       finds one stretch of the program that repeats, such as the forward pass
    columns.py    follows the data flow from there, to the same layers' operations in the rest of the program
    alignment.py  decides where one layer ends and the next begins
    discovery.py  divides the columns among scans

The pass itself, in roll_up.py, only stores the table, checks it and builds the scans. So a fault in the search can
cost an opportunity but not a right answer, and the search can change without breaking stored plans.
"""

from meshcut.passes.rollup.discovery import find_tables
from meshcut.passes.rollup.roll_up import RolledLoop, RollUp
from meshcut.passes.rollup.row_slices import MergeRowSlices

__all__ = ["MergeRowSlices", "RollUp", "RolledLoop", "find_tables"]
