# Copying slots to a partner

**The problem.** [Slots](slots.md) die with their agent. So a machine that was lost or cut off still sent the run back to its latest commit, which with 432 MB a worker is 22 to 28 s old at worst. On 40 real machines such a fault repeated 5 to 9 steps.

## The design

Each machine fetches one other's slots for every kept step. The machine that takes over fetches that copy, and the rescue is then the usual one: the same hash, and the same commit before anything is reported.
So a copy that is torn or stale costs time, and nothing else. `protocol/messages/slots.py` has the invariants. These were the choices.

| Question | Chosen | Instead of |
|---|---|---|
| Who moves the bytes? | The partner pulls, on the leader's order. A spare's fetch is then the same order and the same code. | Pushing, which needs a second path for spares |
| What if a machine is lost in the middle of a copy? | The step before stays in its slots until all copies of the next are whole. | Going back to the commit, which at this size would happen in a third of the losses; or a third slot, for half as much memory again |
| What if copies are slower than the steps? | The next step is not kept until they are done. If that takes two kept steps, copying rests for a minute. | Copying every n-th kept step, which needs the third slot |
| Who checks a copy? | Only the worker that begins from it | Every partner, for one more pass over each state |
| Whose partner is who? | A ring sorted by failure domain, turned by the size of the largest | The partners for shards, of which one machine may have several wards, and so would need unbounded memory |

**When it is on.** A copy takes a second or more of processor time for each GB, as a commit does. So it can pay only where that time is free, or where commits are rare for another reason: a bucket, a slow disk, or the user's `--commit-every`.
Each agent estimates what a copy adds to a step, and the leader asks for copies while that is under 1% on every machine. Processor time counts unless the workers are accelerators, or the kernel shows idle cores.
On the link a copy can delay the step's traffic by no more than the shorter of the two lasts. The estimate leaves out the memory's bandwidth.

**Suspicion.** A silent machine is given up after 5 s, since a pause of 4 s must abort nothing. After 1.25 s the leader deals out the ranks as if it were gone, and tells the spares what they would get.
They fetch the copy, and their workers work out their message plans. If the machine comes back, they free that memory again.

## What went wrong on the way

- The first version did not hand the older step on to a leader's successor. The checker paused the leader's own machine half a second after a step, and the run went back four steps. Agents now keep both records.
- The copies themselves use the idle cores that allow them, so they would have turned themselves off. Once they run, a third of that margin is enough.
- A machine may learn of a divergence and be lost before it has told anyone. Its step can then be rescued, as it could be had the machine died a moment sooner. One that is paused or cut off looks the same to the leader. So the simulator's oracle allows such a rescue only where there are copies, and every machine that knows is dead, paused or cut off, and takes no part in the rescue.
  That was still too wide, since it excused a coordinator that had heard the doubt before that machine died. The oracle now records what each one hears, and two scripted faults then showed real gaps.
  A standby forgot a doubt together with the agent that had told it, and a leader ignored one from a machine that came back after it had been given up. Each coordinator now remembers the latest doubted generation, whoever led it.
  The first form of that fix only declined the rescue, and so left the step in the agents' records for a third leader. A review found that.

## What was measured

**A copy costs CPU workers far more than 1% unless cores are really idle.** [A hook](slots/copy_cost/sitecustomize.py) keeps every step, saves none, and turns copying on and off every eight steps of one run.
[Five such runs](slots/turn.sh) of four minutes shared an otherwise idle EPYC with 32 cores. Each has four machines of one worker, and the error is one standard error.

| Job, engine, cores | Step | A copy adds | The estimate was | By default |
|---|--:|--:|--:|---|
| 432 MB a worker, native, 4 | 2.35 s | 67% ± 1% | 19% | off |
| The same, 8 | 1.36 s | 42% ± 4%, and only 6 of 45 copies ended within the step | 33% | off |
| The same, jax, 8 | 2.47 s | 1.2% ± 0.9% | 0 | on |
| The decoder, 116 MB a worker, native, 8 | 3.85 s | -0.8% ± 1.2% | 9%, all of it for the link | off |
| The same, 4 | | too few steps to tell | | off |

- **We had blamed the test on commits for keeping it off, and that was wrong.** A native worker borrows idle cores for its kernels, so eight cores for four workers leave none idle. And the decoder's plan assumes a slow link, which its step already fills for much of the time.
  That test did also turn copies off once failures had made commits frequent, so it now asks only that commits are rarer than kept steps, and over 3 s apart.
- **The estimate of processor time was too low.** The first row is 3.7 s for each GB, where the data's path alone had taken 1 s on another host. The estimate now uses 3.3 s.
- **The fourth row may be a copy that is free and is not made.** Those machines' link is one host's memory. `--links` is the way to say so. We did not loosen the bound, since no run on a real link has been timed.
- The run on 4,096 workers had eight to a core, so by this rule it made no copies. That is deduced, and was not logged.

So copies are for accelerators and for hosts with cores to spare, and **no default can make a lost machine cost one step on busy CPUs.** [What a run loses](lost-seconds.md) has the consequences.

These are the seconds that `fault_costs.py` first lost to each fault, on 7 cores of an EPYC with four other benchmarks beside it. Copies were made at 2 of 99 kept steps. The target is a step and 1.5 s, and 5 s more for a silent fault. Misses are bold.

| Fault | Native, steps of 1.7 s | jax, steps of 2.4 s |
|---|--:|--:|
| Killed worker | 1.8, 1.2 | 2.5, 1.8 |
| Killed leader | 3.1, 1.5 | **4.4**, 3.8 |
| Paused worker | **10.9**, 7.1 | 7.8 |
| Machine cut off | **12.0**, **12.7** | **12.8**, 7.9 |
| Machine lost | **8.8**, **9.3** | 8.3, 7.3 |
| The leader's machine lost | **8.5**, 5.8 | 7.5 |

So **14 of 22 faults met the target.** Seven of the eight misses ran one to three finished steps again. Regrouping and connecting took at most 0.15 s on the native engine while the leader lived.

## The study's script

The script that first measured these costs crashed on every rescue. It looked for workers' restores in the time after the `resume` event, and a rescue's `resume` comes last. Its probe also never saw a slot being read.
`benchmarks/fault_costs.py` has the same job, machines, faults and definition of a loss. It takes the phases from what workers log, by generation. It strikes at any time between commits, where the first did so within 10 s of one, and it exits with 1 on a miss.
