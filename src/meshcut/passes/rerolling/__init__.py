"""Loop rerolling: turns layers that Python unrolled back into scans, after differentiation.

A step with 48 unrolled layers is a table of operations. Each *column* is one operation of the layer's code, and each
*row* is one layer:

                 forward             backward               optimizer
    layer 0      dot  tanh  add      mul  dot  dot  add     mul  add  sqrt  div
    layer 1      dot  tanh  add      mul  dot  dot  add     mul  add  sqrt  div
    ...

Each group of columns becomes the body of one scan. The table is found in three steps:

    columns.py    finds a stretch that repeats, and follows the data flow to the same layers' other operations
    alignment.py  decides where one layer ends and the next begins
    discovery.py  divides the columns among scans

The pass itself, in reroll.py, only stores the table, checks it and builds the scans. So a fault in the search can
cost an opportunity but not a right answer, and the search can change without breaking stored plans.
"""

from meshcut.passes.rerolling.discovery import find_tables
from meshcut.passes.rerolling.reroll import Reroll, RerolledLoop
from meshcut.passes.rerolling.stacks import MergeRowSlices
