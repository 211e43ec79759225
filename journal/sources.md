# Taking data as people have it

**The problem.** Of five everyday scripts, no PyTorch one ran as written. A `DataLoader` was refused, with advice that led in a circle. `shuffle=True` had one order for every seed.
A late resume of a Hugging Face stream read it all again, three times over: ten steps after step 3,000 took 163 s, and the first 3,000 had taken 88 s.

## A DataLoader is taken apart

| Option | Why not |
|---|---|
| Iterate the loader, as a stream of whole batches | A resume reads the epoch again. Every machine reads every row. Random augmentations depend on the number of workers, and the short last batch ends the run. |
| Save its state, as torchdata does | It needs another class of loader, and the state depends on the workers. |
| **Use its sampler, dataset and collator directly** | Chosen. Batch 10^9 reads only its own rows. |

**The sampler.** The prototype seeded the sampler by the pass. That gives every pass one order if the sampler keeps its own generator or counts its epochs. Replaying all passes is right for any sampler, but takes time in proportion to the run.
So a sampler is copied, and its state is compared before and after two passes. Only one that has not changed, and has yielded as many as its `len`, starts at any pass. Pickling into memory serves for both the copy and the comparison.

**A short batch of a batch sampler** could be dropped, which loses the same examples in every pass of an unshuffled one. Joining all indices and cutting them anew breaks every later batch's grouping. Filling it from the start, as Accelerate does, repeats examples.
Short batches are put together instead, so only those mix groups.

**Workers.** PyTorch's pool follows one sampler from an epoch's start, and a machine asks for several ranges of each batch. A pool of futures that are keyed by range needs no such order. An iterable dataset first used PyTorch's pool, since its order depends on the workers. But that pool raises from a signal handler when any worker dies, so the death of an idle one ended `train` with a traceback and 20 steps uncommitted. Each worker now has a plain pipe.

**Global generators** are seeded for each example, which costs about 20 µs. Reading in bulk, and seeding only if a generator had moved, was rejected: `torch.initial_seed()` reads a seed without moving anything.
A stream or a sampler has a private copy of the generators that goes on from draw to draw. Seeding it anew every few records would change a split such as `random.seed(0)` followed by `if random.random() < 0.9`.

**Generators that a dataset or a collator keeps** are refused, by making the same example twice. Finding and seeding them would make Albumentations and `DataCollatorForLanguageModeling(seed=)` work, but would silently ignore their seeds.

## Hugging Face's shuffle buffer

`load_state_dict` drops the buffer. The lane's hash caught that, but the resume then read the pass from its start, and shuffled streams are the usual kind.

| Option | Why not |
|---|---|
| Store the buffer | Thousands of documents in each commit. |
| Take the buffer out, and shuffle in Meshcut's windows | `shuffle().take(n)` and `shuffle().skip(n)` would no longer be apart. |
| **Repeat the last rounds of the same algorithm** | Chosen. Each round gives out half, so the oldest record is about eight buffers back. It is used only if it orders some numbers as the installed release does. |

In the tests, a resume after 720 records mapped 738 to 834 records without this, and fewer than 300 with it. Before Datasets 5.1 the comparison fails or the state is wrong, so the pass is read again. The batches were right on 4.4.2 and 5.0.0.

## What went wrong on the way

- A copy of a stream through its constructor lost an attribute of Datasets 4, and gave other batches. The copy now takes all attributes.
- MessagePack cannot hold the 128 bits of a NumPy generator, so an interleaved stream silently had no state, and resumed slowly.
- `set_epoch` also reorders an unshuffled stream's files, and reshuffles under a `skip`, which moves held-out records into training. It is called only where neither happens.
- `shard` has each part count a `skip` for itself. With four lanes, 30 of 40 held-out examples were trained on. An independent test found it, and such lanes are refused.
- Each lane had its own seeds, so a generator function that shuffled its files and took its share repeated 15 of 80 examples. Lanes now share their seeds. The price is that noise from the global generators is alike in all of them.
- The first version left out the `__iter__` of a subclass of `DataLoader`, with exit code 0. It is refused.
- Shuffled Parquet sleeps for 5 s whenever an iterator is closed, which made a resume take 10.2 s. And a process that exits in the middle of a Parquet file hangs, with or without Meshcut.
  Iterators are now closed before the exit. With no pause after that, one exit of four aborted. With 0.5 s, none of twelve did.

## An evaluation's weights

The last batch's weight was guessed from its shapes. Each counterexample added a rule, and two kinds stayed wrong: examples that come second beside an array that keeps its shape, and a batch of which only the offsets are shorter.
Now whatever cuts the batches counts the examples. The job's own uneven batches need `meshcut.Mean`. `test_a_plain_metric_of_the_jobs_own_uneven_batches_is_refused_before_any_step` has the old cases, which were accepted before and are refused now.

## The main job

`python benchmarks/mixture_history.py DIR --length 64` trained SmolLM2-135M-Instruct on four machines, as processes on four cores. One machine was killed in step 3, and the run went on from step 2. It was stopped at step 6, and resumed with a share of 0.6 in place of 0.25.
Its digest at step 10 was `7b73f895f91f7c4e`, as was that of an undisturbed run on one machine.

On those crowded cores the first batch took over 60 s, since each loader records the model before it, and that was reported as a stall.

## Speed

`python benchmarks/sources.py` on four cores of a busy Zen 5, with the library and Meshcut in turn. Batches have 64 examples, and one process makes all their rows. The figures are examples a second, in three runs each.

| Data | The library's loop | Meshcut | Ratio | First version's ratio, one run |
|---|--:|--:|--:|--:|
| `DataLoader`, `TensorDataset` | 123,037, 127,845, 123,562 | 54,374, 56,231, 66,413 | 0.46 | 0.15 |
| Augmented images | 1,279, 1,281, 1,320 | 1,031, 1,088, 1,143 | 0.85 | 0.82 |
| The same, three workers | 2,874, 2,896, 3,120 | 2,534, 2,453, 3,151 | 0.88 | 1.00 |
| A tokenising collator, three workers | 20,280, 20,826, 24,296 | 16,672, 18,069, 16,084 | 0.80 | 0.70 |
| `DataLoader`, Hugging Face table | 59,045, 62,108, 65,562 | 40,788, 44,166, 37,729 | 0.66 | 0.47 |
| Shuffled and mapped Parquet stream | 27,466, 24,028, 23,180 | 12,086, 10,995, 11,072 | 0.46 | 0.44 |
| A stream in three workers | 21,912, 22,548, 18,939 | 12,063, 11,879, 11,747 | 0.54 | 0.49 |
| Grain's batches | 44,741, 41,474, 46,547 | 16,408, 19,133, 19,075 | 0.43 | 0.43 |

Meshcut is slower in every case. A small record of a stream costs 30 to 50 µs more, for its copies, its hash and its row. The first version also seeded datasets that run no code, and copied rows one by one. Those two were changed together, and not timed apart.
An iterable dataset's collator runs in the batch loader and not in the workers, so a heavy one would make that gap wider.

The stream's first batch after a resume took 0.19 s at example 640, and 0.37 s at example 192,000, which had taken 18.8 s to read.
