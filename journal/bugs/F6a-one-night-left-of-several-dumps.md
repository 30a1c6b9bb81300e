# F6a: With one night's backups left, a recovery restores one of several dumps and exits 0

Fixed, for backups that are made at level 3.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** A source saves several dumps in turn, and only one backup of each is still kept. A step that matches them all restores the last, names the others in a note, and exits 0. The manual promises exit 2.

**Cause.** `savedInTurn` in `client/series.go` needs two listed backups of a series.

**What was tried.** Taking churn as proof of an earlier night refused sources whose paths had changed, and was undone: see [F6](F6-pattern-recovers-one-of-several.md). The forerunner's date would tell the two apart, but a listing lacks it.

**Fix.** A backup that follows one of another series records the date of its own series' last backup. The client adds those to the listing, and judges it as before.

**Cost.** About 8 bytes in the record of such a backup. If a series' backups are all gone before its next is made, that one counts as a first, and gets the note.

**Test.** `TestF6a_DumpsThatAreSavedInTurnAreKnownByTheirLastNight`. `TestF6_AJobWhosePathsChangedIsRecovered` guards the other side.
