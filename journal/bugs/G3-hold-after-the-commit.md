# G3: A legal hold was placed after the commit

Fixed.

**Found by** a tester of the S3 endpoint (a model). An endpoint was killed during a completion that asked for a hold. The repeat got 200, and the version could be deleted. A put could be left without its hold too, with a 500 (Y8).

**Cause.** The hold was a second change, and the repeat looked only for the version.

**Fix.** The commit carries the hold, which saves a change at both sites. Below level 3 it is still a second step, and a repeat makes that step again before it answers.

**Cost.** None at level 3, which saves a change. Below it, a repeat makes one more change. The time was not measured.

**Tests.** `TestG3_TheCommitCarriesTheLegalHold`, and `TestG4_ARepeatedCompletionNeedsBothSites` for the repeat at both levels.
