# D36: A client took the twin's unconfirmed removal for final

Fixed. A node says which of its removals are in doubt, and those alone give no exit 4.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** The link failed after the twin had logged an erasure. The home offered the backup, as it should, but the client checked that with the twin's nodes and exited 4.
Had the twin then lost its disks, the erasure would have been cancelled, and the backup been there again.

**Cause.** The check of [D10](D10-replaced-site-restores-erased.md) and the doubt of [L11](L11-redaction-splits-listings.md) were written apart.

**Fix.** If every node that knows of the removal has it in doubt, a home that has not restarted restores the backup. Any other gives exit 5.

**Test.** The end of `TestR6_NoRestoreIsCalledErasedWhileTheErasureIsInDoubt` in `olddisks` fails without the fix.

**Cost.** One field in a reply, and one more call in that case.
