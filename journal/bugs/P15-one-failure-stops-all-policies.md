# P15: One failure stopped the policies for other sources

Fixed. Each page of sources is tried whatever became of the last, and a zone's name no longer depends on the system's folders.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** A cell that could not reach cell 0, and had a backup to expire among its first 512 sources, locked no backup of the others.
By reading, a zone such as `posix/Europe/London` stopped all policies, erasures and expiries on a node whose system lacks that folder.

**Cause.** A pass ended at its first error, and the fix of P1 made that error common. Go looks a zone up in the system's files before its own.

**Fix.** The pass goes on. `posix/` and `right/` are dropped from the name.

**Tests.** `TestR20_ACellThatCanExpireNothingStillLocksEverySourcesBackups` and `TestAZoneDoesNotDependOnFoldersThatOnlySomeSystemsHave`.

**Other names.** `policy set` still took any name that the asked node's system knew, such as `posixrules`, `Europe//London` or a zone newer than the program. A node without that file then planned nothing.
A new policy's zone must now be on the list of those that are built in (`TestAPolicyCannotHaveAZoneThatOnlySomeSystemsKnow`). The rules of a zone still come from the system first, which may have newer ones.

**Cost.** A zone that is newer than the program exits 2. A stored policy keeps its zone, and a node that lacks that refuses every removal and says why, until the policy is given another.
