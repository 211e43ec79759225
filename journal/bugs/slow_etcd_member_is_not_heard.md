# A slow member is not heard about an entry that another has lost

**How it showed.** It was admitted in [the promise checks](../promise-checks.md): if one member had lost the last entry and the
others took over 0.5 s, the log seemed shorter. The test hid that by setting the limit to 30 s.

**Cause.** Silence counted as "I do not have it", and a silent member was never asked again. A member that was behind could also
deny an entry, since those reads were not linearizable.

**Fix.** An entry is absent only when a quorum of members say so in linearizable reads. `SECOND_OPINION_S` now only says when to
ask the next member. If too few answer they get twice as long, and in the end the log is unavailable.

**Test.** `test_slow_members_are_heard_about_an_entry_that_another_lacks` in `tests/commits/test_etcd.py`. No test changes
`SECOND_OPINION_S` any more.

**Cost.** A command must reach two members of three, where one was enough. Each look at the log's end makes two linearizable reads
in place of three local ones; not measured.
