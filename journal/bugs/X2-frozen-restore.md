# X2: A frozen restore finishes one write or rename after an erasure

Open. No fix is possible: a machine can be paused inside the call itself, and an erasure cannot wait for it for ever.

**Who found it.** The review of 0.4.0.

**How it shows.** A restore is frozen between its check of the lease and one call. The erasure is acknowledged, and the call is made when the process runs again.

**Why there is no fix.**
1. An erasure must end though a reader is silent. Otherwise one dead laptop would block it for good.
2. The servers cannot tell a dead reader from a paused one. So some erasure is acknowledged while a reader is paused.
3. To write a byte, the reader must hold it in plain, and some instruction is the last that could still refuse. A virtual machine can be paused just after that one, even inside the kernel.
4. When it runs again, nothing that the servers did meanwhile can reach it before the next instruction. So the byte is written.

**Ways out that were weighed.**

| Idea | Fails because |
| --- | --- |
| A timer in the kernel kills the process when its lease ends | That stops a `SIGSTOP`, but not a pause inside the call. And every pause of a few seconds would kill a restore before it can undo its renames. |
| A write that the kernel makes only before a deadline, as by `io_uring` | The check moves into the kernel, and step 3 holds there. |
| The erasure waits until each lease is given back | Step 1. |
| Bytes stay sealed until the last moment | The unsealing is then the last check. |
| The lease also ends by the wall clock | A paused machine's clocks all stand still, until a time service steps them. |

**How narrow it is.** Each write and each rename has its own check, just before it, and no write waits after that: see [L7](L7-bytes-after-erasure.md).
A rename is undone, and a write to the hidden folder is removed with it. What stays is one write of `cat` or `--tar`, of about 64 KiB, which then exits 4.
A virtual machine whose clocks do not count its pause goes on writing what it has fetched until its next renewal, for a third of a lease at most, and exits 4 too.

**Test.** `TestKnownBug_X2_ARestoreIsFrozenAfterItsLastCheck`, expected to fail.
