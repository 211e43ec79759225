# Going on with fewer machines

## The problem

A run that had used its spares waited until a person started it again on another mesh. That resume changed the run's record, so nothing said
afterwards which steps had run where, and its bits could not be made again.

## How workers change their plan

| Option | For | Against |
|---|---|---|
| Workers load every plan | No restart | The code and buffers of a dozen plans count against the cap, and `VmHWM` never falls, so no mesh could be held to its own bound |
| End the run and resume it with `--allow-change mesh` | Almost no new code | Standbys and agents would all have to follow. Each resize would trace the job and audit the data again |
| **Another plan is another program** | Agents could already fetch a program and replace their workers. Each mesh keeps its own bound | GPUs compile at the first use |

Only the last was built. The batch loader is kept across a change, since a PyTorch job takes seconds to build and a `Stream` may take hours to find its place.
It always builds the job for the run's own mesh, which is why the data cannot change.

With the tiny decoder on three machines of a core each and a batch of 450, shrinking cost 0.7 s beyond `--shrink-after`, and growing 0.9 s. Two machines gave
77% of the throughput where 67% is ideal: the coordinator shared the three cores, so the lost machine's core went to it. That is one run, on a busy host.
Seven machines of eight need eight idle cores, and `benchmarks/resizing.py` prints that figure.

**The worse runs.** In the tests, which lose a machine just after the first commit while three of them share three cores, the first resize took 12.6 and 13.0 s with
`--shrink-after 1`. The plan was not ready, and its process had a niceness of 10. It now has 4. A large model's plans take much longer: the 18B decoder's own and three smaller ones took 160 s in all, on three cores.
A run that loses a machine before then waits for the plan, and the one that its machines can fill is made next.

## Where the log keeps it

A commit's layout came from the run's record. Putting a layout in each commit would add every leaf's sharding to every entry. So the leader writes the record again, with
a `course`, before a generation begins with another plan. Readers, exports and healing needed no change for two meshes side by side, since a manual change of mesh already left such logs.

Writing it only before the first commit would be cheaper. But a leader that shrank and died without a commit would then leave a `resized` event that its successor could not know to take back.

## Which mesh

The 18B decoder's predicted step is 2.45 s on 64 machines, and 2.69 s on 63, 62 and 61 alike, since all three have 17 rows on some device. So the run takes 61 and gains two spares.
The same fact thins the candidates: of many meshes, only the smallest for each number of rows is planned.

**A wrong first version** took the smallest mesh within 2% of the fastest prediction, and believed every prediction. The checker's small job is predicted to be 3.2 times as fast on one machine as on three,
because the default links are slow. A run that lost one machine would have dropped to its minimum on the word of an uncalibrated model. Now no plan counts as better than perfect scaling from the run's own.

The design said to refuse a job whose `build` makes another batch for a smaller mesh. That is common, and the main benchmark does it. Such a job is now laid out on the smaller mesh as it was built for its own,
and the program's fingerprint must be the same. Only a step that reads the mesh while it is traced is refused.

## Partitions

The design said to require over half of the machines. That fails with spares: a mesh of eight with two spares splits into five and five. It would also forbid `--min-workers` at half.
Both sides need the commit log anyway, so it decides, by the heartbeats that election already had. They are written only while the absent machines could fill a mesh.
With that rule switched off, the simulator's two sides train at once, and commit nothing in the last 40 s of the test.

It costs a standby 8 s more to take over when the absent machines could fill a mesh: 8.3 s in the checker, against 0.4 to 0.8 s otherwise. A side that has lost the log too may finish the steps that it was granted. It cannot commit them.

## Flapping

Counting losses by machine name fails where each replacement has a new name, or all have one. The probation is therefore the run's, and follows how long the last stays lasted. The simulator found two holes in the first version:

- A machine that was away for 6 s and back for 1 s was missing for only 1 s at a time, after the 5 s of silence. The run never shrank. Now a lack counts from 2 s of silence, and adds up.
- A machine without the data was barred, pardoned after some seconds, and taken back: over six resizes in 200 s. Now it is set aside for ten minutes.

The checker found a third. A shrink left out machines on probation, so a run with four workers at hand went to two and then grew. Now probation only delays growth.

## Seven machines of eight

`benchmarks/resizing.py --machines 8 --batch 448` ran the tiny decoder with one core for each machine, on a 32-core Zen 3 whose other cores ran two other benchmarks. A replay of the meshes gave the same digest.
Each row is one run, and the throughput is relative to the faster of the two times on eight machines. The targets of 80% and of 10 s for a resize are met.

| | 8 machines, before and after, s | 7 machines, s | Throughput | Shrinking, beyond `--shrink-after` | Growing |
|---|---|--:|--:|--:|--:|
| 52a2119f, on a quiet host | 0.086, 0.080 | 0.090 | 88.9% | 0.9 s | 0.8 s |
| 8a1fd980, on an overloaded host | 0.247, 0.203 | 0.242 | 83.9% | 2.0 s | 2.2 s |

The prediction was 88.0%, and seven eighths is 87.5%. The step drifted by 7% within the first run, so its excess over those means nothing.

## Checks

In the simulator each step mixes its plan into the state, so a commit is right only if the log names the mesh of every step. Of 1,500 schedules with 6,590 faults, three failed, all in the oracle, which had not expected a commit of step 0.
The checker compares a run that has resized with a replay of its meshes, on local disks and in a bucket.
