# D77: A replaced site or cell took the only key of a backup that was held back

Fixed. That takes `--accept-loss` until the backup has been reinstated.

**Who found it.** A tester, by reading the fix of [D73](D73-replaced-nodes-took-a-held-key.md).

**How it showed.** The last guard held a locked backup back at west. West was switched off, and `site replace west` was accepted.

**Cause.** East had only a lawful tombstone, so its check found nothing missing.

**Fix.** A cell writes a `held-back` entry into its audit trail, which the twin copies. The check of a replacement reads that trail, and refuses while an entry's removal stands (`reshape/heldback.go`).

**What would not do.** A flag in the map. It would count as a change of shape where histories meet, and could outrank a real one.

**Test.** `TestR13_ASiteIsNotReplacedWhileItHoldsABackupBack` fails without the fix.

**Cost.** A new action in the trail, and a new call between nodes. A replacement reads the lost cell's whole trail.
An entry stands for good if its backup was given up, so a later replacement of that cell takes `--accept-loss` again.
The twin knows nothing for the few seconds before the entry is copied.
