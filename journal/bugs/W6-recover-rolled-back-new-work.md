# W6: A repeated recovery rolled back a server that lacked one path

Fixed. A source that is in place but for some paths counts as in use, so a repeat only adds what it lacks.

**Found by** a model that [tried the manual's warnings](../warnings.md).

**How it showed.** By [reading the manual's warnings](../warnings.md). A step with `overwrite: true` restored all but one file, and the error said to run the same command again. That put the backup's bytes over work that had been done since.

**Cause.** Only a source that was whole counted as back. The manual told the operator to take any other out of the plan, while the runbook and the error told them to repeat it.

**Options.** Failing every repeat would be safe, but after a short outage of one site a repeat is the way to get the missing files. Remembering the missed paths would let it replace just those, but `delete` still could not tell new work from an attacker's files.
So the repeat runs as a step without `overwrite` does, and one with `delete` fails. `--restart --only` restores the source again.

**Fix.** The journal has the stage `partly`. Other recoveries on the machine hear of it as of any restore that has not finished. The tries within one run are as before.

**Cost.** To replace or delete files in such a source takes `--restart --only`.

**Test.** Two cases of `TestARecoveryTouchesOnlyWhatIsNotBack`. An older case expected such a repeat to go ahead, and now expects it to spare the new file.
