# C67: A lost terminal still committed a cut-off stream

Closed by [N2](N2-failed-pipe-is-committed.md): a pipe is refused, and the search for its writers is gone.

**As of 0.5.0:** Partly fixed. The three cases that were found commit nothing, but a pipe's writer that the backup cannot find can still die unseen.

**How it showed.** Found by a tester who attacked C48's fix. `dump | timeout 1h lockvault backup`, a writer under `nohup` that started late and did not ignore SIGHUP, and `-- sh -c 'node dump.js | cat'` each committed a part. The last was new with that fix.

**Cause.** `timeout` takes the backup out of the group that is hung up. The group was looked at only once. And a command that merely ignores the signal may start a program that does not, whose death the shell then hides.

**Fix.** [C70](C70-trapped-hang-up-cuts-dump.md) gives the rule. The writers are found in `/proc`: those whose standard output is the pipe, a parent that feeds it, and so on up the pipeline.

A writer in another session can have no witness, so `dump | setsid lockvault backup` was committed after `kill -HUP` to the job, which loses no terminal. The backup now also asks the kernel whether such a writer died of SIGHUP.

**Failed attempt.** The first fix gave a command a session of its own, and took any loss of the terminal under `timeout` for a hang-up. It caused C70, [C71](C71-timeout-misses-a-commands-programs.md) and [C72](C72-logout-fails-a-whole-dump.md).

**Open.** A writer is not found if it is on another host or in another container, belongs to another user, or writes through another descriptor, nor on macOS. If its hang-up also misses the backup's process group, the end of the pipe looks like any other.
On Linux, a backup under `timeout` then goes by the loss of its terminal. A hang-up in the moment before the backup has started to watch is missed too. So is one that leaves the terminal alone and reaches only another session, if its writers trap it, or before Linux 6.15. A pipe carries no word of how its writer ended, so use `--`.

**Tests.** `TestR17_AHangUpNeverCutsADumpShort`, `TestR17_ALostTerminalFailsAPipedBackupThatGetsNoSignal` (removed), `TestR17_AHangUpThatKillsAWriterInAnotherSessionFailsTheBackup` (removed) and `TestKnownBug_C67AHiddenWriterInAnotherSessionDiesUnseen` (removed).

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N2](N2-failed-pipe-is-committed.md) cover this now.
