# Where the seconds go when a run has faults

**The problem.** `kept_goodput` kept 87.8% against a target of 95%, and 8 of the 22 faults of `fault_costs.py` missed theirs. Nobody had accounted for the loss.

**The answer: on CPU workers with no idle core, neither target can be met by tuning.** The floor for the benchmark's faults is about 92.5%.

## The account

[A script](slots/accounts.py) books the excess of every step over a plain one to what happened in it. This is the decoder on four workers and six cores of a busy EPYC, before any change below.
It had steps of 2.1 s and all seven faults in 432 s, which is twice the usual rate, and kept 84.6%. Two of its agents could not rejoin as spares, since the source was edited during the run.

| Part | Seconds | What sets it | Its floor in 900 s |
|---|--:|---|--:|
| The start | 14.7 | importing, tracing and compiling, with an empty cache | 14 |
| Noticing three silent faults | 15.0 | a pause of 4 s must abort nothing | 12 |
| Steps that a fault cut short | 8.6 | half a step for each of six faults | 6 |
| The audit | 2.2 | one step in 100 | 9 |
| Finished steps that ran again | 14.7 | three lost machines, and the time since the last commit | 12 |
| 70 saves | 6.9 | 0.1 s each | 12 |
| Restoring, and the first two steps on a spare | 5.6 | page faults | 2 |
| The rest | -1.1 | | |

