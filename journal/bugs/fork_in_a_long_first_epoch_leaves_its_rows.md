# A fork in a long first epoch took rows beyond it

**Found by** a review of the known limits.

**How it showed.** With `source(n % 200)` and a smaller batch size, a fork trained on held-out rows. A schedule did too, and then ended with an error.

**Cause.** The calls seemed to count up, so they were moved.

**Fix.** The offset wraps around at the epoch's end. See [epochs](../places.md#epochs).

**Test.** `test_a_change_in_a_long_first_epoch_goes_on_within_the_epochs_rows`.

**Cost.** A command that moves a source makes about 35 more batches, and up to as many again if it finds an end.
