# A read-only disk could not offer its copies

**How it showed.** `read_only_disk_cannot_offer_its_copies.py`: `serve` and the agent ended in tracebacks, and the last copy was
out of reach.

**Cause.** The copy service opened `DIR/lock` for writing as it started.

**Fix.** It makes the file only when a pin lacks it, and does without if it cannot. Nothing is collected on such a disk.

**Test.** `test_a_read_only_disk_offers_its_copies`, and the fault `read-only-disk` in the checker and the simulator.

**Cost.** None.
