# The fingerprint of a rule missed lists, properties and class attributes

**How it showed.** An independent review edited 17 kinds of constant that a user's rule read. Nine edits left the fingerprint
as it was.

**Cause.** Lists, sets and integer keys were always taken for logs, and a class's members counted only if the calling
function named them.

**Fix.** Containers count unless the code that refers to them fills one. Members count if a method names them, and properties
are followed.

**Test.** `test_an_edit_to_what_a_function_reads_is_seen_and_what_it_notes_down_is_not`.

**Cost.** Programs with a user's rule or primitive have new hashes. A constant list beside a log was
[still missed](constant_beside_a_log_is_missed.md).