The fifth and sixth rows trade against each other. By Young's formula their sum is least with a commit every 7.7 s, and the optimum is flat: 4 s or 14 s add only a fifth.
**The floors, which are arithmetic, add up to 67 s, or 92.6%.** If [a partner's copy](partners.md) were free, those two rows would nearly vanish, and the floor would be 95%. With no idle core it costs an estimated 15% here.
So 95% needs idle cores, a warm cache or no audit. Detection is at 4.75 s on average, and half a second less would gain 0.2%, at the price of the margin that keeps a pause of 4 s harmless. We left it.

## `fault_costs.py`

One run each on six busy cores, with copies off by their rule. Each cell is the seconds lost, and the finished steps that ran again. Misses are bold.

| Fault | Native before, 0.99 s | Native after, 0.87 s | jax after, 1.36 s |
|---|--:|--:|--:|
| Killed worker | **2.7**, 2 | **3.9**, 4 | 2.3, 0 |
| Paused worker | 6.0, 0 | **7.9**, 0 | 6.8, 0 |
| Machine cut off | **14.1**, 7 | **11.6**, 2 | **11.8**, 2 |
| Machine lost | **11.6**, 6 | **20.1**, 14 | **19.6**, 9 |
| The leader's machine lost | 6.7, 0 | 6.7, 1 | 7.1, 0 |
| Killed leader | 2.1, 1 | **2.9**, 1 | **6.2**, 2 |

That is 7 of 18, and **the run after the changes was the worse one.** Its fault's moment decides a cell, so single runs rank nothing, but a lost machine is expected to cost more now: see the next section.
Of the 11 misses, 10 ran finished steps again. The other took 2.2 s to restore, on a host where fresh pages were slow.

- **A kill** repeats steps because not every step is kept. Filling a slot adds 30 to 70 ms to a step of 1 s, and the limit is 1.5% of the time. So the two targets, one step for a fault and 1.5% without one, exclude each other for this job.
- **A lost machine** goes back to a commit, since a copy would add 40% or more.
- Noticing takes 4.6 to 5.0 s or 0.06 s, regrouping at most 0.6 s, and connecting 0.04 s, or 0.2 to 0.4 s on jax. Restoring takes 0.2 to 0.5 s on a machine that has run before, and 0.5 to 3.8 s on a spare.

## What was changed

**Commits are spaced by the failures that went back to one.** Every failure used to count, although a rescue costs the same whenever the last commit was. In the simulator, with saves of 0.2 s and five killed workers,
the next 100 steps had 26 commits, and now have at most 12, where a run with no failure has 11. A run whose faults are all crashes gains that. One that then loses a machine repeats more steps, until that failure has been counted.

**A slot gets its memory beside the step that first fills it.** On a spare, each of the two held up the mesh for 0.35 s. It needs an idle core to gain anything.

**Neither change has shown a gain in `kept_goodput`.** [Six runs side by side](slots/turn.sh), on five cores each of a slower EPYC, all ended after 200 s and two faults, because that host lacked `nft`. Steps took 4.2 s, or 6.4 s on jax.

| Seconds lost | Kept | Start | Silence and cut steps | Ran again | Saves | Restarts |
|---|--:|--:|--:|--:|--:|--:|
| Native, before | 84.8% | 13.9 | 10.0 | 4.2 | 1.2 | 1.5 |
| After | 84.4% | 14.8 | 8.6 | 4.2 | 3.9 | -0.5 |
| After, with copies forced on | 86.8% | 15.3 | 8.4 | 0 | 2.8 | -0.1 |
| jax, before | 79.3% | 25.7 | 11.0 | 0 | 0.4 | 4.9 |
| After | 77.4% | 26.7 | 12.6 | 0 | 2.5 | 3.7 |
| After, with copies forced on | 72.9% | 28.0 | 8.1 | 6.4 | 3.5 | 5.4 |

Restarts, which include second steps, were 1 to 2 s shorter after the changes, and the rest is within the steps' noise. The third row is no gain: its plain step, which is the yardstick, was 4.5% longer.
The jax engine differs in its start and in about 2 s for each restart, since it opens a new client. [The manual](../docs/figures.md) has the figures of whole runs.

## What was left

A spare is still cold in two ways: reading the commit takes it 0.3 to 0.5 s, and its first step 0.35 s more, mostly in page faults. It could do both while a machine is only suspected.
That would gain under 0.2% here, since only two of the seven faults give such warning, and the worker's check of its idle memory would have to allow for it.

## With and without the wider spacing

f24b5fae spaces commits by the failures that went back to one, and 1ed1c7af undoes that. Both ran on an EPYC with AVX2, beside other benchmarks. **The runs were not paired:** f24b5fae's goodput and its seed 1 are from another host, and its other seeds ran under another load.

| | With the wider spacing | Without |
|---|---|---|
| `kept_goodput --seconds 810` on 16 workers; on 4, one run each | 92.3%; 91.4% | 93.5%; 92.4% |
| Its commits | 158; 83 | 168; 89 |
| Seconds lost to saves; to steps that ran again | 17.9 and 12.4; 1.7 and 4.0 | 8.6 and 4.4; 3.4 and 8.3 |
| Native `fault_costs.py`, seeds 1 to 3: faults of six that met their target | 3, 3, 4 | 5, 4, 5 |
| Seconds lost to `kill` | 1.2, 2.7, 0.6 | 1.1, 2.0, 1.0 |
| `leaderkill` | 6.0, 1.3, 1.3 | 2.6, 1.7, 1.0 |
| `pause` | 7.3, 8.9, 7.4 | 8.1, 6.8, 6.2 |
| `leader` | 6.9, 7.2, 7.0 | 5.7, 6.2, 7.8 |
| `cut`, with the repeated steps | 31.6 (17), 14.9 (4), 12.4 (2) | 13.5 (3), 15.5 (6), 8.5 (2) |
| `lost` | 26.9 (13), 7.3 (1), 7.8 (1) | 7.8 (1), 14.8 (5), 7.7 (1) |

The wider spacing gained nothing that shows, and had the worst case. The point of goodput is probably the hosts' difference, since more commits cost less on the second. No run reached 95%, and no cut met its target.

Beside these, `examples/pytorch/chat.py` took 169 and 161 s for 20 steps from an empty cache on four cores, against 177 and 171 s at 7a752f39, with the same digest. So the proof of padding has not slowed that trainer.
