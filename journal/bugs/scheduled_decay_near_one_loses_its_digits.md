# A scheduled decay near 1 lost its digits

**Found by** an independent test.

**How it showed.** `1 - decay` was off by up to 2% for a decay of 0.999999.

**Cause.** A setting that is no whole number travelled as one float32.

**Fix.** Every setting but the learning rate travels as three float32s, whose sum is the float64. A rate is only ever a factor, and sending it so would have changed the data and the program of every run with a scheduler.

**Test.** `test_a_scheduled_decay_near_one_keeps_its_digits`.

**Cost.** Eight bytes a setting. A run that schedules momentum, as `OneCycleLR` does, needs flags to resume, which the changelog has.
