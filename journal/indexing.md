# Gather and scatter when everything is large

**The problem.** The textbook rule splits the table a ways and the indices b ways. Each device reads the rows that it
owns for its share of the indices, and the partial results meet afterwards. That takes a * b devices, so when both
arrays are large (a shuffle, an embedding of millions of rows, a dispatch to experts) each is split only about
23 ways on 512 devices. The planner finds one way round by itself, which is to move the split to the rows' columns. That
fails when rows are narrow. A bincount of 2^30 values into 2^28 bins held 33 shares, where a share is a 512th of the
arguments and results.

**Options.**

| | Sent by each device, in blocks | |
|---|---|---|
| Pass the table round a ring | 511 | not built |
| Sort requests and rows together, and sort back | 90 | not built |
| One all-to-all, sized for the worst case | 512, and as much memory | not built |
| Fixed-size all-to-alls, repeated until no point is left | 1.25 a round | built (70b7b91) |
| The same, after merging duplicates and dealing the points out | 1 + 1.25 a round | **chosen** |

**A wrong guess.** I expected the fourth to be enough, because a shuffle takes one round. Then a plan for
`x.at[::2].set(0)` chose it. With indices in order, a device sends everything to one owner, and each message has room for
only a 512th of that. The most ordinary pattern was the worst case, and the plan's byte count hid it.

Dealing fixes that without randomness. A device sorts its points by owner and deals them round the group, so that
afterwards every device holds an equal share for each owner. Merging points that name the same row comes first, and
helps with popular rows. Rounds, counted on 24 devices with 100,003 rows (`tests/rules/test_all_to_all_lookups.py`):

| Indices | Direct | Merged and dealt |
|---|---|---|
| shuffled, or transposed | 1 | 1 |
| in order, or reversed | 19 | 1 |
| all the same row | 19 | 1 |
| Zipf, with the popular rows together | 14 | 5 |
| 4,000 rows, all of one owner | 19 | 19 |

The last line cannot be helped: one device has to do all the work. The price is a second hop, and more bookkeeping. My
first version took 7.1 to 8.0 shares on single floats, where the direct one took 5.5 at most. Much of that was the buffer of
XLA's stable sort, which measures about 14 bytes for each element of each operand. Its unstable sort measures none.
With the point's number as the last key no sort needs to be stable, and with fewer keys it takes 2.9 to 4.2 shares.
The bincount above takes 7.3.

**What it needed from the format.** Two things. A dimension may be split by either of two factors (`AnyOf`), so that
routing is one more strategy for the planner to price. And a rule may communicate inside one kind of loop
(`Local.repeat`), whose count all devices agree on by an all-reduce.

**What is left.** The planner prices three rounds and the plan reports one, because neither knows the indices. With
no memory cap the planner prefers speed: a `searchsorted` in a table of 2^28 copies half the table (56 shares).

## Overwriting

With duplicate indices the last update wins on one device. Refusing to split the updates would gather them. Instead each
device notes beside each row the latest turn that wrote it. One all-reduce of those numbers, not of the rows, shows who
won, and the rows then combine by OR on their bits like a gather's.

## Found by the fuzzer

XLA on one device keeps only one of several updates whose index vector is empty: adding 5, 4 and 3 to zero gives 3. Split,
the answer then depended on the layout. We give such a scatter one real index, and add up all three.

# Random numbers

A rule for `random_bits` would have to repeat each generator's recipe. We inline JAX's own code for the draw instead.
Only the primitive that numbers the elements needs to know about blocks, and all six generators, every bit width and
the older Threefry follow without code of their own. XLA's `rng_bit_generator` is opaque, so it is restated as Philox
on the same counters, and tested against XLA's bits.

On CPUs JAX lowers Threefry to a loop over its rounds. I assumed that this was needed for compile time, and at first
unrolled only for large blocks. Eight dropouts and products on a 16384 x 256 block, alternating, in CPU time on a loaded
machine:

| | Compile | Run | Temporaries |
|---|---|---|---|
| Loop | 0.74 to 0.76 s | 0.74 to 0.77 s | 17 blocks |
| Unrolled | 0.49 to 0.53 s | 0.27 to 0.31 s | 2 blocks |

It was no worse on a 256 x 256 block, so the threshold went.

# Sorting along a split dimension

A sample sort sends each element about once, but its buckets depend on the keys, and our memory must not. Batcher's
network over sorted blocks takes 45 rounds on 512 devices, for any keys and any number of devices. The planner uses it only
where no other dimension can take the split.

The first version (be6b32a) sorted both blocks together in each round and kept half. An argsort of 2^30 floats held
19 shares. Comparing one block with the other in reverse picks the half first, so only that is sorted: 10.7 shares, and
4.3 without the stable sort's buffer. Each round is a separate sort for XLA to compile, about 7 s in all at 512.

`top_k` merges candidates in groups of four. Its scratch is bounded at 34 bytes for each element of a line, which made a long
vector cost 9.6 shares. Long lines now go in pieces, and it costs 1.3.

# Ragged products

JAX's version for CPUs multiplies every row with every group. I first wrote a loop over tiles in the rule (be6b32a), and
removed it unmeasured (fb4b06b) once the native engine had a kernel: accelerators have their own too, and a rule should
not hide them. The rule now only works out the group sizes within its block.
