# NR3: A backup that is being parked exits 8 after its site goes back to older disks

Fixed, at any format level.

**Found by** the tester of the record (a model).

**How it shows.** A long `--park` backup runs during a cut, and its site restarts on disks that have the upload but not its last checkpoint. The commit exits 8, and the trail records a denial against the machine. No backup is made, and nothing is lost.

**Cause.** A cell that has gone back ends only the uploads of which its twin knows more, and the twin hears no checkpoint that is taken alone. The client has dropped the grants that it logged, so its tree looks like a forgery.

**Fix.** If the upload may be parked, and began before the node that judges it last started, such a tree ends the upload and exits 5.
The client could have sent its count of checkpoints, but a forger would then send a high one to stay out of the trail. He cannot restart a node.

**Cost.** A forged tree in an upload with `--park` that has outlasted a restart of its node is refused without an entry in the trail.

**Test.** `TestNR3_ABackupThatIsBeingParkedIsNotDeniedAfterOldDisks`, which was the expected failure.
