# Divergence and deadlock

**The problem.** A step may rightly take an hour, and a worker may rightly wait for all of it, so no timeout on a collective
is sound. The first rule was to abort once *all* workers had waited in collectives for 6.5 s. That missed a worker which had
diverged and was idle, and the jax engine could not say that it was waiting at all. We had also never made a real program
diverge: the checker drops a message, which is not the same thing.

## A real divergence gave a wrong answer

The test job has one all-reduce, in a loop whose trip count comes from the batch, and one machine's batch is wrong once. We
expected the native engine to catch that at the next message, and wrote the test for the last step.

| one machine leaves out a trip | before, on both engines | native now | jax now |
|---|---|---|---|
| in the last step | no abort in 30 s | a deadlock, after 6.5 s | at the step's end |
| in step 3 of 6 | no abort in 30 s | at the next message | at the step's end |

The second row was worse than a hang. The first collective of the next step has the same site, shapes and sequence number as the trip
that was left out, so the two paired up. On the native engine **steps 3 to 5 were committed with wrong values**, and with only the
deadlock fixed the run ended normally on a wrong digest. Each header now says which call of a function it belongs to, in half of the
sequence number's eight bytes.

JAX's collectives have no headers, so the token that orders them also carries a hash of the sites that it has passed, and
one more all-reduce compares those. Only a program with a collective inside a `while` or a `cond` has it; for the others XLA
drops the hash. Sending the hash up the control tree would have saved that collective, but put a comparison into every level of it.

## Which waiting is a deadlock

Counting idle workers as stuck is wrong: one may be waiting for its batch or its disk, while the others wait for it in the next
step. What holds is that **nobody needs anything for a step from a worker that has finished it**. So only the earliest open step is
judged. It is dead if for 6.5 s every worker has either been past it, or waited in it with nothing moving. Those that are past
it need their 6.5 s too, since their last bytes may still be on the way.

The same stall also limits leases, as a silent link does. Otherwise a machine that died 6 s into a deadlock would add its 5 s.
So a stall has two times: one for the verdict, which is never too long, and one for leases, which is never too late. We first
took the latter from when the agent heard that a step was finished. The simulator paused that agent, and broke the 10 s, at seed 497.

## Seeing into XLA and Gloo

"The process uses no processor time" does not work. In 3 s of waiting for a paused peer, Gloo's thread woke 297 times and used 3.9 ms,
and 17 of gRPC's woke about once a second. Any threshold above that would take a starved worker for a dead one. But XLA's threads and
the calling thread used exactly nothing. So a worker counts as working if one of those has run or is runnable, if a byte has
moved on a socket to a host of the mesh, or if any other thread is starved: runnable from one heartbeat to the next without sleeping.

**That last rule hid deadlocks.** We had assumed that a thread which never sleeps is waiting for a core. An independent check blocked one
XLA thread, and in 5 tries of 8 the run stood still with no abort. Gloo's thread spins while bytes wait for a receive that has not been
posted, and our own test had never left any waiting. Asking that a starved thread's time did not advance between two looks is not enough: the kernel
counts in ticks of 10 ms, so one tick proves no real turn, and on a crowded machine a spinner that misses one look would start the 6.5 s again.
So a thread is starved only until it has had 50 ms of a core since the worker last computed or moved a byte. A spinner with a twentieth of
a core delays the verdict by 1 s at most. On a loaded machine, 16 blocked threads of 16 were then found within 7.6 s. In 8 more tries, the
three in which Gloo spun took 7.0 to 7.3 s and the others 6.8 to 7.3 s. 24 slow workers, slow links and brief pauses caused no abort.

The same look at the sockets replaced `TCP_USER_TIMEOUT`, which gives a verdict but not the silence as it grows. With a link cut
between two machines and both unplugged 4.6 s later, the third's workers aborted after 9.4 s. Leases now end by 9 s, and a cut names a
suspect. We had believed that Gloo gives up after 30 s. It waited 40 s for a late batch without complaint.

**Not closed:** on the jax engine a thread that is blocked looks like one that waits for a peer, so it is found only once the others
have run out of work.

## A deadlock is not timed afresh

A native worker used to report no wait at all while its waiting thread did not wake, since that thread might have had something to read.
So each pause of it put the verdict off, and renewed the leases. The caution was needless. The verdict needs *every* worker to have
made no progress for 6.5 s, the one that sent last included. A thread that had something to read all that time has not run for over 5 s,
which is a fault in any case. The wait is now reported as it is, and the simulator's oracle no longer excuses a hung thread. The jax engine left pauses
of the whole process out of its count, and now counts them.

Two cases remain. Gloo shows no progress of its own, so a thread that is starved but does get a few milliseconds may be a slow worker, which must
not abort, or a spinner in a deadlock. Only its use of 50 ms tells them apart. And with `--steps 0` no step is ever open, so a worker that is past
`init` does not count as stalled. That could be cured by treating `init` as a step of its own, and has not been.
