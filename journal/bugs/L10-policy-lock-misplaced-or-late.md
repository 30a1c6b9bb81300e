# L10: A policy's lock went to the wrong backup, or came an hour late

Fixed. A period's own backup is always locked, at the first look after it is confirmed.

**Who found it.** The review of 0.4.0.

**How it showed.** A trial backup with `--keep` took the month's lock, and the month's own backup was erased. A day's first backup, confirmed after its second, had no lock ten minutes later.

**Cause.** Locks and slots were chosen from different sets of backups. The leader remembered a plan for an hour unless the source's newest backup was unconfirmed, and overlooked the others.

**Fix.** The slot's holder is locked too. No plan is remembered while any of the source's backups is unconfirmed.

**Tests.** `TestR17_ABackupWithItsOwnRetentionTakesNothingFromAnother` (400 seeds), `TestR17_APeriodsFirstBackupIsLockedThoughALaterOneWasConfirmedSooner`.

**Cost.** A period that begins with a `--keep` backup has two locked backups.

**Attacked.** By reading, with the period's first backup at either home, withheld, in doubt or redacted. Nothing was found, but one source's failure could hold up others' locks: see P15.
