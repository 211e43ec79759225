# An independent review of the compiler

After the work in [decisions.md](decisions.md), somebody who had not written it attacked the compiler with new programs. For
each finding we asked what its class is, and why the [model fuzzer](model-fuzzer.md) had not drawn it.

## A ranking need not be a sort

Copies of a token tie on one device, so a scatter-add whose rows are later ranked must add in order (`passes/ties.py`). We knew a
ranking by its operation: `top_k`, `argmax` or `sort`. But `z >= sort(z)[-k]` and `z[:, None] > z` rank as well, and gave other
integers than one device.

Listing more patterns would have left the next one out. Ordering every scatter-add before any comparison would cost each mixture of
experts a split, for the sake of a ReLU. So a decision now ranks a dimension if two paths through its cone line that dimension up
differently. That also covers `jnp.diff`, `searchsorted`, `cummax` and distances, which nobody had reported.

The fuzzer's tokens were all different, so no two rows ever tied. Its block `rank_equal_sums` now gives two rows the same terms. Our
first version of it passed on the old code, and the second fails there only on some meshes: the planner must choose the bad split.
