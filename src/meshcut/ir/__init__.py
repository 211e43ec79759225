"""The intermediate representation: a single-device program as a graph of operations on whole arrays.

Start with graph.py, and then control_flow.py.
"""

from meshcut.ir.annotate import Spec, constrain
from meshcut.ir.control_flow import Barrier, Cond, Constrain, Identity, Loop, ReshardPoint, Scan, While
from meshcut.ir.graph import ArrayType, Op, Phase, Region, Source, Value
