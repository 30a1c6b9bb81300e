# I13: `job set` took mistakes, and a hang-up failed a dump under `nohup`

Partly fixed. A hang-up still fails the backup of a command or a pipe, even under `nohup`. Nothing is committed then.

**Found by** a tester who went by public reports on other tools (a model).

**How it showed.** `exclude: ['Scans [old']` was accepted, and the job never saved again. `sources: web1 web2` was one source. For the hang-up, see [C48](C48-hang-up-cuts-dump.md).

**Cause.** Patterns were parsed only on the machines. A command shared the process group that a shell hangs up.

**Fix.** `job set` parses the patterns, and takes an item that looks like several only in quotes within a list. Jobs that are stored already are not judged again.

**Cost.** A job file that 0.6.0 took may be refused when it is set again. A source or a path with a space in it must then be written as `['a b']`. Only the client parses patterns, so one of 0.6.0 can still store a bad one. No format or speed changed.

**An attempt that was undone.** Under `nohup`, a command ran in a process group of its own, and only a hang-up of that group failed the backup.
A tester of the fix (a model) then closed the terminal on `nohup lockvault backup ... -- gzip -c <(dump) &`. The dump stayed in the shell's group and died, `gzip` saw a clean end, and 15 of 40 rows were committed.
To look for inherited pipes would miss a FIFO that a script opens by itself. So every hang-up fails the backup again, and C48 stays open.

**Tests.** `TestI13_AJobWithAPatternThatNoBackupTakesIsRefused`, `TestEachMistakeIsNamed` and `TestI13_AHangUpUnderNohupCommitsNoCutDump`. `TestKnownBug_C48AHangUpFailsADumpThatCouldHaveGoneOn` shows the rest.
