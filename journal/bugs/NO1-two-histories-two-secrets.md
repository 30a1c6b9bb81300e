# NO1: Two histories each changed the secret, and the merge dropped one

The loss is fixed, at any format level. The two histories are kept apart, and not united.

**Found by** a tester (a model), on real programs.

**How it showed.** The secret was changed, and locked backups were made. Both sites and the secrets file went back to images, and the secret was changed again. When west's newer machines returned, one history's backups were lost at both sites, and one site could not open the older ones either.

**Cause.** `Generation.Further` took one of two rotations with one number, as if the loser had sealed nothing. That holds only within one history. A wrap names only the number.

**Fix.** The fix of [AR4](AR4-old-image-carries-a-change-past-a-rotation.md) has a node refuse a map whose secret does not follow from its own, which keeps both secrets. But `status` said only that west was catching up, and the cells spun if both restarted. Now `status` names the cause, no site is replaced meanwhile without `--accept-loss`, and the runbook has the way out. [The decision](../histories-that-cannot-merge.md) says why the secrets are not united.

**Tests.** The tester's script asks each site for both histories' backups, so it cannot pass: it stops when west refuses to list. `TestNO1_HistoriesWithTwoSecretsKeepEveryBackup` follows the runbook instead, and restores every backup of both histories.

**Cost.** No backups until an operator has chosen a history.
