# F381: A repeat of `--once` could exit 5 after it had extended the keep or the lock

Fixed. It needs new nodes and a new client.

**Found by** a developer who read the manual against the code (a model).

**How it showed.** A repeat asked for a longer keep and a lock, and the link failed between those two changes. The command exited 5, which says that nothing changed, and the keep was longer. Nothing was lost. This was seen only in simulated time.

**Cause.** `twin.Prolong` logs each change by itself, and reported every failure as unavailable. The gateway did the same to all that it judged. And the client ended its upload, learnt that this had made no backup, and took the doubt for settled.

**Fix.** Once a change may have been made, the node's answer is "unknown", whatever its later tries say. A client with `--once` keeps that doubt, as it does after a commit that was never answered, and exits 6.

**Cost.** The client cannot tell a repeat from a first save. So a first save with `--once` whose commit goes unanswered exits 6 where it could exit 5. A client of 0.6.0 still exits 5.

**Test.** `TestF381_ARepeatThatHasExtendedTheKeepDoesNotExit5`.
