# Three more files could be written through a stranger's link

**How it showed.** In an independent review, a link that was removed just after `export` had read it passed the check, and so chose which of the owner's files would be replaced. An export also made its draft in a stranger's directory, where it can be swapped. The cache of files' hashes was believed in a stranger's `XDG_CACHE_HOME`. By reading: `submit --etcd` from `/tmp` had Slurm append to `/tmp/slurm-JOB.log`, a name that anyone can predict.

**Cause.** The export resolved its path and checked it in two separate walks, and only if it had a link. The other two had no check.

**Fix.** `resolve_own_path` returns the end of the very walk that it checks. The hashes' folder is checked as the compile cache is. `submit --etcd` refuses a public working directory unless the output is named.

**Test.** Four in `tests/test_permissions.py`: two of the export, one of the hash of a corpus, and one of Slurm's output.

**Cost.** An export into a colleague's folder under a public `/scratch` needs `MESHCUT_TRUSTED_USERS`, and one into a directory of mode 777 is refused. Speed: not measured.
