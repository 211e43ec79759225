"""Finds attention in plain code by what it computes, and replaces it by the fused operation of rules/attention.

The graph is already differentiated, and a backward pass may lie in another scan or follow a custom rule. So each matmul
that reads the softmax, or its gradient, is proved by itself to be one of the four results of attention:

    spellings.py   respells a sink as a column of the scores, and indexing by positions
    index.py       follows values through barriers, and through the stacks that pass from one scan to another
    integers.py    works out the bounds of integer arrays, and which of them only count positions
    layouts.py     says which part of the scores' indices each dimension of an array stands for
    extent.py      finds the matmuls that make scores, and everything that is computed from those
    algebra.py     a normal form for sums and products, in which all spellings of a softmax's gradient are equal
    reading.py     puts arrays into that form
    matching.py    compares them with the formulas of attention
    masks.py       turns masks and biases into the operation's operands, with ranges.py for comparisons of positions
    writing.py     adds the fused operations to the graph
    checking.py    compares old and new results numerically, with none of that analysis (sampling.py evaluates them)
    hiding.py      makes up the rows that see no key, for that comparison
    fuse.py        the pass
"""

from meshcut.passes.attention.fuse import FuseAttention, LeftAlone, count_plain_attentions, left_alone
