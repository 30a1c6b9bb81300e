# I13: `job set` took mistakes, and a hang-up failed a dump under `nohup`

Partly fixed. A hang-up still fails a pipe, and a command without `nohup`. Nothing is committed then.

**Found by** a tester who went by public reports on other tools (a model).

**How it showed.** `exclude: ['Scans [old']` was accepted, and the job never saved again. `sources: web1 web2` was one source. For the hang-up, see [C48](C48-hang-up-cuts-dump.md).

**Cause.** Patterns were parsed only on the machines. A command shared the process group that a shell hangs up.

**Fix.** `job set` parses the patterns, and takes an item that looks like several only in quotes within a list. Jobs that are stored already are not judged again.

Under `nohup`, a command runs in a group of its own, led by an idle shell. That shell ends the group if the backup dies, which a session of its own had failed to do ([C71](C71-timeout-misses-a-commands-programs.md)).
It dies of a hang-up that reaches the group, and the backup then fails. A pipe's writer is not the backup's to move, and without `nohup` a command may need the terminal.

**Cost.** One idle process under `nohup`, where the command can no longer read the terminal.

**Tests.** `TestI13_AJobWithAPatternThatNoBackupTakesIsRefused`, `TestEachMistakeIsNamed` and `TestI13_ACommandUnderNohupOutlivesHangUps`. `TestKnownBug_C48AHangUpFailsADumpThatCouldHaveGoneOn` shows the rest.
