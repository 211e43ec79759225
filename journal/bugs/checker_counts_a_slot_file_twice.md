# The checker counted a slot file twice

**How it showed.** The scenarios with slots broke `memory` now and then. An independent test forced it.

**Cause.** The checker's. It added up an agent's descriptors, and an agent opens a slot again to free it or to send it.

**Fix.** It counts by inode.

**Test.** The scenarios `kept-shared` and `kept-local`, which meet it only by chance.

**Cost.** None.
