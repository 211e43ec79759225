# A resume always checks its earlier batches

## The problem

Commits already held a chained hash of every batch. Making the batches again can take as long as the run's loading did, so six files
guessed whether a resume should: they hashed syntax trees, walked closures, listed imports and recorded opened files. Each round added a
case, and the README still had four ways past the guess: a variable, a path, a module that a subprocess imports, and a notebook's values. When
the guess said yes, a new learning rate put off the first step by the whole pass.

## The design (7b6cf67b)

The command compares the corpus and the first and last batches before it steps. An auditor on each machine then makes the rest beside the
training. The chain's function is unchanged, so a run of 66007733 is audited too.

| Question | Chosen | What lost, and why |
|---|---|---|
| How do machines share one chain? | They return each step's hash, and the leader folds them in order. | Checking the intervals between commits means walking the whole log, which is two reads of etcd for each commit. |
| How are the steps named? | Each commit has up to 33 marks, evenly spaced, about 1 kB. They place a change within a sixteenth of the run. | The log again. An old chain has no marks, so there the message names all its steps. |
| Which process? | A new one, at nice 5, from the fork server. | The batch loader is on the critical path, and a `Stream` there would rewind at each switch. |
| A `meshcut.Job` with a `Stream`? | The audit waits for the last step. | Two iterators over one iterable may share its state, and would then train on wrong batches. |
| What holds the commit? | `Head.audit`, written before the leader's first commit. | A field of the commit cannot record progress once the last step is committed, which Slurm needs. |
| Who owes an audit? | A command, unless one began in a later generation than it had read. | An identifier for each command would make every standby repeat the pass. |
| Slurm's time limit? | A requeued job goes on from the recorded step, and that counts as progress once training is over. | Starting again never ends. Counting it during training would requeue for ever a job that cannot commit. |
| A finished run with no agent? | The command makes the batches itself after 20 s. | Waiting would hang a standby that is restarted after the end. |

Only the chosen designs were built. The others lost on these arguments, and were not measured.

**Lazy rows.** A second machine used to load them only if recorded files seemed to be copies, which missed rows that come from no file. Now it always
does, unless the corpus is hashed whole or the user says `same_everywhere=True`. That doubles the loading of `Rows` on a shared file system, and of
`Rows` that only wrap `TokenFiles`, until the user declares it. The cost was not measured.

**Places.** A commit records how many calls each source has had. A source with another batch size gets one offset from that call on. Counting the source's own
calls, and not steps, serves jobs that call it twice in a step. Nothing moves unless a new chain begins, or an unedited job with two phases would
train differently after a resume.

## Measured

Two workers on four cores of a machine that other work shared (load 34 to 166 on 32 cores). Old (66007733) and new ran alternately, three times each.
The figures are seconds to the first step, and to the exit. A slow batch uses 20 ms of processor time.

| Resume | Old: first step | Old: exit | New: first step | New: exit |
|---|---|---|---|---|
| 200 steps, and 20 more | 1.7–2.3 | 1.9–2.5 | 1.8–2.5 | 2.2–2.8 |
| 200 steps, and none left | | 2.0–2.3 | | 2.5–3.0 |
| 20,000 quick steps, and 20 more | 1.8–2.1 | 1.9–2.3 | 1.8–2.0 | 3.4–3.8 |
| 1,000 slow steps, and 1,000 more | 2.0–2.3 | 23.0–23.4 | 2.4–2.5 | 23.6–23.8 |
| 1,000 slow steps, and 100 more, with another setting | 22.7–23.1 | 25.0–25.4 | 2.4–2.6 | 23.7–23.9 |
| 1,000 slow steps, and 100 more, unedited | 1.9–2.4 | 4.1–4.6 | 2.2–2.7 | **23.3–23.8** |

An edit no longer delays the first step, and an audit that is shorter than the training costs about half a second. The last row is the price: a short resume of a
long run waits for the whole pass. Each machine has one auditor, although its cores are idle by then. More of them would divide that wait, and
multiply the job's memory. The effect on the steps of a machine with no idle core was not measured.

## What went wrong

An independent review found these in the first version. None of the first tests had.

- A job whose batch size follows the mesh begins a new chain on another mesh. If that command ended before its audit had passed, the next one checked only the
  new chain, and released the old commit. An audit now goes through the end of every unchecked chain (9abec00e).
- An evaluation source on the training files, with the old batch size, kept the place from being handed over. The first fix looked at what `batch(0)` calls.
  It then turned out that such a source was also handed a place, which went stale by the next change. A place now counts only once training has called it.
- The first test under Slurm failed twice because it took the state `SIGNALING` for the end of the allocation. The job itself was right.
- At first `status` put the held commit among `kept_steps`. The independent promise check (seed 280108, at fbdbaa51) then found P62 broken in eight scenarios: under
  `--keep 3` the list had gaps, such as 132, 141, 144, 147, and the check takes a gap for lost commits. Nothing was lost, and every other promise held. But `kept_steps` had changed its
  meaning for an explicit `--keep`, and a script could trip over that as the check did. Held commits now have a field of their own, `held_steps`. The check is unchanged.

## What no check can do

- A batch that the run has not reached has no hash. A change there gives the result of one run on the new data.
- Data that changes after its batch was audited is found by the next command. Within a requeued Slurm job, an unfinished audit does not go back over what
  an earlier allocation checked, since it could otherwise never end.
- Commits of 43807c4 have no hashes. That release compared a sample of the first batch, which neither 66007733 nor this one reads.
