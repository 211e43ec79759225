# Stopping, and what a stop owes

## The problem

35 bugs up to 0.2.0 were named for a stop, a drain or Ctrl-C, and each fix had added a flag somewhere. Whether a stop should wait was decided in `gathering.py`, `resignation.py`,
`storage_stalls.py`, `transitions.py` and the main state machine. Three ways to lose reported steps were still listed as open. A stress test then found a fourth, which said nothing:
`submit --hosts` exited with 130 at step 106 after it had reported step 180. It stops its hosts by hand-overs, a hand-over ignored an earlier leader's steps, and `submit` compared the commit with the *latest* step, not the furthest.

## The design

`coordinator/stopping.py` owns the policy, with four stages and four invariants. `exit_code_of_stop` compares the furthest step with the log, for `train`, hand-overs and `submit --hosts`.
Slurm's script and a pod only pass on `train`'s code, or requeue.

The debt has to outlive a leader. There were two places for it:

| Where | For | Against |
|---|---|---|
| An entry `Stop(owed_step)` in the log | It survives anything. | A stop would begin with a write, and a log that is away is one of the things that stops meet. It says nothing if the signal comes after the leader's death, which was the commonest case. A later command has to tell a stale entry from a live one. |
| **The agents' statuses** | They are level-triggered already, and there is no new format. A stop can only succeed while the agents are there, so nothing is gained by outliving them. | An agent can outlive its command, so what it remembers needs a date. |

The date is the generation. A coordinator believes an agent only about generations since its own command started, and inherits a stop only from the generation right before its own.
A dead leader may have reported a step that no agent was told of. So its successor takes each machine's last finished step as reported, which can overshoot by one window.

## What the simulator found

`python -m tests.simulation --stops` sends a signal near a fault, to the leader or to every machine. Half of its schedules only kill processes, and there a stop has no excuse.
The first version passed the hand-written tests and failed 10 of 400 schedules:

| What happened | The fix |
|---|---|
| An agent was killed during a stop. Its replacement got the signal before it had found the leader, and left. | A process that replaces another waits 8 s for a leader. |
| A new leader's first assignments let go the agents that it needed, since it hid their wish to leave only on their next status. | It hides that as it takes the lead. |
| A standby waited 10 s for a debt that had been paid, since the agents had left before their next heartbeat. | Agents report their latest commit, and send a last status. |
| On local disks a stop gave up after 5 s while workers were finishing a 6 s kernel. That limit protects a hand-over of copies, but no machine stayed to take them. | The limit holds only if enough machines stay. |

After those, 2,400 schedules passed.

They missed one loss, which a test under Slurm found. The leader's machine fell silent, and the signal reached all others within 5 s. The spare had run no step, took nothing to be owed, and left before the standby led.
Where there is a standby, a spare is now told the last granted step. Having every spare wait for a successor would have added 8 s to most stops by hand-over, and the last *reported* step can be half a second stale.

## What cannot be saved

A step that is not committed exists only in the memory of the machines that ran it, and each holds a part that no other has. If one is destroyed, that part is gone, and the step has to be run again on a whole mesh.
With no spare there is no such mesh. No protocol can commit it then, short of committing every step before it is reported, which made steps 30% to 130% slower even on tmpfs.
So the stop waits 5 s, names the steps, and exits with 1. Copies of [slots](slots.md) on a partner would save the part, but still need a machine to write it from.

A drain is the same as a loss once its agent has left. On shared storage it therefore waits for undone steps, up to the stall limit. On local disks it waits only 2 s, because its disk may hold one of the two copies
of every commit, and a pre-emption does not wait. But it [stays for a kept step](bugs/drained_machine_leaves_with_its_kept_step.md), which only has to be written.

Both limits held in the replay after a crash, but not in the silent one after a NaN: once its wait was over, the drain asked for the last reported step all the same. It now asks for the last granted one.
While the leader is itself stopping or handing over, a machine is still held for as long as the replay runs. We considered letting it go after 2 s there too. But `submit --hosts` stops by hand-overs, and Ctrl-C also drains the leader's own machine, so both would give up reported steps.

## The replay that is left

Slots were expected to make the replay needless. They do not, since a job may have no room for them, a machine may be lost, and large states are not kept at every step.
But the replay is no longer a mechanism of its own. It is one number, `owed_step`, which becomes the generation's last step. A stop with a kept step at that number runs nothing.
