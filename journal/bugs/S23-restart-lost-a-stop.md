# S23: A node that was restarting itself lost a SIGTERM, and ran on

Fixed. From the moment that a node decides to restart, SIGINT and SIGTERM end its process.

**Who found it.** A run of the script for [S6](S6-removed-files-go-unnoticed.md), which stops nodes just after their key files are removed.

**How it showed.** One of 16 nodes kept running after SIGTERM, and the script waited for it for five minutes. A second signal ended it. No data was lost.

**Cause.** A node that must start again pauses for a second, and then replaces its program with `execve`. It looked for a signal only during the pause.
One that came after it was caught by the old program, and forgotten with it.

**Fix.** Before the pause the node gives both signals back to the kernel, which then ends the process itself. The pause lets one that was caught earlier be seen.

**What would not do.** `signal.Reset` leaves Go's own handler in place, which raises the signal again from a thread that the `execve` may end first. It is all that systems other than Linux get.
The first process of a container keeps its handlers too, since the kernel would drop its signals for the whole pause. Both keep a gap, which is far shorter than a second.

**Tests.** `TestASignalJustBeforeARestartStopsTheNode` fails without the fix. On real nodes, with `strace` delaying the `execve` by three seconds, the node ran on without the fix and stopped with it.

**Cost.** A node that is stopped in that pause dies by the signal, where it exited 1.
