# Schedules of batch sizes and lengths

## The problem

A warm-up of the batch size took a stop and `--allow-change program,data` at each change. Nothing showed beforehand that the last shape would fit, and the run could not be repeated from its job file.

## One worker for all shapes, or new workers

A bundle with several step functions would change shape with no pause. But all shapes would need the same shardings of the state, which a long sequence does not want, and their code would add up in the bound.
[Resizing](resizing.md) had just given a run several plans. With those, a change is a commit and a new generation, and the simulator's checks cover it.
It took 0.2 to 0.3 s from step to step for a tiny job, on either engine. A large state is read back from its commit, so this suits a few changes and not a ramp of hundreds. The other design [came later](additions.md), for shapes that are not declared.

A resume compares only the plan of the committed step, so later changes may be edited. The audit of the data covers the earlier ones.

## Another length, with no token twice

Another batch size only moves a source's place. Another length cuts the corpus into other rows, so there is no place to go on from.

| Option | Result |
|---|---|
| An independent shuffle for each length | After 90% of a pass, 90% of the long phase repeats tokens |
| Reserve a part of the corpus for each phase | Needs the length of the last phase, which a job does not know |
| **Shuffle blocks that all lengths divide** | No token twice in a pass, and under one long row skipped at a change |

The price is that adjacent short rows land in the same batch, and that the order depends on the longest length. A schedule with one length keeps the order of plain `TokenFiles`.
