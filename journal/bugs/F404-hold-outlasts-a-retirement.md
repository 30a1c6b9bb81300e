# F404: An archive's hold outlasts its retirement

Open. Nothing is lost. The backup can neither expire nor be erased until `archive retire` is repeated.

**Who found it.** A tester (a model), in one of 124 simulated runs of [faults beside archives](../checks-of-the-new-commit-path.md#two-copies-of-a-request-and-archives-under-faults).

**How it shows.** An archive is retired while it is still being written, and the writer or a leader dies just then. `archive retire` exits 0, and a backup gains the archive's hold afterwards. A refused erasure names the archive.

**Cause.** The record and the hold are in different logs. A retirement ends the holds that it can list. One that is logged later is taken back by the call that placed it, and by nobody if that call has died. An import takes its holds back in the same way.

**What to try.** No fix has been tried. The pass that expires backups could end the holds of rounds that are over.

**Test.** `TestKnownBug_F404_AHoldOutlastsARetirementBesideAWritingThatDies`.
