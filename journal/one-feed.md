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

Under `meshcut.train`, an observer still runs beside a job object's `batch`. Making each event wait for a batch would let the observers fall ever further behind.

## Costs
