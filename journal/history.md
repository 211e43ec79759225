# A run of months must not need its whole history

**The problem.** A soak showed `meshcut status` at 1.1 GB of memory for 325 MB of events, and at 3 GB for 1 GB. It decoded
every line and kept them all. A resume read the whole file too: each event writer looked for damage in it, the leader loaded
it to see whether the last commit had its event, and with etcd it was loaded again to mirror lines and to drop repeated ones.
The same soak saw an agent grow from 65 to 123 MB, and did not find out why.

## Status

The history here has a million steps of ten metrics and 50,000 commits, which is 379 MB. The host was busy.

| option | time | memory | |
|---|--:|--:|---|
| load all events (66007733) | 12.9 s | 1,417 MB | |
| fold blocks of 1 MB into a summary, and decode no metrics but the last | 2.2 s | 59 MB | the fallback |
| the same, from a bookmark that holds the summary so far | 0.48, 0.41, 0.39 s | 55 MB | chosen (02fcfd6b); nearly all of it is imports |
| read only the end of the file | | | not built: the failures, NaNs and missing steps would be wrong |
| split the history into segments | | | not built: users follow `events.jsonl` by that name |

The bookmark is only a cache. It holds a hash of the history's first 4 kB and of the 4 kB before its place, so a file that
was cut short or replaced is read anew. An edit in the middle that keeps the length goes unnoticed.

`meshcut train` moves it, and not the coordinator: the first pass over an old history took 2.7 s, for which it would have
competed with the leases for the interpreter lock. `status` still writes nothing. The search for damage starts at the
bookmark, and that for the last commit's event starts at the end.

**What is left.** With etcd a resume still passes over the whole file, in blocks and off the event loop, to mirror it and to
know its lines. The leader keeps a hash of each line but the steps', and of those too if it has a standby. A standby is sent
the whole history at each connection. Ending that needs a cursor that the receiver keeps, since it may come back with an
empty disk.

**That cursor now exists.** The receiver keeps each sender's offset and fingerprint in `events.mirrored`, and names it in its
welcome. The bookmark holds the latest time before it, so a newer line needs no look at the older part. Two coordinators with
7 MB of history each read under a tenth of one of them when they resume. A line that is both new and older than the bookmark,
as from a machine that was cut off for long, still costs one pass.

## The agent

Two agents with two workers each, at seven or eight commits a second:

| | at the start | after 10 s | after 40 s |
|---|--:|--:|--:|
| before | 57 MB | 117 MB | 115 MB |
| after (d7d0144f) | 55 MB | 56 and 58 MB | 57 and 60 MB |

It was no leak. A closed channel set a timer of 5 s, to drop what could not be sent, and the timer held the channel with
asyncio's TLS buffer of 256 kB. Copying a shard takes two connections, so the memory followed the rate of commits.

The first fix was a task that waited for the close. It measured the same, but one that begins as a loop ends would be reported
as destroyed. The second held the transport weakly, which uvloop's does not allow, and a caller may have installed that.
The timer now holds only the socket (0acd78d5).
