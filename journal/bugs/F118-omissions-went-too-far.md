# F118: The rule about what backups leave out went too far in five ways

Fixed.

**Found by** a tester of those fixes (a model). No release had them.

**How it showed.** 

1. A retired mount gave exit 7 for ever, beside a job that left it out.
2. `last-normal` passed over 20 good nights, because one small folder had been unreadable.
3. Upgrading a client or editing a pattern had an accepted empty folder refused again.
4. A monthly lock took one backup for each pattern that was used twice.
5. A full backup by a client of 0.6.0 gave way to one with `--one-file-system`.

**Cause.** A difference in tags was taken for a difference in files. An old client also counted as having both switches.

**Fix.** A series takes back only the mounts that it would save. `last-normal` goes further back only for a large difference. A folder that only a backup with other patterns had files in is saved, and that backup is spared for 30 days. A job shares a lock only if it takes turns with another. An old client counts as having no switch.

One new test failed in one run of twenty. A small backup may get its parent from a replica that lags, which seems to have refused a folder that had just been accepted. Only an upload now refuses one.

**Cost.** If a job has a switch, its last backup by a client of 0.6.0 at level 3 stays until it is erased.

**Tests.** `TestR17_NoBackupGivesWayToOneThatLeavesOutMore`, `TestR17_AMountIsMissedThatOnlyItsOwnSeriesKnows`, `TestR17_APatternThatMatchesNothingChangesNoVerdict` and `TestAClientThatNamesNoSwitchesLeavesNothingOut`.
