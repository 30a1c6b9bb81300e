# F144: The timer stood down for files that a job excluded by a pattern

Fixed.

**Found by** a tester of the fix of [I5](I5-timer-stops-for-unsaved-paths.md) (a model), by reading.

**How it showed.** The timer saved `/home`. A job for `/home` that excluded `*.docx` stopped it, and nothing saved the documents any more.

**Cause.** Only excluded folders counted. Patterns for files were taken to be as harmless as `*.tmp`.

**Fix.** The walk tells the agent of each entry that it excludes, tagged caches too, and a path with any such entry is not covered. No rule can tell which files matter.

**Cost.** A machine whose job leaves out any file under the timer's paths makes both backups, until someone disables its timer.

**Test.** `TestI5_TheTimerStandsDownOnlyForPathsThatAJobHasSaved`.
