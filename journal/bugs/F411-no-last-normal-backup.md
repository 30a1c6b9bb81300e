# F411: A job that runs just after another has no last normal backup

Open. `last-normal` exits 4, and names the job's last backup from before the alarm, which is kept.

**Cause.** An alarm counts for the whole source, and nothing after its cut is known to be good (R30). A second job's backup from seconds after the cut is therefore not normal. Its backup of the night before would be, but `--daily 1` expired that before there was an alarm.

| Option | Why it was not taken |
| --- | --- |
| Give the later backup | It may have been made after the attack began, and a script would not see the warning. |
| Always keep each job's last backup from before every other job's newest | Every source with several jobs would keep more than its policy says, with or without an attack. |

**Test.** `TestKnownBug_F411_AJobThatRunsJustAfterAnotherHasNoBackupFromBeforeItsCut`.
