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

## Winning the speed back

The fork and the loader work side by side, so the limit is the library's own rate. Both paid mostly for Python calls that were made for each row or record, and for a message with each. `benchmarks/sources.py` ran in turn on 25e47229 and 86d05a50, on an idle EPYC. These are the median and the worst of three.

| Examples a second | Before | After | Share of the library's rate |
|---|--:|--:|--:|
| Small tensors | 47,000 (44,300) | 94,500 (87,800) | 0.25 to 0.51 |
| A Hugging Face table | 33,600 (33,400) | 51,200 (44,700) | 0.45 to 0.65 |
| A Hugging Face stream | 8,500 (7,200) | 13,600 (11,200) | 0.37 to 0.56 |
| The same in 3 workers | 17,500 (16,600) | 19,000 (18,300) | 0.80 to 0.91 |
| A tokenising collator, 3 workers | 18,600 (16,700) | 20,900 (18,400) | 0.70 to 0.74 |
| Grain | 29,500 (27,700) | 36,100 (32,900) | 0.60 to 0.68 |
| Images, no workers | 1,660 (1,610) | 1,600 (1,380) | 0.81 to 0.71 |

Images may have lost by a copy of the whole batch for hashing, so large rows are hashed one by one again. They then had 0.81 of the library's rate on both sides.

`benchmarks/loader_steps.py` times whole steps that only add up their batch. It compared 25e47229 with 4e8fe625, which has other changes too, so a plain function is the control.

| ms a step | `train`: before | After | `open`: before | After |
|---|--:|--:|--:|--:|
| A function | 0.55 (0.57) | 0.54 (0.61) | 4.42 (4.43) | 4.73 (4.76) |
| Small tensors | 1.19 (1.34) | 0.97 (1.00) | 5.35 (5.66) | 6.27 (6.34) |
| The stream | 6.56 (7.03) | 4.47 (4.89) | 8.25 (8.37) | 7.28 (7.33) |

**Small tensors under `open` got slower,** by 0.6 ms more than the control, and the cause was not found. Most of such a step is the round trip to the workers.

Each of the two changes, in ms of processor time for a batch of 64, on a busy machine:

| | Tensors: fork | Loader | Stream: fork | Loader |
|---|--:|--:|--:|--:|
| Before | 1.16 (1.76) | 0.56 (0.75) | 4.65 (5.17) | 4.71 (5.17) |
| A batch's rows are hashed from one matrix, with the same hashes. Generators are not put back for samplers that draw at once. The reader caches a stream's form, and skips the mixture for one source | 0.83 (0.86) | 0.47 (0.53) | 4.27 (4.46) | 4.51 (4.64) |
| Also one pickler, plain tuples, and a message for 2 ms of items | 0.88 (1.13) | 0.52 (0.57) | 3.51 (3.70) | 3.81 (3.98) |

A held item would wait for ever behind a stuck one, so the fork's watcher sends it within 50 ms. Pickling many records at once would be faster still, but a dataset may reuse a record's memory for the next.

**What is left** is flat. Small tensors take the library 0.3 ms a batch, and the fork about as much again for the hashes, the pickle, the seeds and the mark. A stream's record passes through about a dozen calls in the loader, at 55 microseconds in all.
