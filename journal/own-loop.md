# Run the user's own loop, and prove each skip

**The problem.** Up to 0.3.0, Meshcut took a `DataLoader` apart: it copied the sampler, had workers of its own, and rebuilt batches from rows. Each copy forgot something, and three releases in a row had silent wrong answers of that kind. Independent tests found 15 more.

**The decision.** A source that can only be iterated is one generator over all its passes, which runs in a fresh fork. A `DataLoader`, a Grain pipeline, a `Stream`, a feed's rows, an evaluation and a trainer all have one. The imitation is deleted.

## How a place is reached

| Option | What happened |
|---|---|
| Always replay | It is right, but a resume after 38,400 images took 8.5 s in a trial, and that grows with the run. |
| Skip only for types that provably remember nothing | The list is nearly empty. Those types are cheap to replay anyway. |
| Skip, and compare 32 rows | A dataset whose memory shows later resumed wrongly, with no error. |
| Skip, and have the recheck follow the whole run | It doubles the loading for ever, and a fault begins no recheck. |
| **Skip, with a second fork that replays and then takes over** | Chosen. The extra loading ends once it has caught up, and it covers faults too. |

A replay gets two seconds before anything is skipped, so short runs never skip. The log holds a commit from before the skip until the proof, by the recheck's own record. After a wrong skip the cursor says so, or the same command would fail for ever.

A bookmark carries a hash of the earlier passes since the data last changed. Without it, a second fault could hide a wrong skip in an earlier pass.

## Seeds

Seeding each fetch makes a skip cheap and the number of workers irrelevant, but it is not what PyTorch does. So it is done only where no seed of the user's decides the draws. Elsewhere a bookmark has each worker's generators, about 10 kB each, and is taken less often.

## What went wrong on the way

- A fork has none of JAX's threads, so a stream that calls JAX waits for ever. The first detector looked for waits with no time limit, and missed JAX, which wakes every 0.2 s. Now two seconds in which a fork's threads only wait for each other move the loop into the process itself.
- Hugging Face's streams and many users' datasets keep their epoch in shared memory, so a replay would have set the epoch of the training. Each fork copies such memory.
- A loaded state can outlast its pass. After a skip, the next pass must begin as a fresh fork's does, or it waits for the proof.
- A stream with a state that never starts over by itself worked in 0.3.0, which copied it for each pass. It is set back when it gives an empty pass.

## Costs

`benchmarks/sources.py`, with 0.3.0 and this release in turn, as the median of three. The four cores were shared with a full CI, under a load of about 150, so the share of the library's own rate means more than the rate.

| Examples a second, and that share | 0.3.0 | Own loop |
|---|--:|--:|
| Small tensors | 85,900 (0.42) | 34,100 (0.15) |
| Images, no workers | 1,680 (0.77) | 2,040 (0.72) |
| A tokenising collator, 3 workers | 13,600 (0.70) | 17,800 (0.78) |
| A Hugging Face stream | 15,800 (0.48) | 6,200 (0.20) |
| Grain | 17,300 (0.39) | 18,000 (0.38) |

Cheap records pay the most. A batch of 64 small tensors takes 2.2 ms of processor time in the fork and 1.0 ms in the loader, against the library's 0.5 ms. For the stream those are 5.9, 4.3 and 2.5 ms. A fork takes about 25 ms to start.

Every machine now loads whole batches. In the trial, one that needs an eighth of an image batch was four times slower. That was not measured again.

A fork for each lane of each loader made `tests/data/test_histories.py` take about 15 s a seed. So 15 of its 120 seeds use forks, and the others read their streams in the process itself.
