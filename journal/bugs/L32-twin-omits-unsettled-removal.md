# L32: A twin omitted a backup whose removal could still be undone

Fixed. The twin lists the backup as `unconfirmed` until the home has settled its erasure or expiry, so one that has left a listing stays gone.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** The link failed after the twin had logged an erasure, which exited 6. The twin no longer listed the backup, and the home listed it as `unconfirmed`.
The twin then lost its disks. The erasure was cancelled, and both sites listed the backup again and restored it.

**Cause.** The twin dropped the record when it decided, before the home had heard. [L11](L11-redaction-splits-listings.md) and [D36](D36-unconfirmed-removal-taken-for-final.md) made a restore there exit 5 meanwhile, and left the listing as it was.
Even that had a gap: a node that lagged passed on its leader's "no such backup", since it had yet to apply the doubt.

**Fix.** The doubt holds the backup's row, without its key or manifest (`catalog/leaving.go`). Listings and `latest` show it, and a search for a stream that may be that one exits 5.
A twin on old disks drops the row as it compares itself. A node that still has the backup catches up before it passes on a "no such backup".

The first version of the fix let a case close while the twin still listed a backup that had its file, which the history check caught on real nodes. A closing now tells the twin of all removals that its homes have settled, and so does `gc --wait`.
Asking the twin for a receipt made it finish the erasure without the home's word, and so ended the doubt. It now waits for that (`TestR6_AskingTheTwinForAReceiptSettlesNoErasure`).

A redaction's original is found only by its ID, since the copy has its place in listings. It can still return, as L11 says.

**Tests.** `TestR6_ABackupThatHasLeftAListingStaysGone` cuts the link at each crossing, and empties neither site, the home or the twin.
`TestR6_ATwinOnDisksFromTheMiddleOfAnErasureNeverListsItBesideItsHome`, `TestR6_NoBackupIsListedOnceItsCaseHasClosed` and `TestR6_ANodeThatLagsPassesOnNoRemovalThatIsInDoubt` show the rest.
The history check no longer excuses a backup that the twin omits, or a running restore that exits 4, before the home has settled the removal.

**Cost.** The row does not restore at the twin: [L42](L42-row-in-doubt-does-not-restore.md). One more table in the catalog, with no new command. While a cut keeps the removal of a source's newest backup in doubt, `restore latest` at the twin alone exits 5, and names the backup before.
A twin on disks from the middle of an erasure, which has lost nothing else and reaches no node of its home, lists the backup as `unconfirmed`, and never restores it.
