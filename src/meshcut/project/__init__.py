"""A job runs in a copy of its project, so that no edit reaches a run. docs/project.md says what a user can rely on.

    /home/me/lm/job.py            /tmp/meshcut-copies-1000/lm-0/files/home/me/lm/job.py     a copy
    /home/me/lm/data/             /tmp/meshcut-copies-1000/lm-0/files/home/me/lm/data       a link to the original
                                  /tmp/meshcut-copies-1000/lm-0/python/bin/python           starts Python in the copy

The command packs the project once. That archive travels with the program, and each machine unpacks it for itself.

code.py        the archive, and its hashes
packing.py     chooses what is copied and what is linked
unpacking.py   puts an archive on this machine's disk, and clears old copies away
mirror.py      such a copy on the disk, with the way from its paths to the originals and back
entering.py    has this process run the job's code in the copy
imports.py     imports from the copy, whatever path leads to a module
writes.py      makes the job's writes on the originals
listings.py    lists a copied folder as its original did
modules.py     lists the job's own modules
outside.py     notes the files that a job reads past its copy, so that a submitted job can compare them
command.py     takes and completes a command's copy
submitted.py   hands it from `meshcut submit` to each command that it starts

Every Python that a job starts loads entering.py, so that and what it imports need only the standard library.
"""
