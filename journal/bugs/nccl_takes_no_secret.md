# NCCL's ports take no secret (open)

**How it showed.** `test_several_gpus_need_no_trust_in_the_network` is expected to fail. With NCCL 2.32.7, `ncclGetUniqueId` starts the bootstrap listener without a GPU.
One message from a caller who knew its 64-bit magic number killed the process with SIGFPE.

**Cause.** NCCL's only check is that number, which travels in the clear. It also logs a built-in one for its other sockets.

**Fix.** None was kept, so a run on several GPUs is still refused without `--trust-network`.

**What failed.** Three fixes were tried on that library, without a GPU.

| Attempt | Result |
|---|---|
| Gloo's wrapper of `listen`, `getsockname`, `accept` and `connect`, extended to several listeners | It holds for the bootstrap's TCP. The same message never reached NCCL, and NCCL's own `ncclSocketConnect` passed the gate and delivered one. |
| `ncclSetEncryption` with a pre-shared key | The published wheel is "built without TLS support". The call succeeds, and the first connection then ends the listener. |
| A user and network namespace of its own | `ncclGetUniqueId` succeeded, and its listener was in that namespace's table and not in the machine's. But nothing inside can reach another machine or the coordinator's port, so every connection would need a relay. Without GPUs, nothing shows that NCCL's transports work there. |

The wrapper is not enough. NCCL passes descriptors of GPU memory over a datagram socket in the abstract Unix namespace, which has no permissions and no `accept`, and whose name
every user can read in `/proc/net/unix`. With the wrapper in place, `ncclIpcSocketRecvFd` returned a descriptor that uid 65534 had sent. InfiniBand and network plugins do not
use these imports either. And the proxy's and the transports' listeners start only with a GPU, so nothing could show that the wrapper leaves training intact.

The next attempt needs GPUs. It would add a check of `SCM_CREDENTIALS` to `recvmsg`, and lift the refusal only for NCCL's socket transport.

**Cost.** None.
