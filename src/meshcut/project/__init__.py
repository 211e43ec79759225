"""Keeps edits of a job's project from reaching its run. docs/resuming.md says what a user can rely on.

The job runs in place, and sees the real file system. The command copies the project once, into an archive that travels
with the program. A file of that copy is either given to the job with the copy's text, or refused if it has changed.

code.py        the archive, and its hashes
packing.py     chooses what is copied
copy.py        answers for one file: the disk's text, the copy's, or a refusal
opening.py     has Python's `open` and its imports ask for that answer
watch.py       finds the changed files that compiled code and other programs open
entering.py    has this process run the job's code in that way, and at_start/ the Pythons that the job starts
modules.py     lists the job's own modules
reads.py       notes what the job reads as its command builds it
command.py     takes and completes a command's copy
submitted.py   hands it from `meshcut submit` to each command that it starts

Every Python that a job starts loads entering.py, so that must stay quick to import.
"""
