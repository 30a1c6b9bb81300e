# Y13: An exit 6 did not name its backup

Partly fixed.

**Found by** the recorded check (seed 13104).

**How it showed.** One message of exit 6 lacked the ID. Another quoted a clash of policies although nobody else was changing one. The record is gone.

**Cause.** By reading, a hold that one site takes alone was the only change to a backup whose unknown outcome lacked the ID. The clash may be a repeat that met its own first try, which was not shown.

**Fix.** The hold names its backup. The other message is unchanged; its exit code was true.

**Cost.** None.

**Tests.** `TestALoneHoldWhoseOutcomeIsUnknownNamesItsBackup`.
