# Each worker started a process that unpacked whole Orbax arrays

**How it showed.** `orbax_weights_unpacked_whole_for_each_worker.py`: with one array of 268 MB, each worker's helper
process reached 729 MB, against a bound of 213.

**Cause.** Orbax compresses a chunk, which may be a whole array, as one Zstandard frame. TensorStore can only unpack a
chunk whole. So each worker left that to a helper, and lifted the helper's memory limit.

**Fix.** The helper is gone. The command asks TensorStore only where each chunk's bytes are (`zarr_layout.py`), and
gives the workers that table with the program. The command and the workers unpack a frame as a stream, 256 kB at a time,
and keep what they need of it (`zarr_chunks.py`). That takes Zstandard's window, of 0.5 MB for Zarr 2 and 2 MB for
Zarr 3, whatever the size of the model or of its chunks. Nothing is written, so local disks need nothing more.

**Test.** `test_one_large_orbax_chunk_is_read_with_no_other_process_and_never_held_whole`, and
`test_chunks_are_found_in_a_deep_index_…`, which compares with TensorStore's own reading.

**Cost.** `meshcut[orbax]` also needs `zstandard` and `google-crc32c`. `InitialWeights` has a new field, `tables`, which is
empty in the commit log. An array's checksum now runs chunk by chunk, so a run that has no commit yet may ask for
`--init-from` again. A machine's own copy must be a copy of the files, and not another save of the same values. Zarr
encodings that Orbax does not write are refused. The time was not measured.

**What failed.** Two options lost on paper. A copy as safetensors needs the model's size on every local disk, and
outlives a `kill -9`. One helper for each machine still holds a whole chunk, which can be gigabytes.
