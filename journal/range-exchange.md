# One range exchange for every operation that shifts data

**The problem.** Slices, pads, concatenations, reversals, reshapes, convolutions, pools, running sums and dynamic
slices all move data along a dimension that may be split. XLA's partitioner has a handler for each, with its own
special cases for uneven blocks, and replicates the array when none applies. We need all of them to work for every
shape on every mesh, with nothing gathered.

**The choice.** A rule says only which positions each block needs: a `Window`, which is one start for each block
and one size. `windows.read` trades the block for those windows, in one transfer however many dimensions and
neighbours are involved, and fills what lies outside the array. Then the operation runs as it would on one device.

`Sweep` (low padding, stride, extent, dilation) computes the windows for most of them. A slice is a sweep with a
stride, a pad is one with a dilation, and each piece of a concatenation is one with only an offset. The planner's
estimate is counted from the same windows (`positions_moved`).

If no device needs anything from another, `read` emits no transfer, and any offset that all devices share stays a
Python integer. An aligned reshape, a patch embedding or a 2x2 pool is therefore the bare operation
(`tests/rules/test_halo_geometry.py` checks this).

## Decisions inside it

**Dilation phase.** With a dilated input, devices may meet the holes in different places, but all run one program.
Dilating explicitly would multiply the block by the dilation. Instead a device starts a few steps early, so that
all are in phase, and drops those steps afterwards. In the usual case it takes no extra step.

**Filter gradients.** Output position and filter position enter a convolution symmetrically. Each spatial dimension
is split along whichever of the two is longer, so a filter's gradient is the same sweep with the roles swapped, and
leaves a partial sum. The rule never asks whether it is looking at a gradient.

**Pool gradients** redo, on each device, every window that touches its block. Sending partial sums back to the
neighbours instead would need a second exchange, and would add in another order than one device does.

**Reshapes** are merges of two neighbouring dimensions, and the reverse (`regroup.py`). The first design flattened a
whole group and fetched one window. It was dropped on paper: padding after each row lies inside that window, and for
`[2/2, 600/256]` a device would have fetched 171 rows to keep 3. With two dimensions at a time, a run crosses at most
one gap, so two exact windows do.

The rule format first let a minor factor be split only when its major was split *exactly* as many ways as its size.
Then `[3, 1M] -> [3M]` can use only 3 of 512 devices. It now says *at least*, and the windows absorb the difference.

**Running sums** exchange block totals in teams no larger than a block is long. One all-gather of totals is
simpler, but with 4 rows a device on 512 devices it would hold 512 rows.

**Masks.** We expected zeroing the halo at the array's edge to cost a pass over the block, and tried writing only the
edge rows in place. On an `f32[16, 34, 128, 64]` block (CPU time, one core, median of 25, loaded machine):

| | no mask | select over the block | edge rows only |
|---|---|---|---|
| 3x3 convolution | 37.3 ms | 37.8 ms | 37.6 ms |
| 3x3 max pool | 8.4 ms | 8.5 ms | 8.5 ms |

Temporary memory was the same in all three. The plain select stayed.

## What it sends

Compiled for 512 devices, in blocks sent by the busiest device. A gather would be 511.

| Operation, on the split dimension | Blocks |
|---|---|
| Flatten `[16384, 8192]` / flatten `[16001, 8009]` | 0 / 1.02 |
| 3x3 max pool, 32 rows a device / with its gradient | 0.03 / 0.14 |
| Convolution of one long signal, with both gradients | under 0.005 |
| Running sum of a vector | under 0.005 |
| One row at a run-time position | 0.03 |
| Run-time slice of over half of both dimensions of a matrix | 5.8 to 6.6 |
| Run-time slice of a quarter of a vector | 12 |

**The last two rows are the weak spot.** Who sends to whom is fixed at compile time, so a large slice at a run-time
position goes through a barrel shifter: memory stays at a few blocks, but traffic grows with the logarithm of the
number of devices. Dealing the vector out cyclically and back would send about 1.25 blocks in two all-to-alls. It
needs blocks longer than the mesh is wide, so it would be a second mechanism, and it was not built: whenever the
array has a large dimension that is not sliced, the planner can move the split there for one block.

## What went wrong

- **Masking before the exchange.** A convolution zeroed its padded input features and then fetched its halo. Padding
  is never sent, so the zeros were lost. It showed only because the test poisoned the result of every transfer.
- **Spare groups.** With 5 groups on 2 devices, a NaN in the sixth reached the real groups on XLA's CPU backend.
  Padding is now zeroed even though no result should depend on it.
- **Idle devices fetched too.** A one-row piece of a `split` made every device read a row that it would discard. A
  long-context model sent 7.3 GB a step, against 5.7 GB by hand. Those windows now lie outside the array.
- **XLA's CPU convolution is wrong for some negative padding** (jaxlib 0.10.2). In 5 of 233 random small cases, on one
  device, it differed from cropping and then convolving. All five were two-dimensional and had padding `(-1, 1)`. The
  fuzzer met it as stray values from an operation that was not even split. We now crop the low end with a window and
  never pass it to XLA. With no cropping at the low end in two dimensions, 438 of 438 cases agreed. The fuzzer drew
  only those at first; since f3c462b its reference crops explicitly, and it draws them all.
- **Ties in a max pool's tangent** (`select_and_gather_add`) go to different elements depending on the padding, even
  on one device. Any of them is a valid derivative, but a split run may choose another. A padded `select_and_scatter`
  even chooses by XLA's optimisation level. The fuzzer gives these two no ties. Ordinary gradients are tested with
  ties, and match: JAX pads those explicitly.

## Known limits

- The initial value of a general `reduce_window` must be its function's identity, as XLA also requires.
- `select_and_scatter` with a comparison of its own (JAX has no public way to write one) cannot split a dimension
  that it pads, because no value is known to lose.
- The new dimension of `stack`, and the one that `unstack` removes, is not split. The planner moves the split first.
