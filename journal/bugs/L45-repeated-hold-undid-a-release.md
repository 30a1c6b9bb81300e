# L45: A repeated hold that exited 5 undid a later release

Fixed. Every change to the holds or the policies has a deposit, with or without an audit entry, and so can be made void.

Found by a tester of the fix of [D42](D42-parted-maps-and-cases.md), which caused it. No release had it.

**How it showed.** `hold --source` was repeated as the link failed. East ran on empty machines, and the hold was released. When east's own disks returned, the hold stood again.

**Cause.** A repeated hold counts as a change to the holds, but has no entry, and only changes with entries were deposited. The restart of a policy's delay had none either.

**Fix.** A change to the map is deposited whenever it has a request. A node that is offered a newer map from another cell also tells its leader at once: the sites had disagreed until the next poll.

**Test.** `TestR18_ARepeatedHoldThatWasLostWithItsDisksUndoesNoLaterRelease` in `histories`.

**Cost.** A repeated hold takes as long as a first one.
