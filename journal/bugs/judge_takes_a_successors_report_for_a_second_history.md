# The judge took a successor's report for a second history

**How it showed.** The checker's scenario `0-move-1` broke `fencing` in CI, with "step 40 was reported as committed after step 40". An independent test repeated that in 2 of 54 runs.

**Cause.** The checker's. A leader died just after a commit, and its successor reported the same entry. The judge excused that only if the run resumed from that step, but a rescue from slots commits a later one first.

**Fix.** Lines with the same run, entry, step and digest are one report, once for each coordinator that began to lead while that entry was the latest. Another entry, another digest, a third line or a line with no successor still breaks the promise. An independent review found that our first version also excused a successor that reported its own commit twice, and that is now caught too.

**Test.** `test_only_a_successor_may_report` in tests/checker/test_judge.py.

**Cost.** None.
