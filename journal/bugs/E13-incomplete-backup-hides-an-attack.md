# E13: An incomplete backup hid the next one's attack

Fixed.

**Found by** a tester of the fixes (a model).

**How it showed.** A share was not mounted for one backup, which was incomplete. By the next, the share was back and all its 500 files were replaced. No alarm was raised, `last-normal` gave the replaced files, and a policy expired the last good backup.

**Cause.** The gateway compared a backup only with its predecessor, so the files counted as added and none as replaced.

**Fix.** A backup is also compared with the last ones that could have held its files, and `last-normal` goes back to such a one. See [the design](../what-a-backup-leaves-out.md). Below level 3 that is the last complete backup, and `last-normal` may give the incomplete one.

**Cost.** The backup after a gap reads the changed parts of up to three more trees.

**Tests.** `TestR30_AnIncompleteBackupInBetweenHidesNoAttack`.
