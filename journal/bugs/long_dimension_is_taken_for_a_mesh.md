# A long dimension was taken for a mesh

**How it showed.** `long_dimension_is_taken_for_a_mesh`: on 2 devices, 131,072 rows under a cap got "The mesh has 131,072 devices".

**Cause.** The tiler describes its trips to a rule as a mesh, and built that with the check that limits a mesh's devices. The search for the smallest plan tries a trip for each row.

**Fix.** Trips are not checked as devices.

**Test.** `test_there_may_be_more_trips_than_a_mesh_may_have_devices` in `tests/passes/test_tiling.py`.

**Cost.** None.
