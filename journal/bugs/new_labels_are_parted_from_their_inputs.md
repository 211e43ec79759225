# New labels are parted from their inputs

**Found by** an independent test of the places in the data.

**How it showed.** After a fork to new labels, input 20 was trained with label 0.

**Cause.** Streams were never alike, and other sources only with equal lengths and batch sizes.

**Fix.** Sources are compared by the calls that a pass takes. If that is unknown, a fork compares their batch sizes, and a schedule asks whether one Stream replaces another.

**Test.** tests/test_own_numbering.py, test_new_labels_stay_beside_their_inputs.

**Cost.** None on the step's path.
