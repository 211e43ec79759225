# A feed with a cursor, in place of probes

**The problem.** Release 0.2.0 [probed a job's `batch`](places.md) to learn how it numbered its calls, and then moved those calls. That took 2,222 lines and had had 61 bugs, each fixed by one more case.
Four were still open, and testers found two more in a day: new weights of a Grain mixture repeated all 20 later documents of one corpus, and a shuffled dataset that grew lost most of its new examples. Both exited with 0.
Meanwhile there was no weighted mixture and no packing, and ten steps after step 3,000 of a Hugging Face stream took 163 s, against 88 s for the first 3,000.

## Options

| Option | Verdict |
|---|---|
| More probes | Rejected. What a function does cannot be learnt from a sample of its calls. |
| A cursor that each call advances | Rejected, as before: `batch(n)` would not be what Python gives. |
| Save each loader's iterator, as torchtitan does | Rejected. The state belongs to a rank, so the mesh could not change. |
| Trust a stream's own state | Rejected. Hugging Face's `load_state_dict` drops its shuffle buffer, and a prototype that trusted it failed 421 of 512 tests. |
| Meshcut calls the sources itself, and only a step advances the cursor | Chosen. Levanter, Megatron and MosaicML Streaming each do a part of this. |

A feed is still a function of the batch's number, so planning, `check`, the audit and the PyTorch front end call `job.batch(n)` as before. A run only says from which cursor.

## Decisions inside it

**Which source fills a row.** The prototype sorted the rows by a hash in each step. That makes each lane's count a random walk, and needs every earlier step to find a place. Now the weights cut the batch at a phase
that moves by the golden ratio, and the rows are dealt out by a stride. The counts of any range of steps are a sum of floors, which Euclid's algorithm gives at once, so `feed(10**12)` is as quick as `feed(0)`.
Over 2,000 steps, no source is off its share by 5 rows, nor any one row by 15.

**Proving a stream's state.** The prototype read every stream in windows of 1,024 records and hashed the window. An unshuffled stream then waited for 1,024 records in each lane before its first batch,
and a bad record 900 ended step 1. Now a place has a running hash of its whole pass, and the state is taken at least 32 records earlier. A state that goes wrong only later than that is caught by the next audit, not at once.

**A place names its batch.** The first design had one step for the whole cursor, and so needed a report on every lane in every step. A caller of `open` who gives a batch reports none. A place that lags is now simply caught up.

**A stream of whole batches** hashes its rows and not its batches. So another batch size is proved to have the same examples, where 0.2.0 compared eight of them.

**`--place` is recorded in the cursor.** A requeued job repeats its flags, and `=start` would have begun the data again at each requeue. Ignoring the flag for an unchanged source was the other way out, but then nobody could skip bad data.

**Shuffled token files cannot take a longer length that was not declared.** Two orders that do not depend on the length were considered, and neither was built. Fixed blocks that rows may span cut long documents short, which is the opposite of what a longer length is for.
Large blocks that are read side by side give another order than `TokenFiles` alone has, so no run could move to a `Feed` and keep its place.

**The command does not read a long stream that has no state.** It used to, for the sake of refusing early, which doubled the wait. The loader compares the same hash, so a change then ends the run with 1 before any step, and not with 2.

## What went wrong on the way

- The first rule for plain functions excused a new source if the job still gave its last batch, or called the source from its start. A mixture by turns passed the first test, and `source(0)` beside `source(n)` the second.
  Now any source that the run has not had is refused if one that it had is gone.
- A call from the job's own thread went unnoticed, because a nested block counted as a second run.
- A fork after given batches went back in the data, since a change of the data dropped what a lagging place had yet to skip.

An independent test then found seven ways to repeat or skip examples with exit code 0:

| Find | Cause | Now |
|---|---|---|
| A source moved into a feed, or out of one, got another shuffle (two finds) | Whether it followed the run's seed depended on how the job had it | The seed is recorded with the place. |
| A subclass's `__call__` was ignored | Any source stood for a feed | Such an object is a plain function. |
| A fork ignored a `--place` that its parent had had | The answer was inherited | A new fork forgets it. |
| `keep` on a shuffled stream that had grown inside its last window | Only indexed sources were checked | The window must be as long as it was. |
| A renamed source in a later stage began again | Names were matched only under `--allow-change` | They always are. |
| A new stream of paths took over another's place | The hash left out absolute paths | Their ends count, and a hash that leaves anything out moves no place to a new name. |

Five more followed. A `Feed` took all the splits of a dataset for its sources, and is now refused them. A `Schedule` inside a function lost what 0.2.0 had moved. The answers of `--place` were not in the program's id.
A PyTorch dataset had another fingerprint in a `Feed` than alone, so it began again under its new name, and `keep` was taken for a name with no place. Making all wrappers hash alike would be one more case for each,
so unnamed data that gives way to named sources now needs an answer.

## Measurements

[benchmarks/feed.py](../benchmarks/feed.py), on four cores of a busy machine.

| Seconds from the command's start to its first step, on a mapped and shuffled Hugging Face stream | In turn |
|---|---|
| After step 10 | 7.9, 7.7, 7.8, 9.3 |
| After step 100,000 | 8.4, 7.9, 12.2, 9.4 |

One of the four pairs misses the 2 s that were the aim. The audit then reads those 100,000 batches again in 180 s, beside the training, and the command does not exit with 0 before that.

| Milliseconds of one core for 256 rows | Feed | Grain |
|---|--:|--:|
| Packing arrays into 4,096 tokens | 103 | 167 |
| An eighth of those rows | 13 | |
| Mixing 2 datasets of small images | 12 | 17 |
| Mixing 100 | 31 | 25 |

## What older bug scripts may expect now

| Scripts | Before | Now | Test |
|---|---|---|---|
| `notebook_mixture_loses_its_place_at_a_new_batch_size`, `mixture_of_over_64_sources_loses_places`, `prefetch_thread_skips_data_after_batch_change` | moved | refused, with `starting` as the way on | [functions](../tests/data/test_functions.py) |
| Rows beside a source, two paces, a steady call of the last batch | wrong | refused | the same |
| `new_weights_of_a_grain_mixture_repeat_and_skip_documents`, `shuffled_dataset_that_grows_skips_most_new_examples` | wrong | refused, with `--place` as the way on | [changes](../tests/data/test_changes.py) |
| Edited, extended and replaced corpora | guessed | the same | the same |
| Schedules of sources, streams of `BatchEncoding`s, forks at another batch size | right | right | [schedules](../tests/data/test_schedules.py), [old runs](../tests/runtime/test_old_places.py) |

The probes and their tests are in release 0.2.0.
