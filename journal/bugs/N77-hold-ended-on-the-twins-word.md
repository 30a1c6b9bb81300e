# N77: A one-site hold was lost with the other site's disks

Fixed. A hold that had exited 9 could vanish, although the site that took it lost nothing. The backup could then be erased, or expire. No release had one-site holds.

**Who found it.** The simulation, with `-kind replace+park -first 14538`, once it had stopped excusing a hold for a loss at either site.

**Cause.** When the sites meet, the backup's home logs an intent that makes the hold an ordinary one. The twin decides it, and ends its row for the one-site hold.
If that answer was lost, the home still heard that the row had ended, and ended its own. The hold was then only in the twin's log.
If the twin now lost its disks, the home's open intent was cancelled, and nothing was left to try again.

**Fix.** The home ends its row by its own record. It takes the twin's word only if it has no intent open and its record shows a release.
That case is for a home on old disks, whose row had given way to another hold of the same name, which has since been released.

A first version also refused the twin's word when the home's own record agreed with it. After a cancelled release the hold was then listed twice, which an older test caught.

Holds on sources did not have the bug: their rows end only after every cell of both sites has logged the ordinary hold.

**Cost.** It was not measured.

**Test.** `TestR26_AHoldOutlastsATwinThatDecidedItAndLostItsDisks`.
