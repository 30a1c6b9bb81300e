# L55: An erasure that was under way at the upgrade exited 1, though the backup was erased

Fixed. A client that is too old for a change exits 5, or 6 if an earlier try went unanswered.

**Who found it.** A tester of the operator's tools.

**How it showed.** Nodes of 0.4.0 logged a 0.4.0 client's `erase`, and were restarted as 0.5.0 while it repeated its call. It exited 1, "this client is too old".

**Cause.** That client takes a refusal of the kind "failed" to settle all its tries. This refusal settles none, since it looks at nothing but the missing ticket.

**Fix.** The refusal has the kind "unavailable", after which the client remembers its unanswered tries. That covers every kind of change. The message is the same.

**Test.** `TestTheTrailHasEachChangeAndNoOtherWhateverItsRequestsID` demands the kind. With the real 0.4.0 client, the tester's script gives exit 6.

**Cost.** An old client tries for 10 seconds before it prints that it must be upgraded.

**Not taken.** Looking for a tombstone first would mend erasures alone.
