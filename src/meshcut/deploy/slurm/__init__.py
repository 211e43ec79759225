"""Runs a job under Slurm, for `meshcut submit`. Start reading at `commands.py`.

queueing      makes the checks that only Slurm needs, and queues the job
commands      writes a run's batch script, and talks to Slurm's commands
job, node     are what that script runs, and what that runs on each node
watcher       watches a submitted job from outside, for what none of its own processes is there to do
sentinel      requeues a job that loses its first node before it has started on the others
allocation    counts a job's allocations, tells an older one to leave, and sends the job back to the queue
submitted     keeps the run's id and the job's code for every allocation
holders       chooses the nodes that an allocation needs for the shards on their disks
"""
