# Libraries for starting and watching processes

A review asked whether `multiprocessing`'s fork server could replace ours (270 lines), and `psutil` our reading of /proc.
Both were tried on Python 3.11 with JAX preloaded. Neither was kept.

## multiprocessing's fork server

| Trial | Result | Why it matters |
|---|---|---|
| First `Process.start()` | blocks for 1.03 s, while the server imports JAX | The agent's loop must send a heartbeat twice a second. |
| Later starts | 30 ms each, blocking | |
| `start()` while the server is paused for 3 s | blocks for 3.01 s | A paused server would silence a healthy agent. |
| The server is killed | its children report exit code 255, **and are still running** | The agent would give their ranks to others, and no process may outlive the command. |

Each can be worked around: a thread for starting, a watchdog on the server's private `_forkserver_pid`, `PR_SET_PDEATHSIG` in
each child. But the server also inherits our environment, where workers need their own before NumPy is imported. There is one
server for a whole process, where each pool has its own setup. And `Process.kill()` signals a process id that the caller is not
the parent of, so it may have been reused. The workarounds would be about as long as what they replace, and would use private names.

## psutil

| We need | psutil has |
|---|---|
| each thread's name, state and blocked signals | only its id and processor times |
| `VmHWM`, the measure of the memory promise | no peak figure on Linux |
| the process's age, unaffected by jumps of the wall clock | `create_time()`, on the wall clock; it was 0.15 s off |
| whether a process is stopped | `status()`: 26 µs against our 9 |

It would replace one function of four lines, while the parser that this uses would stay for the threads. Importing it took 42 ms
on a loaded machine, in each of a run's processes. It remains a dependency of the tests only.

## Processes that the job starts

A `batch` that uses a process pool left the pool running for ever, even after a clean exit, because the loader ends by `SIGKILL`.

| Option | Why not, or why |
|---|---|
| Let the loader exit normally | It may be stuck or paused, which is when it is replaced. |
| A process group for the loader | It misses children that call `setsid`, and takes the pool out of the terminal's Ctrl-Z and a scheduler's kill of the group. |
| `PR_SET_PDEATHSIG` in every forked child | It fires when the forking *thread* ends, which would kill healthy pools. |
| A PID namespace or a cgroup | They need privileges that researchers lack. |
| **The fork server and the agent are subreapers** | Kept. Every orphan becomes their child, whatever it did. |

Killing all orphans at once would leak shared memory, because Python's resource tracker is among them. It ignores SIGTERM, as helpers that
clean up do, so such processes get two seconds. The command runs `build` and `batch(0)` too, and has no ancestor of ours. If they leave
processes, a small one is started that holds their pidfds and waits for the command to end.
