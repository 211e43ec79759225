# What Meshcut cannot see must be declared

Four listed limits could lose commits under the defaults. A note in the manual is no protection, so each was looked at again.

| What cannot be seen | Options | Chosen |
|---|---|---|
| Whether virtual machines share a drive | Trust a list of clouds by their firmware's name. Count all guests as one domain | The second. A name proves nothing, and many guests show none. `--failure-domain` is the declaration, and `submit --hosts` refuses at once without it. Containers of one guest are still told apart by their file systems |
| A lifecycle rule for large objects | Upload a probe of a shard's size. Read the rules, which needs another right. Ask of a real shard | The last. It costs one listing and one request before a command's first commit, where a probe could cost gigabytes |
| Any rule at Azure or Google | Go on with a note. Refuse | Refuse until `MESHCUT_NO_LIFECYCLE_RULES=1`. Azure has no such header, and Google's has never been tried |
| A bit that flips on its way to a file server | Refuse until the mount is declared to have checksums. Read each file back | Read it back, past the cache, before it gets its name. That needs nobody's word. It reads as much as it writes, which has not been measured on a network. etcd without TLS already needs `--trust-network` |
| An `fsync` that lies | None | Nothing can tell |
| The loss of the frozen weights' one file, after a drain on full storage | Exit with 1 | Not done. The workers already check that file before they leave, [nothing else can hold it](bugs/restart_with_no_room_cannot_outlive_its_base.md), and every stopped run is as exposed |

The first and the third make some working runs need one more flag. The changelog has both steps.
