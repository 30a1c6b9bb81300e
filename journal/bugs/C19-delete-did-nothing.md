# C19: --delete exited 0 and deleted nothing

Fixed. No error is taken for "not in the backup", and a folder that cannot be listed is opened or named.

**Who found it.** The review of 0.4.0.

**How it showed.** After a passing outage, a rollback to a redacted copy spared everything. Without root, a folder with no read bit was passed over in silence.

**Cause.** The errors of a look-up and of opening a folder were dropped.

**Fix.** The named paths' places come from the manifest, with no look-up, and `locate` returns its errors. The pruner unlocks a folder of the user's own for as long as it works in it, and names any other with exit 1.

**Tests.** `TestDeleteOutlastsAnOutageOrFails`, `TestDeleteReachesIntoAFolderThatCannotBeListed`, and both scripts.

**Cost.** None.

**Attacked.** By 200 random rollbacks without root, over read-only folders. It held.
