# F404: An archive's hold outlasts its retirement

Fixed, and never released. Nothing was lost. The backup could neither expire nor be erased until `archive retire` was repeated.

**Who found it.** A tester (a model), in one of 124 simulated runs of [faults beside archives](../checks-of-the-new-commit-path.md#two-copies-of-a-request-and-archives-under-faults).

**How it shows.** An archive is retired while it is still being written, and the writer or a leader dies just then. `archive retire` exits 0, and a backup gains the archive's hold afterwards. A refused erasure names the archive.

**Cause.** The record and the hold are in different logs. A retirement ended the holds that it could list. One that was logged later was taken back by the call that placed it, and by nobody if that call had died.

**The fix.** A retirement first tells every catalog log that the round is over, and waits for the intents that they had taken. The logs refuse later holds and imports, so no caller takes anything back. A pass that ended stale holds would have left a time in which the acknowledgement was false. It costs a retirement one entry in each catalog log.

**Tests.** `TestF404_NoHoldOutlastsARetirementBesideAWritingThatDies` and `TestF404_NoBackupIsImportedFromAnArchiveThatHasBeenRetired`.
