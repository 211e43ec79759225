# Switches that are off by default

**The rule.** Next to each switch that is off by default, the code says what it gains, why it is off and when to turn it on, and names the
journal's entry. `git grep -n 'journal/' src` lists them.

**The audit.** Every command's flags, the fields of `Options` and `Training`, the other boolean options of the Python API, and the `MESHCUT_`
variables were read against that rule. Thirteen had no such comment. Seven of those have an entry on their subject: `--eval-every`,
`--ignore-weights`, `--readmit`, `--meshes-from`, `--xla-option`, `MESHCUT_MAX_ISA`, and `same_everywhere` of `Examples`. The others are here.
None of their gains or costs has been measured by itself.

| Switch | What it gains | Why it is off | When to turn it on |
|---|---|---|---|
| `--allow-change` | A run goes on after an edit | An accidental change would go unnoticed | For just what was changed on purpose |
| `--plan` | No search, and a plan that has been reviewed | A plan suits only the step that it was made for | To plan once and train elsewhere |
| `--tensorboard`, `--wandb`, `--metrics-port` | The run in another tool | They need an extra, and write files, send metrics away or open a port | If you use that tool |
| `shuffle` of a PyTorch job | A new order in each pass | It is off in `DataLoader` too | Where the ported loop has it |
| `MESHCUT_IDLE_MIB` | Workers with unusually large libraries start | It loosens the memory bound | When a worker's refusal says so |
| `MESHCUT_LOG_LEVEL`, `-v` | What the compiler and the processes decide | It buries the progress lines | To look into a slow plan or a fault |

**What was not counted as a switch.** Flags that choose what a command does or prints (`--json`, `--dry-run`, `--dump`, `--orbax`,
`--from-step`), flags that describe the job or its machines (`--links`, `--etcd`, `--init-from`), limits that are on and can be moved
(`--stall-limit`, `MESHCUT_BUCKET_CACHE`), and the variables that Meshcut sets for its own processes.
