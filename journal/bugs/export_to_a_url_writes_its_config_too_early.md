# An export that was cut short looked whole

**Found by** an independent test of commits.

**How it showed.** A killed export had `config.json` and all its weights, and no `generation_config.json`.

**Cause.** Files were ordered by the ends of their names.

**Fix.** They are ordered by their whole names.

**Test.** `test_a_url_never_has_a_config_without_all_else_and_never_loses_a_whole_export`.

**Cost.** None.
