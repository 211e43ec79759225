"""What the `train`, `agent` and `submit` commands do in their own process. Start reading at `train.py`.

request, policy    what the user asks for, and which of those choices a run remembers
train              the sequence of a `meshcut train`, which uses the next five modules in order
agent              starts this machine's agent, for `train` or for `meshcut agent`
prepare            compiles the job and makes every check, without writing to the run
resume_check       refuses a resume that would not continue the run bit for bit
run_record         writes the run's description to the commit log
coordinator        starts the coordinator, and waits for the run's outcome
reporter, result   pass events to observers, and sum them up
slurm              writes a run's batch script, and talks to Slurm's commands
slurm_job          is what that script runs, and slurm_node is what it runs on each node
slurm_watcher      watches a submitted job from outside, for what none of its own processes is there to do
allocation         counts a job's allocations, tells an older one to leave, and sends the job back to the queue
holders            chooses the nodes that an allocation needs for the shards on their disks
local_pool         runs compiled functions on worker processes, for `meshcut.jit` and `meshcut check`
"""
