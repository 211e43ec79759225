# A resume missed an edit to a file of a large corpus

**How it showed.** An expected failure in `tests/runtime/test_hashing.py`. An edit that kept a file's size went unnoticed, if 4,096 files or 16 GiB came before it.

**Cause.** Only that much was hashed, the rest counted by size, and only 4,096 files of a series were listed.

**Fix.** A command lists the whole series. A file that it does not hash counts by its times of modification and of change, and nobody can set
back the second. As before, a difference refuses nothing by itself: the earlier batches are made again, and their values decide.

**Test.** `test_an_edit_to_any_file_of_a_large_corpus_is_seen`, also with the time of modification set back.

**Cost.** Each command calls `stat` for every file of the series (not measured). A resume of such a corpus on another copy, as on another node's
local disk, takes as long as loading all earlier batches. It says so, and names `--allow-change data`. If that is longer than a Slurm job's time limit it is
refused, with the same advice. The first resume after this change does the same. [Local copies under Slurm](requeue_onto_a_new_copy_is_refused.md) have since been spared.

**What lost.** Hashing every byte would spare copies, but would put off each new run's first step until terabytes had been read. The time of
modification alone would spare `rsync -a`, but misses a new release of an archive whose times are all fixed.
