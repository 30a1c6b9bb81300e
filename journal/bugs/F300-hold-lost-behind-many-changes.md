# F300: A hold was dropped when it met a history with many more changes

Fixed. An acknowledged hold ended at both sites with no release, and `erase` exited 0.

**Who found it.** A tester of the core (a model).

**How it showed.** Both sites went back to images from before a hold. That backup was changed 17 times, and west then got its own disks back.

**Cause.** A record keeps the names of its last 16 changes. One that was further ahead was taken to descend from the other, and its holds replaced the other's.

**Fix.** Where the names cannot tell, a site keeps each of its holds that the other record has not released, and the other site takes it up. Locks and keeps already went by the later date.

**What was not enough.** That rule alone brings back a hold that the twin placed and the home then cancelled with exit 5. Counting such a hold as released would not do, since a lone hold is tried again as the same hold. So a record keeps the names of its last 16 cancelled holds.

**Cost.** Eight bytes for each cancelled hold. Disks that are over 256 releases or 16 cancelled holds behind on one backup bring a hold back, which an officer must release. The rule covers holds placed at format level 3, because 0.6.0 must replay the others alike. Only images from before `upgrade finish` can lack one of those.

**Tests.** `TestR16_AHoldOutlivesAnyNumberOfChangesInAnotherHistory`, `TestR16_DisksFarBehindBringBackNoHoldThatWasReleasedOrCancelled`.
