# NR3: A backup that is being parked exits 8 after its site goes back to older disks

Open.

**Found by** the tester of the record (a model).

**How it shows.** A long `--park` backup runs during a cut, and its site restarts on disks that have the upload but not its last checkpoint. The commit exits 8, and the trail records a denial against the machine. No backup is made, and nothing is lost.

**Cause.** A cell that has gone back ends only the uploads of which its twin knows more, and the twin hears no checkpoint that is taken alone. The client has dropped the grants that it logged, so its tree looks like a forgery.

**No fix has been tried.** The client could send its count of checkpoints, which needs a new field. To answer every such tree with exit 5 would hide real forgeries from the trail.

**Test.** `TestKnownBug_NR3_ABackupThatIsBeingParkedIsDeniedAfterOldDisks`.
