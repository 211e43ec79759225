# TensorBoard merged two metrics

**Found by** an independent test of the clients.

**How it showed.** `acc@1` and `acc+1` became one curve, `acc_1`.

**Cause.** tensorboardX replaces the signs in a tag.

**Fix.** The tag is set after the summary has been made.

**Test.** `test_names_that_differ_only_in_a_sign_keep_their_own_tags`.

**Cost.** An older run's curve with such a name goes on under its true name.
