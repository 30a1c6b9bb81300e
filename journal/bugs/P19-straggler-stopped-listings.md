# P19: One stale node of a lost site stopped every listing at the other

Fixed. A twin counts as a rival history only if its cell answers the request.

**Who found it.** A tester of the fix of D55, which had caused it.

**How it showed.** One node of west missed a backup, and the other seven were then lost. East restarted on its own disks. `list`, `find` and `restore latest` exited 5 for as long as that node ran.

**Cause.** The client took any node that had not restarted for a current cell. This one knew of fewer backups than east, so the two passed for parted histories.

**Fix.** That rule applies only once the other cell has answered, which takes a leader.

**Test.** `TestR16_AStragglerOfALostTwinStopsNoListing`, which fails without the fix.

**Cost.** None.
