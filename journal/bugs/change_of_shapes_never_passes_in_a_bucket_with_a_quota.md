# A change of shapes waited for ever in a bucket with a quota

**Found by** an independent attack on the fixes.

**How it showed.** The bucket had room for the frozen weights only once, and the save was tried without end.

**Cause.** [The whole save](base_lost_at_a_change_of_shapes_loses_the_run.md) fell back on its bases only in a directory, since a first upload may land late.

**Fix.** In a bucket the second try also writes a spare copy. If a base is then lost too, a third try has other bytes again, and late uploads of both names would spoil it.

**Test.** `test_the_bases_serve_again_if_a_whole_save_fails` in tests/checkpoint/test_reuse.py.

**Cost.** None.
