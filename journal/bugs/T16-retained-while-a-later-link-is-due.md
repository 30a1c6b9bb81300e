# T16: A case was shown as retained while a later hard link was due

Fixed. The check of a case's state learns other names, as a review does.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** A locked backup showed a new hard link of a retained case's file, and an unlocked one held only that link. For up to a day the report said "retained" of an overdue case.

**Cause.** The check that the fix of T4 added searched new backups by the names that the case knew already.

**Fix.** It returns the new names, the case learns them, and the check starts again.

**Test.** `TestACaseIsNotRetainedWhileALaterHardLinkIsDue`.

**Cost.** The check reads the whole tree of each new holder whose files have hard links.
