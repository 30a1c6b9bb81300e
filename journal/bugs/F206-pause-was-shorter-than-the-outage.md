# F206: The pause in expiry was shorter than cell 0's outage

Fixed. It is what [F180](F180-expiry-while-no-hold-can-be-made.md) left.

**Found by** a tester of the fixes (a model).

**How it showed.** Both cells 0 were paused for 37 s, and two backups of another cell were gone 30 s later.

**Cause.** The count began only once a call to cell 0 had failed, which takes up to 12 s.

**Fix.** It begins at cell 0's last answer. An answer that takes over 4 s counts as an outage too.

**Cost.** The pause can be up to 4 s longer than the outage.

**Tests.** `TestF180_ExpiryWaitsForAllTheTimeThatCellZeroWasFrozen`.
