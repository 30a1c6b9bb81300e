# Y13: An exit 6 did not name its backup

Fixed. The cause of the second message is likely, and not proved.

**Found by** the recorded check (seed 13104).

**How it showed.** One message of exit 6 lacked the ID. Another quoted a clash of policies although nobody else was changing one. The record is gone.

**Cause.** By reading, a hold that one site takes alone was the only change to a backup whose unknown outcome lacked the ID. The clash can be had with no other client: a change exits 6 when only the first site has logged it, and that site goes down. The caller then reads the policies at the second, and sends its next change as the first returns. That refusal is right, since the caller has not seen what it would change.

**A wrong guess.** The clash was taken for a repeat that had met its own first try. Tests lose the answer, repeat the call, and roll the site's disks back, at each of a change's four steps. None gives that message.

**Fix.** The hold names its backup. The message of a clash says that the cause may be an earlier change whose outcome was unknown.

**Cost.** None.

**Tests.** `TestALoneHoldWhoseOutcomeIsUnknownNamesItsBackup`, and the three in `lastgood/policy_change_test.go`.
