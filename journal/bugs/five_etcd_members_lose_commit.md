# Five members lose a commit with two disks

**How it showed.** In `five_etcd_members_lose_commit`, two members had left to rejoin, the other three committed on two disks, and
those were lost.

**Cause.** A member leaves before it is added again, and nothing limited how many were out.

**Fix.** With more than three members, one rejoins at a time. It takes a key in etcd before it gives up its log, and frees it once
it has caught up. There are then always four voters of five, so each commit is on three disks. A rebuild now needs two lost disks,
and as soon as three members have the rebuilt log the other two are made voters again.

**Test.** `test_five_members_rejoin_one_at_a_time` and
`test_five_members_that_were_rebuilt_need_three_disks_again_as_soon_as_three_have_the_log` in
`tests/commits/test_etcd_recovery.py`. The first replaces the case of `test_one_of_five_members_rejoins_while_another_is_down`
in which the other member had left, since that demanded the very state that loses the commit.

**Cost.** A member that dies while it rejoins keeps the others from rejoining until it is started again, if need be on an empty
disk. They say so, and the three that run go on committing. There is one more key, `meshcut-rejoining`.

**What failed.** Letting the next member add the silent one back and go on keeps four voters, but two logs are then given up at
once. One lost disk would force a rebuild, and the rebuilder's would be only the second.
