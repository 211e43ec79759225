# Saved state in unkind surroundings

An independent attack left the commit protocol intact, and found its faults around it: a read that fails once, another user,
an odd place to export to, and a power cut that took the history with it.

## A read error is not damage

One `ESTALE` during a restore ended a run, and called intact data damaged. Errors are now sorted by what they say of the data.

| the read | means | so we |
|---|---|---|
| finds no file, or a wrong checksum | probably damage | read once more, then report damage |
| fails with `ESTALE`, `EIO` or anything unfamiliar | nothing | retry for 3 s, then treat it like a machine that is down |

The obvious place for the retry was `Disk.read_into`. But a dead local disk would then cost 3 s for every shard before a good
copy on another machine was tried. So the reader tries every copy first, and waits only between rounds. The price is that a
truly bad sector under the only copy now ends a run after ten minutes of retries, where it took one attempt.

The checker has two new faults for this, judged as a plain kill. The old code fails the first.

## Whoever can read a file can lock it

A read lock needs only read permission, so any user could refuse a run's owner every resume, stop garbage collection, or
delay every event by 50 ms until the queue was dropped at exit. Counting only write locks does not help, because a read lock
blocks a write lock. So lock files are now open only to those who can write to the directory. The cost falls on other users:
their `meshcut status` cannot tell whether the run is live, and their export cannot pin its commit. Both say so.

Events are also appended in batches, so a lock that is never released delays each batch and not each event.

## A history that was never synced

A power cut erased the leader's `events.jsonl`. `meshcut status` then divided all the committed steps by the time since the
restart, and reported 100% of full speed for a run at 71%. The file is now synced once a second, from a thread of its own so
that a slow sync delays no event. That alone would not do, since a disk can be lost whole. So the commit log records when
the run began, steps count only as far as the history goes, and the status says how many steps the history lacks.

The start was first stored as a float, whose varying length made a fuzzer of log entries unrepeatable. It is whole milliseconds.

## Orbax writes its own metadata

We wrote Orbax's private `_METADATA` by hand, because Orbax's handlers want whole arrays in memory. Its `TypeHandler` is a
public extension point, though, and two small handlers stream the arrays while Orbax does the rest. For a state of 805 MB, in
three alternating runs on a busy machine:

| | by hand | through Orbax |
|---|---|---|
| export | 4.4, 4.7, 3.0 s | 5.3, 4.6, 4.4 s |
| its peak memory | 141 to 145 MB | 287 to 296 MB |
| opening a checkpoint | 0.3 to 0.4 s | 1.1 to 1.5 s |

The difference is importing Orbax and JAX, so it should not grow with the state. The review expected to save 80 lines, and it
added about 70. We kept it, because a change to Orbax's format is no longer ours to follow.
