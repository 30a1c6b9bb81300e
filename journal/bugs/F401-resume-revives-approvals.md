# F401: `credential resume` revived the approvals that a suspension had ended

Fixed. Release 0.6.0 has it too.

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** An officer granted a request and was then suspended. The requester resumed her credential, and the approval served with no new grant.

**Cause.** `takeBackEnded` cleared the grant only in memory, and only while her credential was refused.

**Fix.** A grant notes the last writes to its officer's suspensions, and serves only while they are the last. A removed suspension keeps its record, so nothing brings the old state back.

**Options.** A resumption could take the grants back in its own change. That would miss those that each site keeps alone.

**Cost.** One more field in an approval, which older nodes ignore. A grant from before the upgrade must be given again if its officer was ever suspended.

**Test.** `TestF401_ResumingAnOfficerRevivesNoApproval`, for both kinds of approval. It replaces a test of the ledger alone, which knew nothing of suspensions.
