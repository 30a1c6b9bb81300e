# F262: A replacement undid a revocation that the old site had taken alone

Fixed.

**Found by** a tester of the fixes to sites (a model), by reading. The test showed it; it was not run on real processes.

**How it showed.** East revoked a credential during a cut, and then lost its leader. A machine that reached its remaining nodes could replace it without a word of that.

**Cause.** The command asked the old nodes only about parked backups and holds.

**Fix.** It compares their revocations and suspensions with the survivor's, and needs `--accept-loss` if that lacks any. Old nodes that reach the survivor pass theirs on by themselves, even without a leader.

**Cost.** Two more rounds of questions, only if old nodes answer.

**Test.** `TestR26_AReplacementUndoesNoRevocationThatTheOldNodesCanTellOf`.
