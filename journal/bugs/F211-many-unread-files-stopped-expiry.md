# F211: With 64 files unreadable for good, a policy expired nothing

Fixed. It came with F202's fix, so no release had it.

**Found by** a tester of the fixes (a model).

**How it showed.** 70 small files stayed unreadable, and one more differed each night. No backup expired.

**Cause.** Their tags filled a record's list, so each night's file became a gap.

**Fix.** Once over 32 stay unread, eight of them become gaps that stand for all. Torn files that have no room get no tag.

**Cost.** The backup before that moment stays while any of the eight is unread.

**Tests.** `TestR17_ManyFilesThatStayUnreadStopNoExpiry`.
