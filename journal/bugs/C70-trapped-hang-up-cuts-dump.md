# C70: A lost terminal committed a cut-off stream from a command after `--`

Fixed. [N2](N2-failed-pipe-is-committed.md) replaced the witnesses described here by one rule: a hang-up that reaches the backup fails a stream.

**As of 0.5.0:** Fixed. A hang-up that reaches a stream's writers fails the backup, whatever their exit status.

**How it showed.** Found by a tester who attacked C67's fix. A script with `trap 'rm -f lock; exit' HUP` lost its dump and exited 0, and half of the rows were committed. So were those that a pipe fed to `-- cat` under `nohup`.

**Cause.** For a command, the backup dropped the signal and trusted the exit status.

**Fix.** One rule holds for pipes and commands: a stream fails if a hang-up reached its writers' process groups, unless the same processes are in them before and after it, and all ignore it.

- An idle `cat` in each group is the witness: it dies of the signal, and is asked for an echo at the end of the stream. So a signal to the backup alone fails nothing, nor does a logout that sends none.
- Where a writer can have no witness, the backup's own SIGHUP and the loss of the writer's terminal count too.
- While all of the processes ignore SIGHUP, they are listed five times a second. The list includes the page faults of their reaped children, which shows one that was born and killed between two lists.

**Tests.** `TestR17_AHangUpNeverCutsADumpShort`, and `TestAPipeThatTimeoutEndsIsSaved` for other signals.

**Cost.** A stream from a program takes an idle process for each group, and a few readings of `/proc`; under `nohup`, five a second. A job under `nohup` fails if one of its programs starts or ends within about 200 ms of the hang-up, or on macOS, though its dump may be whole ([C48](C48-hang-up-cuts-dump.md)).
SIGKILL to the witness counts as a hang-up. The Go client gains `Input.Checked`.
