# L4: `erase PREFIX --source` erased another backup, or called an unfinished erasure complete

Fixed. A prefix stays taken once its backup has gone, whatever the source, and `erase latest` waits for the source's earlier erasure.

**Who found it.** The review of 0.4.0.

**How it showed.** With `--source`, the prefix of an erased backup erased the next that shared it. With three nodes down an erasure exited 6, and the same
command then exited 4, which promises that the erasure is complete. `erase latest` exited 4 too, or took the backup before.

**Cause.** A tombstone names no source, so a listing of one source showed none, and the client answered by itself. Expired backups never counted.

**Fix.** The node lists erased and expired IDs whatever the source, which mends clients of 0.4.0 too. A credential that sees one source learns only that
a prefix of up to 12 digits is taken. `erase latest` and `redact latest` ask both homes for unfinished erasures of the source, and exit 5 naming one.
Choosing that backup in place of the latest was rejected: beside someone else's erasure, the command would exit 4 with the latest still there.

**Tests.** `TestR15_NoNameOfABackupCallsItsUnfinishedErasureComplete` in `node`, and `TestAPrefixStaysTakenOnceItsBackupHasGone` in `twin`.

**Cost.** Short prefixes are more often ambiguous. `erase latest` makes one more call to each cell, and exits 5 without the other site, where a lock gave exit 3.

**Attacked.** By reading: prefixes of a withheld commit and of a removal in doubt, and a credential for one source. Nothing came of it.
