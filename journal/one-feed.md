# One way in for every batch

**The problem.** Evaluation batches went from the loader to the workers through a polled file, which the agent and the leader knew nothing of. So they had no stall limit, no stop and no comparison, and a worker of an old generation could write to it.
Under `meshcut.open`, a job object's batches came in two further ways, and its code ran beside the user's.

## Evaluations

| Option | Verdict |
|---|---|
| Keep the file, and report waits and hashes beside it | Rejected. A stop cannot end the wait, since another machine may already be inside that batch's collectives. |
| On a stop, feed zeros to the rest of the evaluation | Rejected. Zeros can fail a check or never leave a loop. |
| Have the leader grant each batch, as it grants steps | Chosen. No worker begins a batch that another lacks, so all can give up at the same one. |

The ring is as deep as that of training, and a machine offers new batches only once its last are granted, so the round trips to the leader are shared.

## Job objects under `open`

| Option | Verdict |
|---|---|
| Audit in a forked process | Rejected. JAX and PyTorch have threads by then. |
| Let the loader fetch batches only while the user waits | Rejected for training. A replay during the user's own work would look like a stuck loader. |
| Make the batch in `run.step()`, and serve only the audit during waits | Chosen. The order carries the hashes and the places that a loader would report. |

Under `meshcut.train`, observers and a job object's `batch` [take turns](bugs/observer_runs_beside_a_job_objects_batch.md).

## Costs

A job object with a step of almost no work, on two workers and four busy cores. Three runs each, alternating with the last release, in milliseconds:

| | Before | After |
|---|---|---|
| A step of `train`, with `Examples` | 1.37, 1.17, 1.47 | 1.96, 1.78, 1.86 |
| A batch of an evaluation | 1.32, 1.24, 1.57 | 1.02, 0.97, 1.09 |
| `run.step()` | 14.3, 11.5, 14.4 | 9.9, 9.8, 9.9 |
| `run.call` | 6.2, 4.3, 6.3 | 6.3, 5.8, 5.9 |

The first row includes every other change since that release, and was not broken down.
The first version took 4.6 ms for an evaluation's batch. The guess was too many messages, and sending fewer changed nothing. In fact a new grant reached the workers only with the next renewal of their lease.

A job object's batches have since got a thread of their own, and take turns with observers. With an observer, that step then took 3.13, 3.14 and 2.95 ms, against 1.37, 1.16 and 1.39 in the last release and 1.55, 1.21 and 1.55 just before.
Batches are made ahead, so this should show only where a step is shorter than its batch.
