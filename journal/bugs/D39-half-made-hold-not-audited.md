# D39: A hold or release that 0.3.0 had half made took effect with no audit entry

Fixed. The home settles such an intent, and so audits it, when the twin's record shows its effect.

**Who found it.** A developer who tested upgrades.

**How it showed.** A cluster of 0.3.0 was killed under load, with 400 ms between the sites, and upgraded. Two backups had holds of which the trail said nothing. No release had this.

**Cause.** Since [D1](D1-decision-by-number.md), a record without names settled only a lock or a removal. For a hold the home copied the record and dropped its intent.
A twin of 0.4.0 keeps the event too, but one of 0.3.0 does not.

**Fix.** `Backup.shows` also knows that very hold, and the absence of a released one.

**Test.** `TestR5_AHoldThatAnEarlierReleaseLeftHalfMadeIsAudited`, which fails without the fix.

**Cost.** None.
