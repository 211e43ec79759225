# Two exports to one URL could mix their shards

**Found by** an independent review of exports, and by a test of the operator's tools.

**How it showed.** A second `export --huggingface` went ahead while a first was under way. Both exited with 0, and the index named a deleted file.

**Cause.** Both choose their shards' names, and what to delete, from one look at the folder.

**Fix.** An export holds a lease beside the folder, and looks only then. A second is refused. If the store refuses the lease, the export goes on without one.
A review found that an export went on after an outage in which a rival had taken its lease for dead. It now looks for its lease before each change, and exits with 1 if that is gone. A request that is already on its way can still land.

**Test.** `test_a_second_export_to_a_url_is_refused_while_one_is_under_way` and the next, in `tests/weights/test_replacing_exports.py`.

**Cost.** Four small requests.
