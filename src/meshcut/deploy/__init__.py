"""Starts a run's processes, and the servers that it needs, on a cluster. The runtime knows nothing of this package.

roles.py        what `meshcut submit` has each machine run, and how large a machine that takes, under any launcher
orders.py       starts that command on a machine, from one record, under any launcher
mandate.py      begins a submitted run, and holds each of its coordinators to that very run
variables.py    which of the user's environment variables go along to hosts and pods
slurm/          queues a job, and sends it back to the queue after a failure
ssh/            `submit --hosts`, which keeps a run going on a list of hosts
kubernetes/     `submit --kubernetes`, which creates a Job and its Service
etcd/           `meshcut etcd`, which operates etcd for a lab that has only local disks
"""
