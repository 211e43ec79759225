"""Starts a run's processes, and the servers that it needs, on a cluster. The runtime knows nothing of this package.

slurm/    `meshcut submit`, which runs a job under Slurm and sends it back to the queue after a failure
etcd/     `meshcut etcd`, which operates etcd for a lab that has only local disks
"""
