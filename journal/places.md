# The place in the data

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
A dataset whose first example changes, as with another augmentation, cannot be told from a new corpus unless it is Grain's. It begins a new pass, and the command says so.

## When calls are moved

The histories drew only jobs whose calls count up. An independent test showed that others were moved to rows that they never name. So:

- A job that gives the commit's batches keeps the hand-over in force, as a resume does. The last batch alone would miss a mixture with new weights, so its recent calls must also lie within the recorded places.
- A source whose calls fall, or never rise, keeps its numbering. They are sampled at 64 batches past the change, at half of that number, at a quarter, and so on, which shows any cycle that has ended by then.
- A stage that was moved and later goes back ends the run with an error.

One case is open: a change of the data within a first epoch that has more than 64 batches to go. Looking much further ahead was rejected, since a job's `batch(n)` may take time in proportion to n.
