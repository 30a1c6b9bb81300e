# F105: A removal in doubt blocked another stream's name

Fixed.

**Found by** a developer (a model), by reading.

**How it showed.** A site went away during an erasure. The other then gave exit 5 for a WAL segment whose name only had a similar hash, which would stop a recovery.

**Cause.** As in [G8](G8-doubt-spreads-to-other-keys.md): the removed backup's name can no longer be read.

**Fix.** If a backup of the name is found, and both were saved once without a clash, the removed one had another name or the same bytes. It is then passed over. Other searches stop at the newest, so only a newer removal can still block them.

**Cost.** None.

**Tests.** `TestR22_ARemovalInDoubtBlocksNoOtherNameThatWasSavedOnce`.
