# One converter for stored runs

**The problem.** Every release so far wrote format 1, and added fields with defaults. Readers then needed a case for each field that might be absent, in
the log, the policy, the resume's check and the placement. Failure domains, the audit of the data and the loading of weights now change three records at once.

| Option | Verdict |
|---|---|
| Go on adding optional fields | An earlier release would read the new entries and ignore what it does not know, such as a commit that must be kept |
| A command that rewrites a run | Entries are written once, and fencing rests on that. An export would also need write access |
| **Convert each entry as it is read** | Chosen. `commits/log/upgrade.py` edits plain dictionaries, before they are checked against today's types |

One log can hold both formats, and shard files do not change. We meant to give the fields that are stored as `epoch`, `links` and `layout` their present
names too. We left them, because that gains nothing and people's scripts read entries.

An entry of a later format used to count as damage, and `--from-step` looks past damage. So an older release could have given up a newer one's commits.
From this release on such an entry is refused, whatever the flags. Earlier releases cannot be mended, so the changelog says that there is no way back.

The earliest runs recorded no policy. They used to get `--keep 0` if they held more than two commits, which took a look at the whole log. The converter
sees one record, so now they always get it. That can only keep more.

`tests/runtime/old_runs` has runs that 3c9765a, 43807c4 and 66007733 wrote. Each is exported and resumed.
