# The hash of `batch`'s code overlooked ordinary edits

**How it showed.** An independent review of [that hash](edit_to_batch_in_a_long_run.md) made 35 edits, and 26 left it as it was. In a long run each could change
earlier batches unnoticed. The walk also ran a lazy module and hid its error, and took 800 MB for 20,000 references to one document.

**Cause.** It skipped constructors, overridden methods, enums, bytes, slices, tuples as keys, and the items of a dict's subclass. It took a dict for a configuration
if any name in the code was one of its keys. It pooled the constants of all lists, so moving one to another list changed nothing. And it kept all their text.

**Fix.** It follows all of those. A dict is a configuration only if the code looks one of its keys up. Each object's hash covers those of the objects that it holds,
and only hashes are kept. Lazy modules are left alone.

**Test.** `test_an_edit_counts_however_batch_comes_by_it`, `test_a_lazy_module_is_not_run` and `test_the_text_of_a_corpus_in_memory_is_not_kept`.

**Cost.** More harmless edits make a resume load all earlier batches. If `batch` names a class, all that its constructor names counts. The walk's time is not measured.

**What remains.** Four cases of the first test are expected to fail. Each looks just like something that differs between honest commands:

- Text with a slash, such as `"</s>"`, is taken for a path, which may differ on each node.
- The order of a dict may come from a set, and so differ in each process.
- The code looks up one key of a dict, and reaches another only by a loop or a variable. A configuration with a start time in it looks the same.
- The same goes for a field that the code never names, as when it unpacks a named tuple.

Counting those would hold up or refuse a long run for a comment. The walk also opens no more containers after 100,000 items, so a corpus in lists can hide a small table.
