# A flipped bit in one member's key looks like damage

**How it showed.** In `flipped_etcd_key_fakes_damage`, key 4 became key 104 on one member, and resume and export ended with "entry
104 is missing".

**Cause.** The highest key was taken from one member.

**Fix.** If the highest key does not agree with the count of keys, it counts only if a quorum of members does not deny it.

**Test.** The case `index` of `test_a_flipped_bit_in_one_members_database_hides_no_commit` in `tests/commits/test_etcd.py`.

**Cost.** None while the keys and their count agree.
