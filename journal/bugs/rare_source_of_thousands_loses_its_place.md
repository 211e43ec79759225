# A rare source among thousands lost its place

**Found by** a review of the known limits.

**How it showed.** With over 4,096 sources and a new batch size, one that the command had not seen skipped examples.

**Cause.** Its place had been dropped, and only sources that the command saw were refused for that.

**Fix.** A run that has dropped places and returns to sources is refused any move. The limit stays: a job may make a source for every batch, and a commit must fit in one request to etcd.

**Test.** `test_a_mixture_whose_places_have_no_room_in_a_commit_goes_on_only_as_it_was`.

**Cost.** None on the step's path.
