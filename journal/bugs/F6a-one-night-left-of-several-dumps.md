# F6a: With one night's backups left, a recovery restores one of several dumps and exits 0

Open.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** A source saves several dumps in turn, and only one backup of each is still kept. A step that matches them all restores the last, names the others in a note, and exits 0. The manual promises exit 2.

**Cause.** `savedInTurn` in `client/series.go` needs two listed backups of a series.

**What was tried.** Taking churn as proof of an earlier night refused sources whose paths had changed, and was undone: see [F6](F6-pattern-recovers-one-of-several.md). The forerunner's date would tell the two apart, but a listing lacks it.

**Test.** `TestKnownBug_F6a`.
