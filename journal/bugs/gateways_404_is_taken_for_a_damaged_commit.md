# A gateway's 404 was taken for a damaged commit

**Found by** an independent test of what Meshcut assumes of other systems.

**How it showed.** Three seconds of 404 ended a resume.

**Cause.** That of [the same find in another test](gateway_outage_is_called_damage.md).

**Fix.** The same.

**Test.** The same.

**Cost.** The same.
