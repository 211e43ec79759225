"""Runs a job on a list of hosts, for `meshcut submit --hosts`. Start reading at `launch.py`.

launch        prepares the hosts, and keeps their commands running until the run ends
hosts         reads the list of hosts, and starts `ssh`
survey        asks each host what it has, and whether they share the run directory
holdings      reads which run a host's directory holds, and which member of etcd
placement     chooses the hosts that run etcd, by their disks and their failure domains
connection    keeps one command running on one host, and dials again whenever it ends
remote        is what `ssh` runs on a host: it answers the survey, or runs one command for as long as it is connected
services      runs etcd for a run on local disks, and brings it back for `status` and `export`
"""
