# D41: The start after an upgrade destroyed the last copy of a backup that 0.4.0 had wrongly erased at its home

Fixed. A twin holds back a removal whose number it has already seen end otherwise, and `reinstate` gives the backup back.

**Who found it.** A developer who tested upgrades.

**How it showed.** [D1](D1-decision-by-number.md)'s cancelled erasure was brought about under 0.4.0. East had the tombstone, and west still restored the backup. After the upgrade neither did.
Any restart of west would have done that, but the upgrade forces one.

**Cause.** The [last guard](D1-last-guard-for-locks.md) went only by locks.

**Fix.** The twin decides every removal first. So if its record is live, has no names, and has reached the removal's number, it never accepted that removal.

**Test.** `TestR13_ATwinHoldsBackARemovalThatAnEarlierReleaseMadeWithoutIt`, which fails without the fix. With real processes, `status` names the backup and both sites restore it after `reinstate`.

**Cost.** A lawful erasure can meet the rule if both sites go back, its number is used again, and the twin's disks then return. It is named, served by nobody, and can be reinstated and erased again.
