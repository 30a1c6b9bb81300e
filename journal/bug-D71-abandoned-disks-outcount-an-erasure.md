# D71: Data disks of an abandoned history outcount an erasure

Open. A site on such disks passes its marks and restores an erased backup, while the other site is out of everyone's reach.

**Who found it.** A developer who tried a limit that [D62](bug-D62-abandoned-data-passes-the-marks.md) states.

**How it shows.** Both sites go back to images of whole machines, and a backup is then erased. No lock, hold or case changes. East gets its later data disks back, which have more backups and erasures. It keeps its marks, and west is down. The erased backup restores.

**Cause.** The marks name the last lock, hold or case, but only count backups and erasures.

**What was tried.** No fix has been tried yet.

**What is left to try.** Name the last removal beside the mark, as D62 does a protection.

**Test.** `TestKnownBug_D71_AbandonedDataDisksOutcountAnErasure`.
