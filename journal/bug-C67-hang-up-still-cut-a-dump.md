# C67: A lost terminal still committed a cut-off stream

Fixed. A command after `--` is either out of a hang-up's reach or dies whole, and a pipe is watched through its writers.

**How it showed.** Found by a tester who attacked C48's fix. `dump | timeout 1h lockvault backup`, a writer under `nohup` that started late and did not ignore SIGHUP, and `-- sh -c 'node dump.js | cat'` each committed a part. The last was new with that fix.

**Cause.** `timeout` takes the backup out of the group that is hung up. The group was looked at only once. And a command that merely ignores the signal may start a program that does not, whose death the shell then hides.

**Fix.** Under `nohup`, or with no terminal, the command gets a session of its own. Otherwise it is left as it was started, and dies with its shell. For a pipe, the writer's group is what counts, and is looked at five times a second.
If it is not the backup's own, the loss of the terminal stands for the signal.

**Tests.** Two more jobs in `TestR17_AHangUpNeverCutsADumpShort`, and `TestR17_ALostTerminalFailsAPipedBackupThatGetsNoSignal`.

**Cost.** Without `nohup`, a lost terminal fails a command's backup, as in 0.4.0. With it, the command cannot ask for a password. A signal to the backup's process group no longer reaches such a command, which the backup stops itself.

**Not covered.** As the manual says of any pipe, its writer can die unseen: one that started in the last 200 ms, or one that feeds a command after `--` from another group.
