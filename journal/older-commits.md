# A run keeps a few older commits

## The problem

By default a run kept its last two commits, which may be seconds apart. Damage that nothing detects at once, such as a bad batch or a flipped bit that
all replicas share, was then in every kept commit long before anyone noticed. `--keep 0` was the only alternative, and fills the disk.

## The decision

The default keeps the last two commits and up to four older ones. When a fifth would join them, the one whose neighbours have the closest ratio of
ages goes. Ages are in steps, so the choice needs no clock and no constant, and the same commits give the same choice. With a commit every step:

| at step | ages of the older commits |
|--:|---|
| 100 | 2, 6, 18, 42 |
| 1,000 | 3, 13, 41, 242 |
| 10,000 | 14, 44, 350, 1,330 |
| 100,000 | 3, 51, 732, 2,827 |

| option | why not |
|---|---|
| One commit for each power of two of age, as in the Tower of Hanoi scheme | It needs 17 commits at step 100,000, and the disk that a run takes must be known at its start. |
| Fixed ages, such as 10 minutes, an hour and a day | A short run would keep nothing, and the log would have to trust the leaders' clocks. |
| Listing the steps that `--keep-every` keeps in each entry | Every entry and every assignment would grow with the run. They hold a range for the collectors, and the commits point back to each other for readers. |

A range cannot tell a commit from a save of the same step that was never committed. Such a save is collected when its generation ends. Only a machine
that is away until after the next kept step keeps it, which wastes room and harms nothing.

## The disk

The default needs room for eight saves where it needed four. Our first version ignored that, so a disk that the documents had called large enough would have
filled up with history and then refused every save. So each commit is told how many more saves the fullest disk can take, and keeps only as many older commits as leave room for two. On a disk
that holds four saves the run behaves as it did. The price is one `statvfs` and a `stat` of each shard at a commit.

We had rejected giving up older commits when a save fails, because another user's passing file could then delete them all. That was the wrong way round. An
independent test let another file fill the disk after the six commits were there. No commit could come to thin them, so the run never saved again, where
`--keep 2` went on. A new commit is worth more than an old one, so each save that fails on a full disk now retires one older commit, and says so. That entry is
tried once, since a log that is full too must not hold up the steps. Where the limit is a quota, which `statvfs` does not show, the next commit
then took the room back and every other save failed. So the number of older commits does not grow for the next 100 commits.

One case is open. If the log is in the directory and its disk has no free block at all, that entry cannot be written, and the run saves nothing until a little is
freed; 256 kB was enough. Nothing is lost. A reserve file beside the log would help only until whatever filled the disk took that room too, and we did not build it.

With local disks, healing and a drain also move up to three times as much. A run that an earlier release began has `--keep 2` in its record, and goes on with that.
