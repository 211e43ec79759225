# What a move costs, and what a spare does first

**The problem.** With 430 MB on each worker, moving five slow machines stopped 64 for 126 s, to gain 2 s a step. A move was taken to cost 5 s. A spare needed 34 s for shards that its link carries in 11.
On 16 machines a spare that was healing was itself called slow, and was moved with another healthy machine: 94 s without a step, and no spare was left for the one that really was slow.

## The price

[The rule](slow-machines.md#when-to-move) is still ski rental, with a measured price: the quicker of the last two saves, plus the last restart in which ranks changed machines. A machine that stays slow then costs twice the price,
and one that recovers never costs more than twice what it would have. The gain is counted against the slowest machine that stays, so slowness that wanders seldom adds up to a price of a minute.

| Question | Chosen | Instead of |
|---|---|---|
| What if no save has been timed? | Try, and give the pause up after 5 s. The save goes on beside the steps, and so is timed | An estimate from the described link, which was three times off on real hosts; or a trial save, which puts off every small run's move |
| What if no restart has been timed? | The median machine's part of a save | The whole save, which is set by the slowest sender, while a spare reads from two holders |
| What is prepared? | Healing, the spare's workers, and the bases. Those are all that a step does not change | Fetching every kept commit ahead. That is 14 GB for each suspicion, from the slow machine among others, and shortens no pause |
| Wait for only half the price? | No | It saves half a price on a machine that stays slow, but one that was slow for 20 s beside saves of 11 s would then be moved |

With nine tenths of a 40 MB shard frozen, and a spare that receives 40 Mbit/s, a machine was paused for half of the time:

| Three runs of each, in turns | Moved after, s | Longest time without a step, s |
|---|---|---|
| Before | 9, 11, 10 | 27.5, 27.3, 30.5 |
| With the bases fetched ahead | 27, 27, 27 | 1.8, 1.9, 2.1 |

## A restore comes first

Three machines with two workers of 40 MB each and two kept commits, on one busy host, in network namespaces with shaped links. Each cell is three runs, in seconds from `resume` to the first step.
They were made in turns, but for the middle column of the last two rows, which came afterwards.

| Links | Limit | Before | Copies wait | And all holders send |
|---|--:|---|---|---|
| A machine is lost; the spare receives 160 Mbit/s | 4.0 | 12.7, 12.7, 12.4 | 4.3, 4.3, 4.3 | only one holder is left |
| A drain; the same | 4.0 | 14.8, 15.3, 15.6 | | 4.3, 4.3, 4.3 |
| A drain; each holder sends 160 Mbit/s | 2.0 | 8.4, 8.1, 8.6 | 4.3, 4.4, 4.3 | 2.6, 2.4, 2.4 |
| A drain; the partner sends only 20 | 3.6 | 55.2, 52.4, 67.2 | 33.6, 33.6, 33.7 | 4.7, 4.6, 4.7 |

- **Waiting costs the next commit nothing.** It came 25.4 to 25.6 s after the `resume` before, and 25.7 to 25.8 s with the wait.
- **Storing the shard that the worker has read** brought that to 23.6 s, and once to 21.8. Steps of a few milliseconds let healing begin before the write has ended, so mostly one shard of the two still came twice.
- **Each holder gets a range by its rate.** Giving ranks to holders in turn would leave half of them to the slow machine that is being replaced. A second holder joins only once it has answered, since one with a stuck disk would otherwise add 5 s.
- **The worker reads by itself.** Its agent could use the cheaper [streams](large-saves.md), which a worker's memory bound has no room for, but the first step would then wait for a write and a read as well.
- **Small shards wait for nothing.** The first version held every hand-over, and a run that ended in its first step then left a drained machine's copies where they were.

## Who may come back

A rest of ten minutes, in the leader's memory, let machines return that were as slow. Keeping them out for good would use up a long run's spares, since hosts recover. Stolen time says little on an idle machine.
So the agent keeps the factor by which it slowed the steps, and hashes on its cores for a second in each minute. Only the ratio to its own first test counts, because processors differ.
A machine that recovers before that first test, or whose link or disk was slow, stays marked until its agent restarts or it replaces a lost machine and keeps up.

## On 16 real machines

One run had both changes, with 430 MB on each worker and steps of 1.5 s. Its first save took 37 s.

- **The spare for a lost machine reached its first step after 50 s,** where an earlier run on other hosts had taken 26 s before these changes. So no gain shows there. It read from the one holder that was left, at 70 MB/s, and later healed from one other machine at 115 MB/s.
  The earlier spare had taken 450 MB/s from several. These links are limited for each pair of machines, so a machine's copies would have to be spread over several partners for a restore to fill the spare's link.
- **Its own shards came only once,** and no healthy machine was moved.
- **A machine that made the steps 1.8 times as long was named after 14 s, and had not been moved when another fault came 208 s later.** The price was then about 80 s, most of it that restart. So no move of a large state has been timed on real machines.

## What stands in the way

**A move needs a commit, and a commit needs the slowest sender.** On 16 real machines half were done with a save after 20 to 30 s, and the last after 63 to 87 s, with or without steps beside it. So the price is over a minute,
and a machine that halves the throughput costs two such prices. That alone is about the 150 s that ten minutes at 75% allow. These were considered, and none was built or timed:

| Option | Estimated gain | Why not |
|---|---|---|
| The spare copies the slow machine's slots, and the run goes on as in a rescue | The pause no longer waits for other machines' tails | The slow machine still has to send 3.4 GB. No step is reported until the spare has healed and all have saved, and a save that fails would repeat steps, which a move promises not to |
| The spare takes the slow machine's copies in the move's save | The restore, about 10 s, twice | The log and the count of copies would have to name a machine that has no ranks |
| Go back to the last commit | Nothing has to leave the slow machine | It repeats as much work as a save takes |
