# F223: A case stayed retained although a reinstated backup held its paths

Fixed.

**Found by** a model, by reading. The test below then showed it.

**How it showed.** Only a locked backup held a case up. An older one, under a hold, was reinstated, and the case was still listed as `retained`.

**Cause.** Each node remembers how far it has searched for a case, and a backup that comes back is filed before that place. Only a change of leader made a node forget, and only the leader.

**Fix.** Every node searches again once its log has reinstated a backup, copied one from the twin or taken a snapshot.

**Cost.** One more search for each open case after such an event, during which a list may show the recorded state. It was not measured.

**Test.** `TestF223_ACaseIsNotRetainedOverABackupThatHasComeBack`. Its cases of a copied backup passed before the fix too.
