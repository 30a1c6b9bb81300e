# F401: `credential resume` revives the approvals that a suspension ended

Open. Release 0.6.0 has it too.

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** An officer granted a request and was then suspended. The requester resumed her credential, and the approval served with no new grant.

**Cause.** `takeBackEnded` clears the grant only in memory, and a suspension that has ended leaves no record to compare with.

**Fix.** None was tried, for lack of time. A resumption would have to take the grants back in the shared records, and in those that each site keeps alone.

**Test.** `TestKnownBug_F401_ResumingAnOfficerRevivesHerApprovals`, on the ledger alone.
