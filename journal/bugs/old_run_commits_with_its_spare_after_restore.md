# The old run went on committing with its spare after `restore`

**Found by** an independent test.

**How it showed.** The leader, etcd and a spare were cut off. After the restoration they went from step 60 to 90.

**Cause.** A placement names no spare, so the spare was neither counted nor sealed.

**Fix.** Each machine enters the log's roster as it joins, and all that are present keep a copy. A leader also asks the missing machines whether their log has been restored, and then ends.

**Test.** "spares are not counted" among the mistakes of tests/simulation/test_log_copies.py, with "nothing is sealed" and "an old leader never asks". `test_the_copies_know_of_a_spare_as_it_joins` has real processes.

**Cost.** Format 5, and one small entry whenever machines join. A machine that died without a drain stays on the roster, so a later restoration needs `--step`.
