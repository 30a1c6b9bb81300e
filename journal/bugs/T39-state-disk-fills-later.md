# T39: A state disk that filled up was not reported

Fixed. `status` names a node whose state folder has had no room for a file, until it has room again.

**Who found it.** A developer, by following up [T30](T30-full-state-disk.md).

**How it showed.** A node's state disk filled, and a locked backup was made. The node could not note which entry of the trail its mark means, and `status` said "Healthy".
The copies of spent tokens, recovery credentials and rehearsals fail in the same way. Only the node's log told of it.

**Cause.** `status` went by the mark alone, which is written in place and needs no room. The files beside it are replaced, which does.

**Fix.** After such a file has failed, the node tries a write of its own every 5 seconds, and reports the error. Erasures go on, and the message does not say otherwise.

**Limits.** A full disk is reported only once a file has failed. The copy of rehearsals is written again only at its next change. For the copies of credentials, see [T44](T44-spent-tokens-on-a-full-disk.md).

**Test.** `TestStatusNamesAStateFolderThatHasFilledUp`, which fails without the fix.

**Cost.** None while the folder has room.
