# C107: A user's rollback failed in a mount whose top is read-only

Fixed. The restore unlocks such a top while it makes or removes its hidden folder there.

**How it showed.** Found by a tester of the clients. An ordinary user rolled back a tree with a mount in it, whose top was the user's own and had the mode 0555. The dry run exited 0. The real run restored nothing on that volume, and exited 1.

**Cause.** `stageApart` made the volume's hidden folder without unlocking the top, as the dry run assumed it would.

**Fix.** `whileUnlocked` in `restore/unlocked.go` does that, with the usual slip against a kill. A restore that gives up uses it to remove the hidden folder.

**Test.** `TestAUserRollsBackIntoAMountWhoseTopIsReadOnly`.

**Cost.** None.
