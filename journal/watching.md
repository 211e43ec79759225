# Watching a run: usage, media, and a profile on request

## The problem

Tried as a researcher would use it, Meshcut charted only scalars. It showed no tokens a second, utilisation or memory, and a run that had turned slow had to be restarted to be traced, which may cure it.

## The design

All of it only reports, so it travels beside the protocol, and no state machine handles it. None of the rejected options here was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who knows a step's size? | Each agent, from the program that it runs | The command knows only its first plan, and a run may shrink or change its shapes |
| How often is usage recorded? | In each generation, and when it changes | Fields on every step would lengthen the history, and on every status would cost the leader |
| Utilisation against what? | The target's sustained rate, as the plan's report does | Against the vendor's peak it could not be compared with the prediction |
| How does `profile` reach the leader? | A request in the run's directory or bucket, looked for every 2 s | A port needs the secret, which a run on one machine keeps in memory |
| How are media marked? | A dict with a key such as `#image` | A class would have to be taught to both front ends |
| Who decodes text? | The job's `decode`, in the command's process | `Text(ids, decode)` would have to remember a function as a side effect of tracing |

## Counting a histogram

Each way counted 8.4 million floats into 30 bins, on two CPU workers. These are single runs on a busy host. All sent 128 bytes.

| | step, ms | `peak_bytes`, MB |
|---|--:|--:|
| no histogram | 6 | 52 |
| **one sum for each bin** | 67 | 52 |
| one comparison with all bins | 96 | 559 |
| scatter-add into int32 | 12 | 68 |
| `jnp.histogram` | 62 | 127 |

The scatter is ten times cheaper, which we had not expected. We still took the sums. They add no memory, so a histogram cannot make a plan need other rewrites. And the 18B model has stacked leaves of 4.3 billion elements,
which overflow a count in int32, while a scatter into float32 stops counting at 17 million. Nothing was measured on a GPU. The manual says to put large histograms in `evaluate`.

## What went wrong

- **Decoded text first went into the metrics that observers get.** `meshcut replay` compares those with the file's, which has only ids, so it would have reported a difference in every job with a text.
  We found that by reading. The lines now travel beside the metrics, and the test replays such a run.
- **The utilisation of two CPU workers came out at 103%.** The default target assumes 100 GFLOP/s a core, and these cores do more. The figure is left as it is, and the manual says so.
