# A constant list in a rule that also kept a log was no part of the fingerprint

**How it showed.** An expected failure in `tests/ir/test_fingerprint.py`: `C = [1]` became `C = [2]`, and a resume went on.

**Cause.** Containers were left out wherever code appended to or filled one, since they might be logs. The test was made for
each function alone, so a log that was passed to a helper did count, and could refuse an honest resume.

**Fix.** If any of a rule's code fills a container, no container counts, and what the rule computes does: its ports, and the
jaxprs of its `lower`, whole and with each factor in 2, 3, 4 and 8 shards (`rules/behaviour.py`). A primitive counts by its
StableHLO in the same case.

**Test.** `test_code_that_fills_containers_counts_by_what_it_computes`. It replaces the expected failure, which asked the same
of a bare function. That cannot be traced, and nothing runs one but through a rule or a primitive.

**Cost.** Such a rule is traced up to four times for each factor (not measured), and its programs have new hashes.

**Other splits, and accelerators.** A container that a rule read only under some other split was still missed, and so was a list in a lowering for
accelerators. The plan's hash now has the rule's trace under the very strategy that runs, so a resume is refused for another `plan`. That is the
right name: whatever a correct rule reads under only some splits can change no more than the rounding. A lowering for an accelerator counts by
its StableHLO for that platform, which needs no device.
The expected failure asked this of the fingerprint, which must not depend on the plan. `test_the_plans_hash_covers_…` asks it of the plan, with the same rule.
Each such operation is traced once more for each plan that is built (not measured).
