# F111: The search for earlier backups stuck at a parked one

Fixed.

**Found by** the property test of policies, once it drew quick jobs. No release had it.

**How it showed.** An attack after two parked quick backups raised no alarm.

**Cause.** `LastBefore` took a parked backup for its own predecessor. So an unreadable parked backup had no stand-in either.

**Fix.** It passes over the backup itself.

**Cost.** None.

**Tests.** `TestR17_NoPolicyExpiresTheLastGoodBackup`, seed 0.
