# The place in the data

[A feed with a cursor](feed.md) has replaced this design.

**The problem.** Nine cases showed that a fork, a resume or a schedule could skip or repeat examples and exit with 0. A place was kept for each stage and batch size, on one thread, for at most 64 sources.
It was handed only to sources that the command had seen, on the guess that they would go on with the same numbers.

## Options

| Option | Verdict |
|---|---|
| A true cursor, which each call advances | Rejected. `batch(n)` would no longer be what plain Python gives, so a job would not mean its loop. A source that is called inside lazy rows would also advance differently on each machine. |
| Anchor a source at its first call in the loader | Rejected for the same two reasons. It would also undo a deliberate `source(n + 100)`. |
| Record a position for each order, and fix the offsets once, in the command | Chosen. Batches stay a pure function of the step and of one small record, which the audit and every loader share. |

## The design

- Each commit records a `Place` for every source that training has called: its order, its next example and its next call.
- A command that may change the data makes the 64 batches before the commit and the few after it, to learn each source's next call. It goes further back while that finds more sources. That call gets the place, or 0 for a new corpus.
- A source that the command did not see takes the place over when it is first called, and is taken to count on.
- A `Schedule` does the same between its stages, from the job alone, so it gives the same batches outside a run.
- If the result equals the hand-over in force, that one is kept. So a program's id no longer depends on when its command started.
- In doubt, the command goes on if the job still gives the commit's batches, and is otherwise refused.

## What the first version got wrong

The seeded histories failed in all four of their groups. A mixture by turns can have a source whose first call comes just after the commit, and a stage's function can call its source on a thread.
With both mended, 120 histories of eight commands had no wrong example. 33 commands were refused, all for a source that a thread had called and whose numbering had changed.

"A new corpus begins at its first example" has a trap. `Examples(inputs)` and `Examples(labels)` are two corpora, so new labels would begin at 0 beside inputs that go on. A fork to such a pair is refused, and a schedule keeps the two level.

## When calls are moved

The histories drew only jobs whose calls count up. An independent test showed that others were moved to rows that they never name. So:

- A job that gives the commit's batches keeps the hand-over in force, as a resume does. The last batch alone would miss a mixture with new weights, so its recent calls must also lie within the recorded places.
- A source whose calls fall, or never rise, keeps its numbering. They are sampled at 64 batches past the change, at half of that number, at a quarter, and so on, which shows any cycle that has ended by then.

## Epochs

An epoch that ends over 64 batches after the change looked like calls that count up.

| Option | Verdict |
|---|---|
| Find its end, and move nothing | Rejected. A job of one pass that says `n % k` only for safety would skip or repeat examples, which it did not before. |
| Pass `batch` a number that notes `%` | Rejected. `int(n)` loses it, and a branch hides it. |
| Find its end, and wrap the offset around there | Chosen. The source goes on with its next example, and takes only the rows that the job names. |

The end is found by doubling and bisecting. Every command looks as far as its steps go, and [is refused](bugs/epoch_is_missed_when_the_search_gives_up.md) if it cannot. A schedule must give the same in every process, so it uses no clock, and looks only about twice as far as the run has come.

## A move needs proof

A third test found six more cases in which whatever the probes had not seen was moved to 0. The rule is now in moves.py, for schedules and commands alike:
a source that a function calls is moved only if its calls are seen to count from 0, and no stored rows of the batch go by the batch's number.

Moving only sources that are themselves stages, as the last release did, was rejected. `lambda n: prepare(anneal(n))` would begin in its middle, or be refused.

Probes cannot prove that a corpus is new. A stage is searched further for a source that it refers to, and the rest is left to the record:
a call whose place the schedule has not seen is marked, and the leader admits it only if it agrees with the places that the run has reached.

Rows that go by the batch's number count as stored until an experiment shows otherwise (other_rows.py).

| Option | Verdict |
|---|---|
| Refuse them all | Tried. It barred ordinary jobs with noise. |
| Go by the names of generators in the code, and by the lengths of arrays | Tried twice. It missed files, and labels beside an augmentation. |
| Give the generators other seeds, and admit what changes | Rejected. Augmented images and a shuffled index change too. |
| Compare batches that lie one pass apart | Rejected. Stored rows with noise differ, and a stream has no known pass. |
| Make the generators ignore their seeds, and admit what stops changing | Chosen. Stored rows go on changing, whatever is added to them. |

That alone would refuse annealed noise and a seed for each row, which 1bebcaf0 moved rightly. So rows are also admitted if they keep one direction far beyond the data, where stored ones have run out or wrap around.

The record comes before all of these rules. A stage that has begun keeps the offset that its recorded place shows.

## What is the same corpus

A commit holds no examples, so a dataset is known by hashes. A first version went on if any one was shared, and so joined shards with an index leaf or equal file names. Now:

| What agrees | Verdict |
|---|---|
| Eight whole examples at the same positions, on all of the old leaves | The same. Its earlier form loses its place. |
| The records behind it, with its strings, integers and seeds | The same. |
| Only a leaf or a first example with several values, or records with other integers | A command is refused, and names the two ways to say which, unless the calls already lie at the place. A schedule takes it for new. |
| Less | New. |

Going by the length alone was rejected, since two corpora are often cut to one size. An array in which every value has changed is, byte for byte, a new corpus, so no rule can do better there.
