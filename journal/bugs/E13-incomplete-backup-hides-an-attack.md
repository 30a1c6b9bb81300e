# E13: An incomplete backup hides the next one's attack

Open. No fix was tried. Release 0.6.0 has it too.

**Found by** a tester of the fixes (a model).

**How it showed.** A share was not mounted for one backup, which was incomplete. By the next, the share was back and all its 500 files were replaced. No alarm was raised, `last-normal` gave the replaced files, and a policy expired the last good backup.

**Cause.** The gateway compares a backup only with its predecessor, even an incomplete one, so the files count as added and none as replaced. Comparing with the last complete backup too should show the attack.

**Test.** `TestKnownBug_E13_AnIncompleteBackupInBetweenHidesAnAttack` shows the missing alarm, with an unreadable folder in place of the mount.
