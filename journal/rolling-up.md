# Rolling unrolled layers up into scans

## The problem

Most published model code loops over its layers in Python. The 18B decoder written that way is 32,715 operations, against
about a thousand with a scan. It took about a minute to plan, most of it in XLA, and its `init` was 106,000 instructions. None of the
passes for scans applied to it. Hugging Face's Llama 8B, which has no checkpoints, was refused at 283 GB.

All times here are from a machine with 32 cores and a load of 40 to 150, so they are CPU-seconds where that is stated, and
otherwise upper bounds.

## Finding the layers

**Periodic text alone is not enough.** The prototype looked for stretches of the program that repeat, and made each a scan.
That gave the optimizer fifteen scans, could cut the forward and backward passes at different places, and cannot pass stacks
to an optimizer that visits the layers as 0, 1, 10, 11, 2, which is how Flax's dictionaries sort. It would also stack two
weights that merely have the same shape, whatever their annotations.

So only one stretch is found in the text, and the rest follows the data flow: operations that match have matching operands
and results, and values that match have matching producers and users. The decoder becomes four scans (forward, backward,
gradient norm, update), and so do Llama, GPT-2 and BERT. T5 gets four for its encoder and four for its decoder, with the first
layer of each left outside, because it computes the position bias.

**Where to cut is a retiming problem.** Trying each rotation of the forward text would still leave the backward pass to match
up. Instead each column gets an integer offset, and a linear program minimises the bytes of the values that span two rows.
A different cut in the two passes costs all the activations in between, so one objective gives both properties. Solving it
is quick, but importing `scipy.optimize` takes about half a second, so only large programs pay for that.

**The plan stores the table**, which is the position of every operation, and not the rule that found it. The pass checks the
table and builds scans from it. So ties in the linear program, or a better search later, cannot change a resumed run.

## What it costs, and when not to

The state keeps its leaves, so each step copies them into stacks and back: six times the weights, with Adam.

| One device, CPU-seconds a step, alternating runs | unrolled | rolled up |
|---|--:|--:|
| decoder "small", 5 runs: median (worst) | 10.8 (11.2) | 10.4 (11.1) |
| 900 leaves, 256 wide, 512 rows, 8 runs: median (worst) | 0.76 (0.85) | 1.03 (1.83) |

I had expected 4% for the second row, from the target's memory bandwidth. So the copies may now take only 0.5% of the
predicted arithmetic, or a millisecond. That job stays unrolled, and plans no faster than before (69 CPU-seconds against 65).
With leaves 32 wide it is rolled up, and plans in 18 CPU-seconds against 51.

Small programs gain nothing. Decoder "small" (5,237 operations) on 4x2 under its cap:

| | sent | CPU-seconds to plan |
|---|--:|--:|
| Unrolled | 196 MB | 32 |
| Layers rolled up | 205 MB | 52 |
| Layers and optimizer rolled up | 237 MB | 23 |

Unrolled, the planner can keep the gathered weights of just some layers, and the stacks take memory that would otherwise save
traffic. So a step is rolled up only from 8,000 operations, and "small" keeps the plan that it had.

## What was slow afterwards

- **`init` was still 106,000 instructions**, and not because of its layers. It draws each weight for all layers at once and
  then slices it, and XLA fused the whole random-number generator into each of 336 slices. An optimization barrier did nothing,
  since the CPU backend drops barriers that nothing could be merged across. Storing such an array made it 5,300.
- **The gradient's norm** unstacked 864 scalars to add them one by one. Summing the stacks took the step from 15,800
  instructions to 12,200, and the planning problem from 4,333 nodes to 2,691.
- **XLA compiled a kernel for each leaf that is unstacked.** One call that copies all the rows took the step to 8,300.

## A wrong guess about traffic

Without checkpoints the rolled-up decoder sent 89.8 GB, against 76.5 for the scanned one. I blamed the rolled-up graph three
times: a norm that had become a carry, the 1,300 leaves among the solver's nodes, and the mask and rotary tables that were
computed in every trip. Each was worth mending, and after the third the bodies had the same 84 and 199 operations as the
hand-written scans. The traffic did not change, nor did it with twice the fresh starts.

The cause was the solver's variable elimination, which is inexact once a table exceeds a limit. It missed the move that makes
the forward MLP tensor-parallel, and the scanned decoder had only been lucky.

| Table limit | rolled up: GB, CPU-seconds | scanned with its checkpoint |
|--:|--:|--:|
| 2,048 | 89.8, 18.2 | 78.5, 14.8 |
| 4,096 | 76.5, 15.8 | 76.5, 15.6 |
| **8,192** | 76.5, 14.7 | 76.5, 14.8 |
| 32,768 | 76.5, 24.0 | 76.5, 17.1 |

These are single runs. I first chose 8,192 (4ce903c), at which seven tiny examples were predicted to be between 18% faster and
1% slower. But the unrolled job with 900 leaves was then 18% slower, and sent 136 MB in place of 100. At 4,096 it is 4% faster,
and the seven are between 13% faster and 4% slower, so 4,096 seemed to have the better worst case (5d4e077). A larger limit is
not always better: the search is local, and any change sends it down another path.

That sample had no job on several machines. The "deep" decoder on 64 machines with links of 100 MB/s is predicted to take 5.7 to 6.2 s a
step at 2,048 and at 4,096, under two budgets, and 3.5 s at 8,192, where the search also takes 18 CPU-seconds instead of 57 to 69. So the
limit is 8,192 again, and the job with 900 leaves keeps its loss. Such sensitivity is a weakness of the search. Giving the parallel starts
different limits is the next thing to try.

## Merging repeated nodes stays

`planner/repeats.py` still serves what is not rolled up: `--as-written`, and steps of middling size. Without it, one solve of
unrolled "small" takes 9.2 CPU-seconds in place of 2.5, for a plan that is 0.02% faster.
