# A spare wrote whole saves of frozen weights, and none fitted

**How it showed.** Found by an independent test. Local disks had room for the frozen base and 16 small saves. After one machine was lost, the run never committed again, and a base stayed at one copy.

**Cause.** The spare's first save came before healing had fetched its base, so its writer gave that base up. Its whole saves then took the room that healing needed.

**Fix.** While a machine heals from a commit that has bases, its agent holds its workers' saves. They could not have been reported any earlier.

**Test.** `test_a_spare_saves_only_once_it_has_the_bases` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py).

**Cost.** That first write no longer overlaps the healing. A spare still writes a whole save if healing fails, or if it takes over from a whole commit, which names no base.
