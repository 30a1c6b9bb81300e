# S49: A flaky sector kept restarting the hour of a bad one in the same file

Fixed. A bad sector's hour goes on while another sector fails and recovers.

**Who found it.** A tester, by reading the fix of [D61](D61-passing-errors-added-up.md).

**How it showed.** One sector failed for good, and another now and then. The bad one never counted as rot, so no rewrite could remove the file with its erased bytes.
By the code this did not go unreported: such a compaction leaves the age of the dead bytes growing.

**Cause.** A run of failures remembered only its last place, and a good read there ended it.

**Fix.** It also remembers the place before, and probes that too (`shard/unread.go`). If that fails every probe and then a read, its own time counts.

**What would not do.** Keeping only the first place. Passing errors elsewhere in the file would then add up to rot, as in D61.

**Tests.** `TestAFlakySectorDoesNotPutOffTheRotOfABadOne` fails without the fix. `TestPassingErrorsThatTakeTurnsDoNotAddUpToRot` shows that D61 stays fixed.

**Cost.** One more sector is read every five minutes. A file still stays while each try to copy it meets a passing error.

**A race in the first fix.** Its test failed 98 times in 3,000. A good read of the flaky sector could be noted just after the bad one had failed again, and so end the wrong run. A recovery now counts only for the sector that it read. The test is unchanged.
