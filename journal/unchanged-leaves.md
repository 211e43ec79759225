# Writing a frozen leaf once

A 0.26 MB adapter on 67 MB of frozen weights wrote 68 MB at each commit, and 135 MB with two copies. Now `benchmarks/saves.py adapter`
prints 134.75, 0.53, 0.53, 0.53 and 0.53 MB for both copies together, and checks an export that lacks one disk.

## Where the old bytes live

Only the last of these was built. The others lost on paper.

| option | verdict |
|---|---|
| The job declares what is frozen | A wrong declaration would silently save a stale weight. |
| The compiler sees that a leaf passes through the step | It misses `w + 0`, which is what a masked optimizer computes, and a target network. |
| A hard link to the old file in each save's folder | Collection would need no change. But a bucket has no links, and a partner would need a second way to copy. |
| A file for each piece, named by its hash | That is 4,096 ranks times hundreds of leaves in syncs or requests, and a collector that counts references. |
| The commit names earlier saves, its bases | Chosen. Shard files keep their format, and healing, drains and recounts treat a base as one more commit. |

The price is that a base is kept whole, stale pieces and other ranks' files included. So a file must be an eighth unchanged to be used,
which is where it breaks even with the eight saves that a run may hold by default. At first each rank was to have up to three bases of its own choosing.
Ranks that freeze at different times could then hold hundreds of saves between them, so the limit, four, is on the commit.

## Why a collector cannot delete what is needed

A save may use only files of the latest commit, and the log refuses any other. So the users of a base are an unbroken run of commits, and
garbage stays garbage, as collectors with stale views need. It also follows that the recent commits need no base before the oldest of them
which that one does not need too. So the head lists only its bases and those of the commits that are set aside. A list of every base with its last user was
simpler, but under `--keep 0` it would have grown in every entry. The list for `--keep-every` still grows, by about 12 bytes for each distinct base.

Our first design let a save use the one before it at once, and failed both if the first failed. That can lose data. A save that a stop waits for
is tried again under the same names, and the leader may commit the report of either try, so the second try may not choose other bases. It could then never succeed.
Now a save that wants a new base waits to hear that it is committed, and another try repeats the first one's choice.

## What counts as the same

| test | core-seconds a GB | verdict |
|---|--:|---|
| the file's own XXH3-64 of each strip | 0.05 | Its key is fixed, so data with the wrong structure would collide every time. |
| SHA-256 | 0.67 | That is dearer than writing the leaf. |
| comparing with the file | a read of everything | In a bucket it would download at each commit what it no longer uploads. |
| XXH3-128 under a random seed | about 0.05 (not timed apart) | Chosen. Every job pays this one more pass. |

After a resume the hashes come from reading the file, which also verifies it. The header's checksums show first whether that is worth doing,
so a job with nothing frozen reads one header. A rank that has moved to a machine which has yet to fetch its base writes everything once.

## What the tests see

`python -m tests.simulation --frozen` gives the simulated job leaves that change every few steps, at other steps on each rank, and change back.
It reads every kept commit at the end. Of five planted bugs, random schedules caught four: three kinds of collected base, and an older base that
is used behind a newer one. They missed the use of a failed save in 2,000 schedules. A scripted one, in which a stuck disk makes two saves overlap, catches it.

## What an independent review found

- **A partner's copy of a base could decay unseen.** Only the writer read its bases at each save, and a partner left its copy to the slow scrub. Twelve commits were reported
  after one bit had flipped there, and the loss of the writer's disk then cost every commit. The first fix had each agent read a sixteenth of its copies at each save, and
  stated a window of 18 commits in the promise. That traded safety for speed, and a note is no fix. Writer and partner now read their bases whole before
  each commit. A commit of frozen weights thus costs a read of them, on a thread beside the steps, where it once cost a write, a copy over the network and a second write.
- **Bases could fill a disk that had been large enough.** Layers that froze one by one left four nearly whole saves on disk, each for a seventh of its bytes.
  A rank's stale pieces may now take the room of one shard. Such a job writes some frozen layers again.
- **In a bucket, the wait for a base's commit counted as a call of the store.** When one machine was cut off, all looked stuck, and no spare took over. The wait now comes before that call.

Not built: repairing a damaged base from memory. Later commits are whole, but the earlier ones stay damaged unless a partner has a copy.
