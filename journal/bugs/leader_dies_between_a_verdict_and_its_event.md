# A leader died between a verdict and its event

**How it showed.** The checker's audited scenario failed once on a crowded machine: "rank 2 on m1 was never named". The leader was killed 1.4 ms after the workers' aborts.
Its successor barred the machine, and nothing wrong was kept, but the `corruption` event had still been in the dead leader's queue.

**Fix.** The leader holds its messages to the agents until that event is written, for at most a second, as it does for `moved`.
Having the successor write the event would need the rank in each bar, and would give two events in most take-overs.
