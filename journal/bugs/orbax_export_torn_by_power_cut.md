# A power cut tore a finished Orbax export

**How it showed.** `orbax_export_torn_by_power_cut`: `_METADATA` was empty.

**Cause.** Orbax does not sync its own files, and the rename was not synced either.

**Fix.** Every file and directory of the draft is synced before the rename. Both formats then sync the destination's directory and
those above it.

**Test.** `test_an_export_is_synced_before_it_appears_and_so_is_its_path_afterwards`.

**Cost.** One sync for each file. Not measured.
