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
