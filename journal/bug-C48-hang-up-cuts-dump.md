# C48: A lost terminal committed a cut-off dump

Fixed. A piped backup fails on a hang-up that may have killed its writer, and a command after `--` outlives one under `nohup`. [C67](bug-C67-hang-up-still-cut-a-dump.md) has replaced part of this fix.

**How it showed.** Found by a tester of the clients. In `dump | lockvault backup --stdin-name`, SIGHUP killed the dump, and its first part became `latest` with exit 0. A command after `--` was killed even under `nohup`.

**Cause.** The backup caught SIGHUP and dropped it, whatever its input. A caught signal goes back to its default in a child, even if the parent was started with it ignored.

**Fix.** If standard input is a pipe or a socket, a hang-up before its end fails the backup, unless the rest of the process group was ignoring SIGHUP at the start. The backup's own setting would not do: `dump | nohup lockvault` protects only one side. At the end of the pipe it waits for signals that are on their way. A command after `--` starts with SIGHUP ignored, unless such a pipe feeds it.

**Weighed.** A session of its own would shield the command too, but it could then ask for no password.

**Test.** `TestR17_AHangUpNeverCutsADumpShort`.

**Cost.** A backup from a pipe reads `/proc` once. On macOS, which has none, a hang-up always fails it.
