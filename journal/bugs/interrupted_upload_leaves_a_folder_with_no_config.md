# An interrupted upload of an adapter with its base left a folder with no config

**Found by** an independent test of the fixes to storage.

**How it showed.** Ctrl-C, SIGTERM or SIGKILL came while an adapter with its base replaced an earlier export in a bucket. Neither export then loaded.

**Cause.** The adapter's file and the base's index both change, so the configs were deleted meanwhile, lest a reader load two steps.

**Fix.** There are two rules.

- A part whose arrays are those that are stored suits either export, so it is replaced first, by itself. A base is nearly always frozen. That leaves one write, and the folder is whole after every request.
- If two parts do differ, a signal finishes the switch before the command ends. A request that is still in flight has the same bytes, so it cannot make a mixture, as it did [after a rollback](ctrl_c_in_an_upload_mixes_two_exports.md). A second signal quits at once, and no rollback follows either.

A LoRA adapter on a random BERT was exported by the command to MinIO, and signalled as the adapter was sent. PEFT then loaded this:

| | Ctrl-C or SIGTERM | SIGKILL |
|---|---|---|
| Before | nothing | nothing |
| A frozen base | the new step | the new step, since the request landed |
| A trained base | the new step | nothing |

**What remains, and why no order of writes can mend it.** With both parts trained, a kill or the loss of the keys still leaves no config (`test_an_upload_of_a_trained_base_and_its_adapter_may_be_killed_at_any_time`).
The readers are PEFT and Transformers, which look up `adapter_model.safetensors` and `base/model.safetensors.index.json` separately. One request changes one name, so between the two exports there is a state that mixes them or does not load.
A base in a folder of its own for each export does not help. The config that names it and the adapter are two files again, and users are told to load `base/`. The earlier files stay in `.replaced/`, and the next export mends the folder.

**Test.** `test_an_upload_with_one_trained_part_may_be_killed_at_any_time`, which looks at the folder after each request, and `test_an_interrupted_upload_leaves_a_folder_that_loads`, in tests/weights/test_replacing_exports.py.

**Cost.** When a folder of several parts is replaced, each is downloaded and read from the commit up to its first difference, so a frozen base is read whole. With a trained base, the first signal waits for the adapter's upload.
